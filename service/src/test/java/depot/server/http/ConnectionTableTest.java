package depot.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import depot.runtime.Timing;
import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.eclipse.jetty.util.thread.ScheduledExecutorScheduler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/// Waves of more new connections than a small node keeps.
class ConnectionTableTest {
  private static final int CAPACITY = 8;

  private final Selector selector = Selector.open();
  private final List<SlicedEndPoint> sockets = new ArrayList<>();
  private final List<Runnable> retries = new ArrayList<>();
  private final ConnectionTable table =
      new ConnectionTable(
          CAPACITY,
          new ScheduledExecutorScheduler() {
            @Override
            public Task schedule(Runnable task, long delay, TimeUnit unit) {
              retries.add(task);
              return () -> false;
            }
          });

  ConnectionTableTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    sockets.forEach(SlicedEndPoint::close);
    selector.close();
  }

  @Test
  void aWaveOfOtherNodesIsReadInPartsAndNoneIsClosed() throws IOException {
    for (int node = 0; node < 3 * CAPACITY; node++) {
      open("address " + node % 4);
    }

    for (int parts = 1; parts <= 3; parts++) {
      retry();
      List<SlicedEndPoint> admitted = sockets.stream().filter(SlicedEndPoint::isAdmitted).toList();
      assertThat(admitted).isEqualTo(sockets.subList(0, parts * CAPACITY));
      admitted.forEach(socket -> table.requestBegan(socket, Caller.WITH_SECRET, true));
    }
    assertThat(sockets).allMatch(SlicedEndPoint::isOpen);
    assertThat(retries).isEmpty();
  }

  @Test
  void onlyTimeSpentWaitingForTheCallerCountsAgainstAConnection() throws Exception {
    fill();
    SlicedEndPoint silent = sockets.get(3);
    SlicedEndPoint newcomer = open("wave");
    silent.needsFillInterest();
    newcomer.needsFillInterest();
    Thread.sleep(Timing.Http.OPENING_GRACE);
    assertThat(newcomer.isOpening()).isTrue();
    // One byte does not begin the time anew.
    var _ = silent.onSelected();

    retry();

    assertThat(sockets.stream().filter(socket -> !socket.isOpen())).containsExactly(silent);
    assertThat(newcomer.isAdmitted()).isTrue();
  }

  @Test
  void aStrangerWhoseRequestHasBeenReadMakesRoomSoon() throws Exception {
    fill();
    sockets.get(3).requestBegan(Caller.UNKNOWN);
    Thread.sleep(Timing.Http.FIRST_STEP_GRACE);

    assertThat(open("wave").isAdmitted()).isTrue();
    assertThat(sockets.stream().filter(socket -> !socket.isOpen())).containsExactly(sockets.get(3));
  }

  @Test
  void anotherAddressDoesNotWaitForTheWave() throws IOException {
    fill();
    SlicedEndPoint same = open("wave");
    SlicedEndPoint other = open("other");

    retry();

    assertThat(other.isAdmitted()).isTrue();
    assertThat(same.isAdmitted()).isFalse();
    assertThat(sockets.stream().filter(it -> it.isAdmitted() && it.isOpen())).hasSize(CAPACITY);
  }

  private void fill() throws IOException {
    while (sockets.size() < CAPACITY) {
      open("wave");
    }
  }

  private void retry() {
    List<Runnable> due = List.copyOf(retries);
    retries.clear();
    due.forEach(Runnable::run);
  }

  @SuppressWarnings("NullAway") // No selector is needed: these tests select by hand.
  private SlicedEndPoint open(String address) throws IOException {
    SocketChannel channel = SocketChannel.open();
    SelectionKey key = channel.configureBlocking(false).register(selector, 0);
    var socket =
        new SlicedEndPoint(
            channel,
            null,
            key,
            new ScheduledExecutorScheduler(),
            new ReentrantLock(),
            Optional.empty());
    sockets.add(socket);
    table.opened(socket, address);
    return socket;
  }
}
