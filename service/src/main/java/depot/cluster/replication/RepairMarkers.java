package depot.cluster.replication;

import depot.store.Disk;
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
record RepairMarkers(Home home) {
  private static final Pattern MUST_REACH = Pattern.compile("must-reach-(\\d{1,18})-(\\d{1,18})");

  boolean damaged() {
    return Files.exists(home.directory().resolve("damaged"));
  }

  void markDamaged() throws IOException {
    create(home.directory().resolve("damaged"));
  }

  /// [Position#NOWHERE] if there is no such marker.
  Position mustReach() throws IOException {
    Position highest = Position.NOWHERE;
    for (Path path : Disk.list(home.directory())) {
      Matcher name = MUST_REACH.matcher(Disk.name(path));
      if (name.matches()) {
        highest =
            highest.max(new Position(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))));
      }
    }
    return highest;
  }

  void setMustReach(Position position) throws IOException {
    Path marker = mustReach(position);
    create(marker);
    for (Path path : Disk.list(home.directory())) {
      if (MUST_REACH.matcher(Disk.name(path)).matches() && !path.equals(marker)) {
        Files.delete(path);
        Disk.sync(home.directory());
      }
    }
  }

  /// Follows the committed entries of a running replica, so that an open log file that is later cut
  /// short or deleted can't pass for a torn write. It is not synced: an older marker is true too.
  void advanceMustReach(Position from, Position to) throws IOException {
    try {
      Files.move(mustReach(from), mustReach(to), StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException e) {
      Files.write(mustReach(to), new byte[0]);
    }
  }

  void clearDamaged() throws IOException {
    Files.deleteIfExists(home.directory().resolve("damaged"));
  }

  private Path mustReach(Position position) {
    return home.directory().resolve("must-reach-" + position.term() + "-" + position.index());
  }

  private void create(Path marker) throws IOException {
    Disk.createDirectories(home.log());
    Files.write(marker, new byte[0]);
    Disk.sync(home.directory());
  }
}
