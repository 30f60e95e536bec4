package depot.raft.storage;

import depot.raft.StateMachine;
import depot.store.DurableFiles;
import depot.store.UncachedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// A directory `checkpoint-SERIAL-TERM-INDEX` with a `manifest` and the state machine's `files`. It
/// gets that name only when it is complete and synced, and never changes afterwards.
///
/// @param serial rises with each checkpoint on this disk. The position may not: a repair can put a
///   peer's older checkpoint in the place of a damaged one
public record Checkpoint(Path directory, long serial, LogPosition position) {
  /// A replica takes a checkpoint after this much log, so a restart replays about this much at
  /// most.
  public static final long MAX_REPLAY_BYTES = 16 << 20;

  private static final Pattern NAME =
      Pattern.compile("checkpoint-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})");
  private static final long SMALL_FILE_BYTES = 4 << 20;

  /// A replica's checkpoints, oldest first.
  public static List<Checkpoint> all(Path replicaDir) throws IOException {
    var found = new ArrayList<Checkpoint>();
    for (Path path : DurableFiles.list(replicaDir)) {
      Matcher name = NAME.matcher(DurableFiles.name(path));
      if (name.matches()) {
        var position =
            new LogPosition(Long.parseLong(name.group(2)), Long.parseLong(name.group(3)));
        found.add(new Checkpoint(path, Long.parseLong(name.group(1)), position));
      }
    }
    found.sort(Comparator.comparingLong(Checkpoint::serial));
    return found;
  }

  public static Optional<Checkpoint> latest(Path replicaDir) throws IOException {
    return all(replicaDir).stream().reduce((_, later) -> later);
  }

  /// An empty directory for the files of the next checkpoint.
  public static Path begin(Path replicaDir) throws IOException {
    DurableFiles.deleteTree(replicaDir.resolve("unfinished"));
    DurableFiles.createDirectories(replicaDir);
    return Files.createDirectories(replicaDir.resolve("unfinished").resolve("files"));
  }

  /// Adds the [EntryDigests] that lead up to the next checkpoint. They are not part of its
  /// manifest: no peer copies them, and a checkpoint is sound without.
  public static void addDigests(Path replicaDir, byte[] encoded) throws IOException {
    DurableFiles.sync(Files.write(replicaDir.resolve("unfinished").resolve("digests"), encoded));
  }

  /// The same for the [TermHistory] and the [SpanDigests], up to the checkpoint's position.
  public static void addHistory(
      Path replicaDir,
      CheckpointManifest manifest,
      TermHistory.Entries terms,
      SpanDigests.Spans spans)
      throws IOException {
    Path unfinished = replicaDir.resolve("unfinished");
    DurableFiles.sync(
        Files.write(
            unfinished.resolve("terms"),
            TermHistory.encode(terms, manifest.group(), manifest.position())));
    DurableFiles.sync(
        Files.write(
            unfinished.resolve("spans"), spans.encode(manifest.group(), manifest.position())));
  }

  byte[] spans() {
    return readIfPossible("spans");
  }

  byte[] digests() {
    return readIfPossible("digests");
  }

  byte[] terms() {
    return readIfPossible("terms");
  }

  /// Empty if there is no such file, or it can't be read.
  private byte[] readIfPossible(String name) {
    try {
      return Files.readAllBytes(directory.resolve(name));
    } catch (IOException absentOrUnreadable) {
      return new byte[0];
    }
  }

  /// Makes what was put in [#begin]'s directory, and synced, the latest checkpoint.
  public static Checkpoint finish(Path replicaDir, CheckpointManifest manifest) throws IOException {
    Path unfinished = replicaDir.resolve("unfinished");
    DurableFiles.sync(unfinished.resolve("files"));
    DurableFiles.replace(unfinished.resolve("manifest"), manifest.encode());
    DurableFiles.sync(unfinished);
    long serial = latest(replicaDir).map(Checkpoint::serial).orElse(0L) + 1;
    LogPosition position = manifest.position();
    Path directory =
        replicaDir.resolve("checkpoint-" + serial + "-" + position.term() + "-" + position.index());
    Files.move(unfinished, directory, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(replicaDir);
    return new Checkpoint(directory, serial, position);
  }

  /// Describes and syncs the files of the next checkpoint, except those linked from this one.
  ///
  /// Recovery rule 2: a file's own checksum is verified *after* its digest is taken. So a digest
  /// always names the bytes that the state machine wrote, and any file that matches it is good.
  public List<CheckpointManifest.Item> describeSuccessor(Path successorFiles, StateMachine machine)
      throws IOException {
    var known = new HashMap<String, CheckpointManifest.Item>();
    manifest().items().forEach(item -> known.put(item.name(), item));
    var items = new ArrayList<CheckpointManifest.Item>();
    for (Path file : DurableFiles.list(successorFiles)) {
      CheckpointManifest.Item item = known.get(DurableFiles.name(file));
      if (item == null || !Files.isSameFile(file, file(item))) {
        item = describeNew(file, machine);
      }
      items.add(item);
    }
    return items;
  }

  /// The same for one file that the state machine has written.
  public static CheckpointManifest.Item describeNew(Path file, StateMachine machine)
      throws IOException {
    var item = CheckpointManifest.Item.describe(file, _ -> {});
    machine.verify(file);
    DurableFiles.sync(file);
    return item;
  }

  public Path files() {
    return directory.resolve("files");
  }

  public Path file(CheckpointManifest.Item item) {
    return files().resolve(item.name());
  }

  public CheckpointManifest manifest() throws IOException {
    CheckpointManifest manifest =
        CheckpointManifest.decode(UncachedFile.readAllBytes(directory.resolve("manifest")));
    if (!manifest.position().equals(position)) {
      throw new IOException("%s has the manifest of %s".formatted(directory, manifest.position()));
    }
    return manifest;
  }

  /// Checks that every file is there, and the content of the small ones, or of all.
  public void verify(boolean largeFilesToo) throws IOException {
    var _ = verify(largeFilesToo ? Long.MAX_VALUE : SMALL_FILE_BYTES);
  }

  /// Checks that every file is there, and the content of those up to a size.
  public CheckpointManifest verify(long maxFileBytes) throws IOException {
    CheckpointManifest manifest = manifest();
    List<CheckpointManifest.Item> items = manifest.items();
    for (CheckpointManifest.Item item : items) {
      if (item.bytes() <= maxFileBytes) {
        item.verify(file(item), _ -> {});
      } else {
        item.verifySize(file(item));
      }
    }
    if (!Files.isDirectory(files()) || DurableFiles.list(files()).size() != items.size()) {
      throw new IOException("%s should hold %d files".formatted(files(), items.size()));
    }
    return manifest;
  }

  /// The checkpoints that were made before this one.
  List<Checkpoint> predecessors(Path replicaDir) throws IOException {
    return all(replicaDir).stream().filter(other -> other.serial < serial).toList();
  }

  public void deletePredecessors(Path replicaDir) throws IOException {
    for (Checkpoint other : predecessors(replicaDir)) {
      DurableFiles.deleteTree(other.directory);
    }
  }
}
