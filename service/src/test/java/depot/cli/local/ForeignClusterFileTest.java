package depot.cli.local;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForeignClusterFileTest {
  @Test
  void aFileOfAnotherUserIsRefusedUnread(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(ClusterFile.file(directory), "not even JSON");
    assumeTrue(Files.getAttribute(file, "unix:uid").equals(0), "only root can give a file away");
    Files.setAttribute(file, "unix:uid", 65_534);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> ClusterFile.read(directory))
        .withMessageContaining("belongs to the user");
  }
}
