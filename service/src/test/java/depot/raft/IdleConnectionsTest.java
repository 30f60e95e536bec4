package depot.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleConnectionsTest {
  /// Half as many again as the replication port keeps.
  private static final int FLOOD = 768;

  /// Well under the minute after which a silent connection is probed, and then closed anyway.
  private static final int TIMEOUT_MILLIS = 30_000;

  @Test
  void theOldestConnectionsWithNoSecretAreClosedAndTheGroupGoesOn(@TempDir Path root)
      throws Exception {
    var flood = new ArrayList<Socket>();
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.write(3);
      var address = testGroup.leader().bind;
      while (flood.size() < FLOOD) {
        flood.add(new Socket(address.getAddress(), address.getPort()));
        flood.getLast().setSoTimeout(TIMEOUT_MILLIS);
        assertThat(flood.getLast().getInputStream().read()).as("a greeting").isNotNegative();
      }

      for (Socket oldest : flood.subList(0, FLOOD / 4)) {
        // It returns at the end of the stream.
        var _ = oldest.getInputStream().readAllBytes();
      }

      testGroup.write(3);
      testGroup.assertNothingLost();
    } finally {
      for (Socket socket : flood) {
        socket.close();
      }
    }
  }
}
