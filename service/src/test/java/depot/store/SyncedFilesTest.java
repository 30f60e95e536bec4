package depot.store;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/// The flight recorder tells which files were synced.
class SyncedFilesTest {
  @TempDir private Path directory;

  @Test
  void everyDirectoryOfATreeIsSynced() throws Throwable {
    Path groups = directory.resolve("groups");
    Path log = Files.createDirectories(groups.resolve("log"));

    assertThat(syncedBy(() -> DurableFiles.syncDirectories(groups))).containsExactly(log, groups);
  }

  @Test
  void aShareOfAVerificationIsSynced() throws Throwable {
    Path drops = Files.writeString(directory.resolve("0.csv"), "lat,lon\n40,-100\n41,-101\n");
    Path plan = directory.resolve("plan");
    CommandRun.depot("plan", drops, "-k=1", "--seconds=0", "--out", plan).exits(0);

    assertThat(syncedBy(() -> CommandRun.depot("verify", plan, drops, "--share=1/2").exits(0)))
        .isNotEmpty();
  }

  private List<Path> syncedBy(Executable work) throws Throwable {
    Path events = directory.resolve("events.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      work.execute();
      recording.dump(events);
    }
    return RecordingFile.readAllEvents(events).stream()
        .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
        .map(event -> Path.of(Objects.requireNonNullElse(event.getString("path"), "")))
        .filter(path -> path.startsWith(directory))
        .toList();
  }
}
