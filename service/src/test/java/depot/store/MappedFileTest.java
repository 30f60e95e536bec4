package depot.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class MappedFileTest {
  @Test
  void onlyTheSecondMappingOfALargeFileHasNoReadAhead(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("run");
    try (var sparse = new RandomAccessFile(path.toFile(), "rw")) {
      sparse.setLength(MappedFile.MIN_BYTES_TO_MAP_TWICE);
    }
    try (var file = new MappedFile(path)) {
      assertThat(flagsOf(file.random)).contains(" rr");
      assertThat(flagsOf(file.sequential)).doesNotContain(" rr");
    }
  }

  private static String flagsOf(MemorySegment mapping) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/smaps")).stream()
        .dropWhile(line -> !line.startsWith(Long.toHexString(mapping.address()) + "-"))
        .filter(line -> line.startsWith("VmFlags:"))
        .findFirst()
        .orElseThrow();
  }
}
