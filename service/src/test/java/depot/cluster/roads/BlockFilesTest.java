package depot.cluster.roads;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockFilesTest {
  @Test
  void aBlockThatCannotBeReadIsNoCopyUntilItIsStoredAgain(@TempDir Path directory)
      throws IOException {
    var files = new BlockFiles(directory, () -> true, () -> 0);
    byte[] block = {1, 2, 3};
    String id = files.put(block);
    // It still exists, and every read of it fails.
    Files.delete(directory.resolve(id));
    Files.createSymbolicLink(directory.resolve(id), directory);

    assertThat(files.read(id)).isEmpty();
    assertThat(files.renew(id)).isFalse();
    files.put(block);
    assertThat(files.renew(id)).isTrue();
    assertThat(files.read(id)).contains(block);
  }
}
