package depot.cluster.replication;

import depot.store.Disk;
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
/// gets that name only when it is whole and synced, and never changes afterwards.
///
/// @param serial rises with each checkpoint on this disk. The position may not: a repair can put a
///   peer's older checkpoint in the place of a damaged one
record Checkpoint(Path directory, long serial, Position position) {
  private static final Pattern NAME =
      Pattern.compile("checkpoint-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})");
  private static final long ALWAYS_VERIFIED_BYTES = 4 << 20;

  /// A replica's checkpoints, oldest first.
  static List<Checkpoint> all(Path home) throws IOException {
    var found = new ArrayList<Checkpoint>();
    for (Path path : Disk.list(home)) {
      Matcher name = NAME.matcher(Disk.name(path));
      if (name.matches()) {
        var position = new Position(Long.parseLong(name.group(2)), Long.parseLong(name.group(3)));
        found.add(new Checkpoint(path, Long.parseLong(name.group(1)), position));
      }
    }
    found.sort(Comparator.comparingLong(Checkpoint::serial));
    return found;
  }

  static Optional<Checkpoint> latest(Path home) throws IOException {
    return all(home).stream().reduce((_, later) -> later);
  }

  /// An empty directory for the files of the next checkpoint.
  static Path begin(Path home) throws IOException {
    Disk.deleteTree(home.resolve("unfinished"));
    Disk.createDirectories(home);
    return Files.createDirectories(home.resolve("unfinished").resolve("files"));
  }

  /// Makes what was put in [#begin]'s directory, and synced, the latest checkpoint.
  static Checkpoint finish(Path home, Manifest manifest) throws IOException {
    Path unfinished = home.resolve("unfinished");
    Disk.sync(unfinished.resolve("files"));
    Disk.replace(unfinished.resolve("manifest"), manifest.encode());
    Disk.sync(unfinished);
    long serial = latest(home).map(Checkpoint::serial).orElse(0L) + 1;
    Position position = manifest.position();
    Path directory =
        home.resolve("checkpoint-" + serial + "-" + position.term() + "-" + position.index());
    Files.move(unfinished, directory, StandardCopyOption.ATOMIC_MOVE);
    Disk.sync(home);
    return new Checkpoint(directory, serial, position);
  }

  /// Describes and syncs the files of the next checkpoint, but for those linked from this one.
  ///
  /// Recovery rule 2: a file's own checksum is verified *after* its digest is taken. So a digest
  /// always names the bytes that the state machine wrote, and any file that matches it is good.
  List<Manifest.Item> describeSuccessor(Path successorFiles, StateMachine machine)
      throws IOException {
    var known = new HashMap<String, Manifest.Item>();
    manifest().items().forEach(item -> known.put(item.name(), item));
    var items = new ArrayList<Manifest.Item>();
    for (Path file : Disk.list(successorFiles)) {
      Manifest.Item item = known.get(Disk.name(file));
      if (item == null || !Files.isSameFile(file, file(item))) {
        item = Manifest.Item.describe(file, _ -> {});
        machine.verify(file);
        Disk.sync(file);
      }
      items.add(item);
    }
    return items;
  }

  Path files() {
    return directory.resolve("files");
  }

  Path file(Manifest.Item item) {
    return files().resolve(item.name());
  }

  Manifest manifest() throws IOException {
    Manifest manifest = Manifest.decode(Files.readAllBytes(directory.resolve("manifest")));
    if (!manifest.position().equals(position)) {
      throw new IOException("%s has the manifest of %s".formatted(directory, manifest.position()));
    }
    return manifest;
  }

  /// Checks that every file is there, and the content of the small ones, or of all.
  void verify(boolean largeFilesToo) throws IOException {
    var _ = verify(largeFilesToo ? Long.MAX_VALUE : ALWAYS_VERIFIED_BYTES);
  }

  /// Checks that every file is there, and the content of those up to a size.
  Manifest verify(long maxFileBytes) throws IOException {
    Manifest manifest = manifest();
    List<Manifest.Item> items = manifest.items();
    for (Manifest.Item item : items) {
      if (item.bytes() <= maxFileBytes) {
        item.verify(file(item), _ -> {});
      } else {
        item.verifySize(file(item));
      }
    }
    if (!Files.isDirectory(files()) || Disk.list(files()).size() != items.size()) {
      throw new IOException("%s should hold %d files".formatted(files(), items.size()));
    }
    return manifest;
  }

  /// The checkpoints that were made before this one.
  List<Checkpoint> predecessors(Path home) throws IOException {
    return all(home).stream().filter(other -> other.serial < serial).toList();
  }

  void deletePredecessors(Path home) throws IOException {
    for (Checkpoint other : predecessors(home)) {
      Disk.deleteTree(other.directory);
    }
  }
}
