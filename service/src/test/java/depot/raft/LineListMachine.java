package depot.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import depot.store.DurableFiles;
import depot.store.UnknownFormatException;
import depot.store.VersionDigest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.LongUnaryOperator;

/// A state machine that keeps every command. A checkpoint adds one immutable file and links the
/// earlier ones, as a partition does. The empty command changes nothing.
public final class LineListMachine implements StateMachine {
  private static final String OLD_VERSIONS = "999999999";

  private final Path directory;
  private final List<String> lines = new ArrayList<>();
  private int filed;
  private long digest;
  volatile boolean failing;

  /// Whether the disk flips a bit in the next file that is written.
  volatile boolean flipNextFile;

  /// Whether the next restore fails as one from a mapped file with a bad sector does.
  volatile boolean faultInNextRestore;

  /// Whether it can parse no command, like an older version of the program.
  volatile boolean outdated;

  /// Is called once, during the next restore.
  volatile Callable<?> duringNextRestore = () -> true;

  /// Is called when a checkpoint that was copied from a peer is compared with the own version.
  volatile Runnable whileACopyIsRead = () -> {};

  /// Is called outside the lock, and may block.
  volatile Runnable beforeApply = () -> {};

  /// Whether each line makes a version, as a batch does. The catalog has no versions.
  volatile boolean versioned = true;

  /// May change the digest that a peer is told.
  volatile LongUnaryOperator beforeDigestIsTold = digest -> digest;

  /// Whether its checkpoints have a file that a copy may leave out.
  volatile boolean keepsOldVersions;

  /// Whether the checkpoint that it last restored had that file.
  volatile boolean restoredOldVersions;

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
    restoredOldVersions = Files.exists(checkpoint.resolve(OLD_VERSIONS));
    for (Path file : DurableFiles.list(checkpoint)) {
      lines.addAll(
          Files.readAllLines(Files.createLink(directory.resolve(DurableFiles.name(file)), file)));
    }
    filed = lines.size();
    digest = digestOf(lines);
  }

  /// Keeps the text up to the first space, and replies with the number of lines.
  @Override
  public byte[] apply(byte[] command) throws IOException {
    beforeApply.run();
    return applyNow(command);
  }

  private synchronized byte[] applyNow(byte[] command) throws IOException {
    if (failing) {
      throw new IOException("No space left on device");
    }
    if (outdated) {
      throw new UnknownFormatException("a command of a later version");
    }
    if (command.length > 0) {
      lines.add(new String(command, UTF_8).split(" ", 2)[0]);
      digest = next(digest, lines.getLast());
    }
    return Integer.toString(lines.size()).getBytes(UTF_8);
  }

  @Override
  public synchronized VersionDigest latest() {
    return versioned ? new VersionDigest(lines.size(), digest) : VersionDigest.INITIAL;
  }

  @Override
  public Optional<Long> digestAt(long version) {
    return Optional.of(lines())
        .filter(all -> all.size() >= version)
        .map(all -> beforeDigestIsTold.applyAsLong(digestOf(all.subList(0, (int) version))));
  }

  @Override
  public VersionDigest latestIn(Path checkpoint, long limit) throws IOException {
    if (limit < Long.MAX_VALUE) {
      whileACopyIsRead.run();
    }
    var all = new ArrayList<String>();
    for (Path file : versioned ? DurableFiles.list(checkpoint) : List.<Path>of()) {
      all.addAll(Files.readAllLines(file));
    }
    int version = (int) Math.min(limit, all.size());
    return new VersionDigest(version, digestOf(all.subList(0, version)));
  }

  private static long digestOf(List<String> history) {
    long sum = 0;
    for (String line : history) {
      sum = next(sum, line);
    }
    return sum;
  }

  private static long next(long before, String line) {
    return before * 0x9e3779b97f4a7c15L + line.hashCode();
  }

  @Override
  public synchronized void verify(Path file) throws IOException {
    List<String> found = Files.readAllLines(file);
    int first = Math.min(lines.size(), Integer.parseInt(DurableFiles.name(file)));
    if (!found.equals(lines.subList(first, Math.min(lines.size(), first + found.size())))) {
      throw new IOException(file + " is not what was written");
    }
  }

  @Override
  public Set<String> dispensableAmong(List<String> names) {
    return Set.of(OLD_VERSIONS);
  }

  @Override
  public synchronized void checkpoint(Path into) throws IOException {
    if (keepsOldVersions && !Files.exists(directory.resolve(OLD_VERSIONS))) {
      Files.createFile(directory.resolve(OLD_VERSIONS));
    }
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
