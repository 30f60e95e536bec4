package depot.lab.faults.rig;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/// Runs a small program on the unreliable hardware. Were the faults not real, the suite would pass.
@EnabledOnOs(OS.LINUX)
class HardwareTest {
  @TempDir Path hardware;
  private Path root;
  private NodeDisk disk;
  private Dials dials;

  @BeforeEach
  void build() throws IOException {
    root = Files.createDirectory(hardware.resolve("disk"));
    disk = new NodeDisk(root, hardware);
    dials = new Dials(hardware.resolve("dials"));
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
    dials.fillDisk(0);
    dials.offsetClock(Duration.ofDays(365 * 100));

    assertThat(run()).startsWith("21").contains("free: 0", "No space left on device");
  }

  private String run() throws IOException, InterruptedException {
    var launcher =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Program.class.getName(),
            root.toString());
    Hardware.plugIn(launcher, Hardware.compile(hardware), root, hardware);
    Process process = launcher.redirectErrorStream(true).start();
    try (var output = process.inputReader()) {
      return output.readAllAsString();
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
