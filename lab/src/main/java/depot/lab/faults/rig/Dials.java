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

/// The settings of one machine's hardware, in memory shared with its process. The layout is that of
/// `dials` in `hardware.c`.
public final class Dials {
  private static final int CLOCK_OFFSET_SECONDS = 0;
  private static final int SYNC_DELAY_MICROS = 8;
  private static final int FREE_BYTES = 16;
  private static final int TRAP_COUNTDOWN = 24;
  private static final int TRAP_SPRUNG = 32;
  private static final int TRAP = 40;
  private static final int DETOURS = 128;
  private static final int SIZE = DETOURS + Character.BYTES * 65_536;

  /// About what a good disk takes, so that there is always a moment between write and sync.
  private static final Duration USUAL_SYNC = Duration.ofMillis(1);

  private final ByteBuffer shared;

  Dials(Path file) throws IOException {
    try (var channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      shared = channel.map(FileChannel.MapMode.READ_WRITE, 0, SIZE).order(ByteOrder.nativeOrder());
    }
    reset();
  }

  /// Back to hardware that works.
  public void reset() {
    offsetClock(Duration.ZERO);
    syncAsUsual();
    freeDisk();
    disarm();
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

  public boolean sprung() {
    return shared.getLong(TRAP_SPRUNG) != 0;
  }

  public void disarm() {
    shared.putLong(TRAP_COUNTDOWN, 0).putLong(TRAP_SPRUNG, 0);
  }

  /// Sends connections meant for `port` to `detour` instead; 0 sends them straight.
  void detour(int port, int detour) {
    shared.putChar(DETOURS + Character.BYTES * port, (char) detour);
  }
}
