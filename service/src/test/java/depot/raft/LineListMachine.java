package depot.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import depot.store.DurableFiles;
import depot.store.UnknownFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/// A state machine that keeps every command. A checkpoint adds one immutable file and links the
/// earlier ones, as a partition does. The empty command changes nothing.
public final class LineListMachine implements StateMachine {
  private final Path directory;
  private final List<String> lines = new ArrayList<>();
  private int filed;
  volatile boolean failing;

  /// Whether the disk flips a bit in the next file that is written.
  volatile boolean flipNextFile;

  /// Whether the next restore fails as one from a mapped file with a bad sector does.
  volatile boolean faultInNextRestore;

  /// Whether it can parse no command, like an older version of the program.
  volatile boolean outdated;

  /// Is called once, during the next restore.
  volatile Callable<?> duringNextRestore = () -> true;

  public LineListMachine(Path directory) {
    this.directory = directory;
  }

  synchronized List<String> lines() {
    return List.copyOf(lines);
  }

  @Override
  public synchronized void restore(Path checkpoint) throws IOException {
    if (faultInNextRestore) {
      faultInNextRestore = false;
      throw new InternalError("a fault occurred in an unsafe memory access operation");
    }
    assertThatCode(duringNextRestore::call).doesNotThrowAnyException();
    duringNextRestore = () -> true;
    DurableFiles.deleteTree(directory);
    Files.createDirectories(directory);
    lines.clear();
    for (Path file : DurableFiles.list(checkpoint)) {
      lines.addAll(
          Files.readAllLines(Files.createLink(directory.resolve(DurableFiles.name(file)), file)));
    }
    filed = lines.size();
  }

  /// Keeps the text up to the first space, and replies with the number of lines.
  @Override
  public synchronized byte[] apply(byte[] command) throws IOException {
    if (failing) {
      throw new IOException("No space left on device");
    }
    if (outdated) {
      throw new UnknownFormatException("a command of a later version");
    }
    if (command.length > 0) {
      lines.add(new String(command, UTF_8).split(" ", 2)[0]);
    }
    return Integer.toString(lines.size()).getBytes(UTF_8);
  }

  @Override
  public synchronized void verify(Path file) throws IOException {
    List<String> found = Files.readAllLines(file);
    int first = Integer.parseInt(DurableFiles.name(file));
    if (!found.equals(lines.subList(first, Math.min(lines.size(), first + found.size())))) {
      throw new IOException(file + " is not what was written");
    }
  }

  @Override
  public synchronized void checkpoint(Path into) throws IOException {
    if (filed < lines.size()) {
      Path file = directory.resolve("%09d".formatted(filed));
      Files.write(file, lines.subList(filed, lines.size()));
      if (flipNextFile) {
        TestGroup.flipBit(file, 2);
        flipNextFile = false;
      }
      filed = lines.size();
    }
    for (Path file : DurableFiles.list(directory)) {
      Files.createLink(into.resolve(DurableFiles.name(file)), file);
    }
  }
}
