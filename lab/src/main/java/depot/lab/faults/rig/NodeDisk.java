package depot.lab.faults.rig;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/// A machine's disk, and the faults that can be injected into it. Wiping, rolling back and losing
/// unsynced writes need the machine stopped.
public final class NodeDisk {
  /// One damaged byte. The damage is over once the file is gone or holds something else there.
  private record Flip(Path file, long offset, int value) {
    boolean remains() {
      try (var bytes = new RandomAccessFile(file.toFile(), "r")) {
        bytes.seek(offset);
        return bytes.read() == value;
      } catch (IOException gone) {
        return false;
      }
    }
  }

  private static final int FILES_OF_A_NEW_NODE = 10;

  private final Path root;
  private final Path backup;
  private final Path badSectorLinks;
  private final HardwareControls controls;
  private final UnsyncedWrites unsynced;
  private final List<Flip> flips = new ArrayList<>();
  private List<Flip> flipsInBackup = List.of();

  NodeDisk(Path root, Path hardware, HardwareControls controls) throws IOException {
    this.controls = controls;
    this.badSectorLinks = Files.createDirectories(hardware.resolve("bad-sectors"));
    this.root = root;
    this.backup = hardware.resolve("backup");
    this.unsynced = new UnsyncedWrites(hardware.resolve("unsynced"), root);
  }

  /// A disk on which no node runs.
  public static NodeDisk detached(Path root) throws IOException {
    Path hardware = Files.createDirectories(Path.of(root + ".hardware"));
    return new NodeDisk(root, hardware, new HardwareControls(hardware.resolve("dials")));
  }

  public void wipe() throws IOException {
    FileTrees.empty(root);
    unsynced.keep();
  }

  /// Copies file after file while the node works on them, as a careless backup does.
  public synchronized void copy() throws IOException {
    flipsInBackup = flips.stream().filter(Flip::remains).toList();
    FileTrees.empty(backup);
    FileTrees.copy(root, backup);
  }

  public boolean hasCopy() {
    return Files.exists(backup);
  }

  /// Puts the last [#copy] in place of everything.
  public synchronized void rollBack() throws IOException {
    wipe();
    FileTrees.copy(backup, root);
    flips.addAll(flipsInBackup);
  }

  /// Where a disk of an earlier cluster is kept for the node that has this directory.
  public static Path formerDisk(Path root) {
    return Path.of(root + ".former");
  }

  /// Puts the [#formerDisk] in place of everything. A machine that has none is left empty.
  ///
  /// @return whether it has one
  public boolean replaceWithForeign() throws IOException {
    wipe();
    FileTrees.copy(formerDisk(root), root);
    return Files.exists(formerDisk(root));
  }

  public void loseAllUnsynced() throws IOException {
    unsynced.loseAll();
  }

  /// Loses only some unsynced writes, and part of one in each file.
  public void tearUnsynced(RandomGenerator random) throws IOException {
    unsynced.loseSome(random);
  }

  /// Whether there is more than the few files with which a node starts.
  public boolean holdsReplicas() {
    return files().size() > FILES_OF_A_NEW_NODE;
  }

  public Path root() {
    return root;
  }

  /// All but those that the node has set aside as foreign.
  public List<Path> files() {
    Path foreign = root.resolve("foreign");
    return FileTrees.files(root).stream().filter(file -> !file.startsWith(foreign)).toList();
  }

  /// Any file that is not empty.
  public Optional<Path> anyFile(RandomGenerator random) {
    List<Path> files = files().stream().filter(file -> file.toFile().length() > 0).toList();
    return files.isEmpty()
        ? Optional.empty()
        : Optional.of(files.get(random.nextInt(files.size())));
  }

  /// A file's length without its trailing zeros, with which logs are padded; at least 1.
  public static int usedBytes(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int used = bytes.length;
    while (used > 1 && bytes[used - 1] == 0) {
      used--;
    }
    return used;
  }

  public synchronized void flipBit(Path file, long offset, int bit) throws IOException {
    try (var bytes = new RandomAccessFile(file.toFile(), "rw")) {
      bytes.seek(offset);
      int flipped = bytes.read() ^ (1 << bit);
      bytes.seek(offset);
      bytes.write(flipped);
      flips.add(new Flip(file, offset, flipped));
    }
  }

  /// Makes the 4 KiB around a byte unreadable, until the node writes that byte or replaces the
  /// file.
  public void addBadSector(Path file, long offset) throws IOException {
    long inode = FileTrees.inode(file);
    // The link keeps the inode's number from being given to another file.
    Path link = badSectorLinks.resolve(Long.toString(inode));
    if (!Files.exists(link)) {
      Files.createLink(link, file);
    }
    controls.addBadSector(inode, offset);
  }

  /// What the disk itself holds of a file: without the bytes that a failed sync dropped.
  ///
  /// @throws IOException if the file has a bad sector
  public byte[] read(Path file) throws IOException {
    if (controls.hasBadSector(FileTrees.inode(file))) {
      throw new IOException(root.relativize(file) + " has a bad sector");
    }
    byte[] content = Files.readAllBytes(file);
    unsynced.revertDropped(file, content);
    return content;
  }

  /// Whether a flipped bit, a bad sector or bytes dropped by a failed sync are still in any file,
  /// found by the node or not.
  public synchronized boolean holdsDamage() {
    flips.removeIf(flip -> !flip.remains());
    return !flips.isEmpty() || files().stream().anyMatch(this::differsFromCache);
  }

  private boolean differsFromCache(Path file) {
    try {
      return controls.hasBadSector(FileTrees.inode(file))
          || unsynced.revertDropped(file, Files.readAllBytes(file));
    } catch (IOException deletedMeanwhile) {
      return false;
    }
  }
}
