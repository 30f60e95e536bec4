package depot.lab.faults.rig;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/// The settings of one machine's hardware, in memory shared with its process. The layout is that of
/// `controls` in `hardware.c`.
public final class HardwareControls {
  private static final int CLOCK_OFFSET_SECONDS = 0;
  private static final int SYNC_DELAY_MICROS = 8;
  private static final int FREE_BYTES = 16;
  private static final int TRAP_COUNTDOWN = 24;
  private static final int TRAP_SPRUNG = 32;
  private static final int TRAP = 40;
  private static final int DETOURS = 128;
  private static final int MAX_FAULTS = 256;
  private static final int BAD_SECTORS_ADDED = DETOURS + Character.BYTES * 65_536;
  private static final int BAD_SECTORS = BAD_SECTORS_ADDED + Long.BYTES;
  private static final int BAD_SECTOR_BYTES = 2 * Long.BYTES;
  private static final int FAILING_SYNCS = BAD_SECTORS + MAX_FAULTS * BAD_SECTOR_BYTES;
  private static final int FAILING_SYNC_BYTES = 128;
  private static final int SIZE = FAILING_SYNCS + MAX_FAULTS * FAILING_SYNC_BYTES;

  /// About what a good disk takes, so that there is always a moment between write and sync.
  private static final Duration USUAL_SYNC = Duration.ofMillis(1);

  private final ByteBuffer shared;
  private int syncsArmed;

  HardwareControls(Path file) throws IOException {
    try (var channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      shared = channel.map(FileChannel.MapMode.READ_WRITE, 0, SIZE).order(ByteOrder.nativeOrder());
    }
    reset();
  }

  /// Back to hardware that works. Bad sectors stay.
  public void reset() {
    offsetClock(Duration.ZERO);
    syncAsUsual();
    freeDisk();
    disarm();
    failNoSyncs();
  }

  public void offsetClock(Duration offset) {
    shared.putLong(CLOCK_OFFSET_SECONDS, offset.toSeconds());
  }

  public void delaySyncs(Duration delay) {
    shared.putLong(SYNC_DELAY_MICROS, delay.toNanos() / 1_000);
  }

  public void syncAsUsual() {
    delaySyncs(USUAL_SYNC);
  }

  /// Files may grow by this much in all. Deleting others frees nothing.
  public void fillDisk(long bytesLeft) {
    shared.putLong(FREE_BYTES, bytesLeft);
  }

  public void freeDisk() {
    fillDisk(-1);
  }

  /// Freezes the process just before its `step`th creation, write, sync or renaming of new files
  /// whose paths contain `pathPart`.
  public void arm(String pathPart, int step) {
    disarm();
    shared.put(TRAP, Arrays.copyOf(pathPart.getBytes(UTF_8), DETOURS - TRAP - 1));
    shared.putLong(TRAP_COUNTDOWN, step);
  }

  public boolean triggered() {
    return shared.getLong(TRAP_SPRUNG) != 0;
  }

  public void disarm() {
    shared.putLong(TRAP_COUNTDOWN, 0).putLong(TRAP_SPRUNG, 0);
  }

  /// Fails the next sync of a file or directory whose path on the disk, such as `/map`, matches an
  /// extended glob in which `*` also matches a slash.
  ///
  /// @return whether that sync has failed yet; valid until [#failNoSyncs]
  public synchronized BooleanSupplier failNextSync(String glob) {
    int slot = FAILING_SYNCS + syncsArmed++ % MAX_FAULTS * FAILING_SYNC_BYTES;
    int globBytes = FAILING_SYNC_BYTES - Long.BYTES - 1;
    shared.put(slot + Long.BYTES, Arrays.copyOf(glob.getBytes(UTF_8), globBytes)).putLong(slot, 1);
    return () -> shared.getLong(slot) == 0;
  }

  /// Takes back the failures that have not happened yet.
  public void failNoSyncs() {
    slots(FAILING_SYNCS, FAILING_SYNC_BYTES).forEach(slot -> shared.putLong(slot, 0));
  }

  /// Reads of the sector with this byte fail from now on, until the byte is written again.
  synchronized void addBadSector(long inode, long offset) {
    int slot =
        slots(BAD_SECTORS, BAD_SECTOR_BYTES)
            .filter(candidate -> shared.getLong(candidate) == 0)
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("over " + MAX_FAULTS + " bad sectors"));
    shared.putLong(slot + Long.BYTES, offset).putLong(slot, inode);
    shared.putLong(BAD_SECTORS_ADDED, shared.getLong(BAD_SECTORS_ADDED) + 1);
  }

  boolean hasBadSector(long inode) {
    return slots(BAD_SECTORS, BAD_SECTOR_BYTES).anyMatch(slot -> shared.getLong(slot) == inode);
  }

  private static IntStream slots(int start, int slotBytes) {
    return IntStream.range(0, MAX_FAULTS).map(slot -> start + slot * slotBytes);
  }

  /// Sends connections meant for `port` to `detour` instead; 0 sends them straight.
  void detour(int port, int detour) {
    shared.putChar(DETOURS + Character.BYTES * port, (char) detour);
  }
}
