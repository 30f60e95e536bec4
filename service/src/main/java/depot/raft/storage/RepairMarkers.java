package depot.raft.storage;

import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// What lets a replica tell after a restart that its disk is damaged. The markers are empty files,
/// so they can be made on a full disk and need no checksum.
///
/// ```
/// damaged                 a file of the checkpoint failed its check: read them all at the next start
/// must-reach-TERM-INDEX   a log that ends before this has lost entries, or is still being repaired
/// ```
public record RepairMarkers(ReplicaDirectory home) {
  private static final Pattern MUST_REACH = Pattern.compile("must-reach-(\\d{1,18})-(\\d{1,18})");

  boolean damaged() {
    return Files.exists(home.directory().resolve("damaged"));
  }

  void markDamaged() throws IOException {
    create(home.directory().resolve("damaged"));
  }

  /// [LogPosition#NOWHERE] if there is no such marker.
  public LogPosition mustReach() throws IOException {
    LogPosition highest = LogPosition.NOWHERE;
    for (Path path : DurableFiles.list(home.directory())) {
      Matcher name = MUST_REACH.matcher(DurableFiles.name(path));
      if (name.matches()) {
        highest =
            highest.max(
                new LogPosition(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))));
      }
    }
    return highest;
  }

  public void setMustReach(LogPosition position) throws IOException {
    Path marker = mustReach(position);
    create(marker);
    for (Path path : DurableFiles.list(home.directory())) {
      if (MUST_REACH.matcher(DurableFiles.name(path)).matches() && !path.equals(marker)) {
        Files.delete(path);
        DurableFiles.sync(home.directory());
      }
    }
  }

  /// Follows the committed entries of a running replica, so that an open log file that is later cut
  /// short or deleted can't pass for a torn write. It is not synced: an older marker is true too.
  public void advanceMustReach(LogPosition from, LogPosition to) throws IOException {
    try {
      Files.move(mustReach(from), mustReach(to), StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException e) {
      Files.write(mustReach(to), new byte[0]);
    }
  }

  void clearDamaged() throws IOException {
    Files.deleteIfExists(home.directory().resolve("damaged"));
  }

  private Path mustReach(LogPosition position) {
    return home.directory().resolve("must-reach-" + position.term() + "-" + position.index());
  }

  private void create(Path marker) throws IOException {
    DurableFiles.createDirectories(home.log());
    Files.write(marker, new byte[0]);
    DurableFiles.sync(home.directory());
  }
}
