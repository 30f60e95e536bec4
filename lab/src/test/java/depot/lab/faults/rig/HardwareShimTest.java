package depot.lab.faults.rig;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/// Runs a small program on the unreliable hardware. If the faults had no effect, the suite would
/// pass without testing anything.
@EnabledOnOs(OS.LINUX)
class HardwareShimTest {
  @TempDir Path hardware;
  private Path root;
  private NodeDisk disk;
  private HardwareControls controls;

  @BeforeEach
  void build() throws IOException {
    root = Files.createDirectory(hardware.resolve("disk"));
    controls = new HardwareControls(hardware.resolve("dials"));
    disk = new NodeDisk(root, hardware, controls);
  }

  @Test
  void aPowerLossUndoesExactlyWhatWasNotSynced() throws IOException, InterruptedException {
    run();
    assertThat(root.resolve("state")).hasContent("newer");

    disk.loseAllUnsynced();

    assertThat(FileTrees.files(root))
        .map(root::relativize)
        .map(Path::toString)
        .containsExactly("doomed", "log", "state");
    assertThat(root.resolve("log")).hasContent("synced");
    assertThat(root.resolve("state")).hasContent("older");
  }

  @Test
  void aTornWriteKeepsWhatWasSynced() throws IOException, InterruptedException {
    run();
    disk.tearUnsynced(new SplittableRandom(1));

    assertThat(root.resolve("log")).content().startsWith("synced");
  }

  @Test
  void theDiskFillsAndTheClockJumps() throws IOException, InterruptedException {
    controls.fillDisk(0);
    controls.offsetClock(Duration.ofDays(365 * 100));

    assertThat(run()).startsWith("21").contains("free: 0", "No space left on device");
  }

  @Test
  void aFailedSyncDropsItsBytesThoughLaterSyncsSucceed() throws IOException, InterruptedException {
    BooleanSupplier failed = controls.failNextSync("/log");
    assertThat(run(SyncRetry.class)).contains("Input/output error");
    assertThat(failed.getAsBoolean()).isTrue();
    Path log = root.resolve("log");
    assertThat(log).hasContent("Abcdef");
    assertThat(disk.holdsDamage()).isTrue();
    assertThat(disk.read(log)).asString(UTF_8).isEqualTo("A\0\0def");
    disk.loseAllUnsynced();
    assertThat(log).hasContent("A\0\0def");
  }

  @Test
  void aBadSectorFailsReadsAndMappingsUntilItIsWritten() throws IOException, InterruptedException {
    disk.addBadSector(Files.write(root.resolve("data"), new byte[3 << 16]), 1 << 16);
    assertThat(disk.holdsDamage()).isTrue();
    assertThat(run(SectorReads.class).lines())
        .containsExactly("read", "IOException", "IOException", "InternalError", "read");
    assertThat(disk.holdsDamage()).isFalse();
  }

  private String run() throws IOException, InterruptedException {
    return run(Program.class);
  }

  private String run(Class<?> program) throws IOException, InterruptedException {
    var launcher =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            program.getName(),
            root.toString());
    HardwareShim.plugIn(launcher, HardwareShim.compile(hardware), root, hardware);
    Process process = launcher.redirectErrorStream(true).start();
    try (var output = process.inputReader()) {
      return output.readAllAsString();
    }
  }

  static final class SyncRetry {
    private SyncRetry() {}

    public static void main(String[] arguments) throws IOException {
      try (var log = new RandomAccessFile(arguments[0] + "/log", "rw")) {
        log.writeBytes("abc");
        try {
          log.getChannel().force(true);
        } catch (IOException failure) {
          System.out.println(failure);
        }
        log.writeBytes("def");
        log.seek(0);
        log.writeBytes("A");
        log.getChannel().force(true);
      }
    }
  }

  static final class SectorReads {
    private SectorReads() {}

    public static void main(String[] arguments) throws IOException {
      Path file = Path.of(arguments[0], "data");
      try (var data = FileChannel.open(file, READ, WRITE)) {
        report(() -> data.read(ByteBuffer.allocate(100), 0));
        report(() -> data.read(ByteBuffer.allocate(100), 1 << 16));
        report(() -> Files.readAllBytes(file));
        // The JVM raises the error at some later point, such as the return from a native call.
        report(
            () -> data.map(FileChannel.MapMode.READ_ONLY, 0, 3 << 16).get(1 << 16) + data.size());
        data.write(ByteBuffer.allocate(1), 1 << 16);
        report(() -> Files.readAllBytes(file));
      }
    }

    private static void report(Callable<?> read) {
      try {
        read.call();
        System.out.println("read");
      } catch (Exception | InternalError failure) {
        System.out.println(failure.getClass().getSimpleName());
      }
    }
  }

  static final class Program {
    private Program() {}

    public static void main(String[] arguments) throws IOException {
      Path root = Path.of(arguments[0]);
      System.out.println(Instant.now() + " free: " + Files.getFileStore(root).getUsableSpace());
      sync(Files.writeString(root.resolve("doomed"), "still here"));
      sync(Files.writeString(root.resolve("state"), "older"));
      sync(Files.writeString(root.resolve("log"), "synced"));

      Files.writeString(root.resolve("log"), ", and more".repeat(500), APPEND);
      Files.move(
          Files.writeString(root.resolve("draft"), "newer"), root.resolve("state"), ATOMIC_MOVE);
      Files.delete(root.resolve("doomed"));
      Files.copy(root.resolve("log"), Files.createDirectory(root.resolve("new")).resolve("copy"));
    }

    private static void sync(Path file) throws IOException {
      try (var channel = FileChannel.open(file, WRITE)) {
        channel.force(true);
      }
    }
  }
}
