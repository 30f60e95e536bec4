package depot.cluster.replication;

import depot.store.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// What a replica knows to be wrong with its disk, kept across restarts. The markers are empty
/// files, so they can be made on a full disk and need no checksum.
///
/// ```
/// damaged                 a file of the checkpoint failed its check: read them all at the next start
/// must-reach-TERM-INDEX   entries up to here may have been acknowledged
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
    Path marker =
        home.directory().resolve("must-reach-" + position.term() + "-" + position.index());
    create(marker);
    deleteMustReach(other -> !other.equals(marker));
  }

  void clear() throws IOException {
    Files.deleteIfExists(home.directory().resolve("damaged"));
    deleteMustReach(_ -> true);
  }

  private void create(Path marker) throws IOException {
    Disk.createDirectories(home.log());
    Files.write(marker, new byte[0]);
    Disk.sync(home.directory());
  }

  private void deleteMustReach(Predicate<Path> which) throws IOException {
    for (Path path : Disk.list(home.directory())) {
      if (MUST_REACH.matcher(Disk.name(path)).matches() && which.test(path)) {
        Files.delete(path);
        Disk.sync(home.directory());
      }
    }
  }
}
