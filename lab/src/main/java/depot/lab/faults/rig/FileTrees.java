package depot.lab.faults.rig;

import depot.store.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/// Whole directory trees, which a running node may be changing meanwhile.
public final class FileTrees {
  private FileTrees() {}

  static void empty(Path directory) throws IOException {
    DurableFiles.deleteTree(directory);
    Files.createDirectories(directory);
  }

  static List<Path> files(Path directory) {
    return children(directory).stream()
        .flatMap(child -> Files.isDirectory(child) ? files(child).stream() : Stream.of(child))
        .toList();
  }

  static long inode(Path file) throws IOException {
    return (Long) Files.getAttribute(file, "unix:ino");
  }

  public static void copy(Path from, Path to) throws IOException {
    Files.createDirectories(to);
    for (Path child : children(from)) {
      Path copy = to.resolve(child.getFileName());
      try {
        if (Files.isDirectory(child)) {
          copy(child, copy);
        } else {
          Files.copy(child, copy);
        }
      } catch (NoSuchFileException deletedMeanwhile) {
        // The copy lacks it, as a real one would.
      }
    }
  }

  private static List<Path> children(Path directory) {
    File[] children = directory.toFile().listFiles();
    return children == null
        ? List.of()
        : Arrays.stream(children).map(File::toPath).sorted().toList();
  }
}
