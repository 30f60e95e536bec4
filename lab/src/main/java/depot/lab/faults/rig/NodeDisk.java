package depot.lab.faults.rig;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/// A machine's disk, and the harm that can come to it. All but [#copy] need the machine stopped.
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
  private final Unsynced unsynced;
  private final List<Flip> flips = new ArrayList<>();
  private List<Flip> flipsInBackup = List.of();

  NodeDisk(Path root, Path hardware) throws IOException {
    this.root = root;
    this.backup = hardware.resolve("backup");
    this.unsynced = new Unsynced(hardware.resolve("unsynced"), root);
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

  public void loseAllUnsynced() throws IOException {
    unsynced.loseAll();
  }

  /// Loses only some unsynced writes, and part of one in each file.
  public void tearUnsynced(RandomGenerator random) throws IOException {
    unsynced.loseSome(random);
  }

  /// Whether there is more than the few files with which a node starts.
  public boolean holdsReplicas() {
    return FileTrees.files(root).size() > FILES_OF_A_NEW_NODE;
  }

  /// Flips one bit of any file, and says which. Logs end in a long run of zeros, which is spared.
  public synchronized String flipBit(RandomGenerator random) throws IOException {
    List<Path> files =
        FileTrees.files(root).stream().filter(file -> file.toFile().length() > 0).toList();
    if (files.isEmpty()) {
      return "no file";
    }
    Path file = files.get(random.nextInt(files.size()));
    byte[] bytes = Files.readAllBytes(file);
    int used = bytes.length;
    while (used > 1 && bytes[used - 1] == 0) {
      used--;
    }
    int offset = random.nextInt(used);
    bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    Files.write(file, bytes);
    flips.add(new Flip(file, offset, Byte.toUnsignedInt(bytes[offset])));
    return root.relativize(file) + "@" + offset;
  }

  /// Whether a flipped bit still lies on the disk, found by the node or not.
  public synchronized boolean holdsFlippedBits() {
    flips.removeIf(flip -> !flip.remains());
    return !flips.isEmpty();
  }
}
