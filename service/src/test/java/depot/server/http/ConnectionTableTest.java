package depot.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import depot.KnownBug;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jetty.io.ByteArrayEndPoint;
import org.eclipse.jetty.io.EndPoint;
import org.junit.jupiter.api.Test;

/// More new connections than a small node keeps.
class ConnectionTableTest {
  private static final int CAPACITY = 8;
  private static final int TOTAL = 64;

  private final List<EndPoint> sockets = new ArrayList<>();
  private final ConnectionTable table = new ConnectionTable(CAPACITY, TOTAL);

  @Test
  void noneOfAWaveOfOtherNodesIsClosed() {
    for (int node = 0; node < 3 * CAPACITY; node++) {
      open("address-" + node % 4);
    }

    KnownBug.expectFailure(
        "KL27, an honest wave",
        "CLOSED,fill",
        () -> assertThat(sockets).as("none is closed").allMatch(EndPoint::isOpen));
  }

  @Test
  void aWaveClosesNoneOfAnotherAddress() {
    EndPoint other = open("other");
    while (sockets.size() < 3 * CAPACITY) {
      open("wave");
    }

    assertThat(sockets).filteredOn(EndPoint::isOpen).hasSize(CAPACITY).contains(other);
  }

  @Test
  void aCallersIdleConnectionIsClosedBeforeItsBusyOnesThoughItIsNew() {
    while (sockets.size() < CAPACITY) {
      table.requestBegan(open("local"), Caller.OF_OPEN_CLUSTER, false);
    }
    EndPoint idle = sockets.getLast();
    table.requestEnded(idle);

    open("local");

    assertThat(sockets).filteredOn(socket -> !socket.isOpen()).containsExactly(idle);
  }

  @Test
  void aCrowdOfIdleNodesMakesRoomForANewConnection() {
    while (sockets.size() < TOTAL) {
      EndPoint peer = open("node-" + sockets.size());
      table.requestBegan(peer, Caller.WITH_SECRET, true);
      if (sockets.size() > 1) {
        table.requestEnded(peer);
      }
    }

    open("member");

    assertThat(sockets).filteredOn(socket -> !socket.isOpen()).containsExactly(sockets.get(1));
  }

  private EndPoint open(String address) {
    var socket =
        new ByteArrayEndPoint() {
          @Override
          public SocketAddress getRemoteSocketAddress() {
            return InetSocketAddress.createUnresolved(address, 1);
          }
        };
    sockets.add(socket);
    table.opened(socket);
    return socket;
  }
}
