package depot.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import depot.cluster.rpc.RpcException.Kind;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A port that closes each connection, at once or after the first message of its handshake.
class BusyPeerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final ServerSocket listener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
  private final RpcEndpoint peer =
      new RpcEndpoint("peer", listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  private final List<String> hellos = new CopyOnWriteArrayList<>();
  private final HttpRpcTransport caller =
      new HttpRpcTransport(
          "cluster", "caller", Optional.empty(), Optional.of(SSLContext.getDefault()));
  private volatile boolean reads = true;
  private final Thread refusing = Thread.startVirtualThread(this::refuseAll);

  BusyPeerTest() throws IOException, NoSuchAlgorithmException {}

  @AfterEach
  void stop() throws IOException {
    caller.close();
    listener.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRefusedHandshakeShowsThatThePeerIsAliveAndIsNotRepeatedAtOnce(boolean afterReading) {
    reads = afterReading;
    for (int call = 0; call < 200; call++) {
      RpcException refusal = failure();
      assertThat(refusal.kind()).as(refusal.getMessage()).isEqualTo(Kind.OVERLOADED);
    }

    assertThat(hellos).hasSizeBetween(1, 50);
  }

  @Test
  void aHandshakeBeginsWithOneKeyShare() {
    var _ = failure();

    // The extension's type and lengths, and then X25519's 32 bytes alone.
    assertThat(hellos.getFirst()).contains("0033" + "0026" + "0024" + "001d" + "0020");
  }

  @Test
  void onlyAPortThatIsHeldListens() throws IOException, InterruptedException {
    assertThat(caller.listens(peer, TIMEOUT)).isTrue();

    listener.close();
    refusing.join();

    assertThat(caller.listens(peer, TIMEOUT)).isFalse();
    assertThat(failure().kind()).isEqualTo(Kind.UNREACHABLE);
  }

  private RpcException failure() {
    return catchThrowableOfType(
        RpcException.class, () -> caller.send(peer, "echo", new byte[0], TIMEOUT));
  }

  private void refuseAll() {
    while (!listener.isClosed()) {
      try (Socket connection = listener.accept()) {
        if (!reads) {
          hellos.add("");
          continue;
        }
        var record = new DataInputStream(connection.getInputStream());
        record.skipNBytes(3);
        hellos.add(HexFormat.of().formatHex(record.readNBytes(record.readUnsignedShort())));
      } catch (IOException _) {
        // The caller only looked, or the test is over.
      }
    }
  }
}
