package depot.raft.storage;

import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// What lets a replica tell after a restart that its disk is damaged. The markers are empty files,
/// so they can be made on a full disk and need no checksum.
///
/// ```
/// damaged                 a file of the checkpoint failed its check: read them all at the next start
/// must-reach-TERM-INDEX   a log that ends before this has lost entries, or is still being repaired
/// UUID/applied-TERM-INDEX this entry was applied, and so is committed
/// UUID/version-TERM-INDEX-VERSION-DIGEST
///                         the state machine had this version once that entry was applied
/// UUID/outvoted           a majority has committed another entry: the files are to be set aside
/// UUID/three-disks        the group has switched to quorums of three disks
/// promised                it has promised to ignore a peer: a start must ask the catalog which
/// ```
public record RepairMarkers(ReplicaDirectory replicaDir) {
  private static final Pattern MUST_REACH = Pattern.compile("must-reach-(\\d{1,18})-(\\d{1,18})");
  private static final Pattern APPLIED = Pattern.compile("applied-(\\d{1,18})-(\\d{1,18})");
  private static final Pattern VERSION =
      Pattern.compile("version-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})-([0-9a-f]{16})");

  boolean damaged() {
    return Files.exists(replicaDir.directory().resolve("damaged"));
  }

  void markDamaged() throws IOException {
    create(replicaDir.directory().resolve("damaged"));
  }

  /// [LogPosition#NONE] if there is no such marker.
  public LogPosition mustReach() throws IOException {
    return highest(replicaDir.directory(), MUST_REACH);
  }

  /// [LogPosition#NONE] if there is no such marker. [#mustReach] may name an uncommitted entry.
  public LogPosition applied() throws IOException {
    return highest(replicaDir.ratis(), APPLIED);
  }

  /// There is one at most, unless an old copy was put back over the directory.
  List<AppliedVersion> versions() throws IOException {
    return DurableFiles.list(replicaDir.ratis()).stream()
        .map(path -> VERSION.matcher(DurableFiles.name(path)))
        .filter(Matcher::matches)
        .map(name ->
            new AppliedVersion(
                position(name),
                Long.parseLong(name.group(3)),
                HexFormat.fromHexDigitsToLong(name.group(4))))
        .toList();
  }

  /// Not synced. It replaces every other such marker.
  public void setVersion(AppliedVersion now) throws IOException {
    List<AppliedVersion> earlier = versions();
    for (AppliedVersion old : earlier.isEmpty() ? List.of(now) : earlier) {
      advance(version(old), version(now));
    }
  }

  private Path version(AppliedVersion it) {
    LogPosition entry = it.position();
    String numbers = entry.term() + "-" + entry.index() + "-" + it.version();
    return replicaDir
        .ratis()
        .resolve("version-" + numbers + "-" + HexFormat.of().toHexDigits(it.digest()));
  }

  private static LogPosition position(Matcher name) {
    return new LogPosition(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)));
  }

  private static LogPosition highest(Path directory, Pattern marker) throws IOException {
    LogPosition highest = LogPosition.NONE;
    for (Path path : DurableFiles.list(directory)) {
      Matcher name = marker.matcher(DurableFiles.name(path));
      if (name.matches()) {
        highest = highest.max(position(name));
      }
    }
    return highest;
  }

  public void setMustReach(LogPosition position) throws IOException {
    Path marker = mustReach(position);
    create(marker);
    for (Path path : DurableFiles.list(replicaDir.directory())) {
      if (MUST_REACH.matcher(DurableFiles.name(path)).matches() && !path.equals(marker)) {
        Files.delete(path);
        DurableFiles.sync(replicaDir.directory());
      }
    }
  }

  /// Follows the committed entries of a running replica, so that an open log file that is later cut
  /// short or deleted can't pass for a torn write. It is not synced: an older marker is true too.
  public void advanceMustReach(LogPosition from, LogPosition to) throws IOException {
    advance(mustReach(from), mustReach(to));
  }

  /// Not synced either.
  public void advanceApplied(LogPosition from, LogPosition to) throws IOException {
    advance(applied(from), applied(to));
  }

  private Path applied(LogPosition position) {
    return replicaDir.ratis().resolve("applied-" + position.term() + "-" + position.index());
  }

  private static void advance(Path from, Path to) throws IOException {
    try {
      Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException e) {
      Files.write(to, new byte[0]);
    }
  }

  void clearDamaged() throws IOException {
    Files.deleteIfExists(replicaDir.directory().resolve("damaged"));
  }

  public boolean outvoted() {
    return Files.exists(outvotedMarker());
  }

  /// Fails if the files have been set aside already.
  public void markOutvoted() throws IOException {
    Files.write(outvotedMarker(), new byte[0]);
    DurableFiles.sync(replicaDir.ratis());
  }

  Path outvotedMarker() {
    return replicaDir.ratis().resolve("outvoted");
  }

  public boolean switched() {
    return Files.exists(switchedMarker());
  }

  public void markSwitched() throws IOException {
    Files.write(switchedMarker(), new byte[0]);
    DurableFiles.sync(replicaDir.ratis());
  }

  private Path switchedMarker() {
    return replicaDir.ratis().resolve("three-disks");
  }

  /// True also if the directory can't be read.
  public boolean promised() {
    return !Files.notExists(promisedMarker());
  }

  public void markPromised() throws IOException {
    create(promisedMarker());
  }

  public void clearPromised() throws IOException {
    Files.deleteIfExists(promisedMarker());
    DurableFiles.sync(replicaDir.directory());
  }

  private Path promisedMarker() {
    return replicaDir.directory().resolve("promised");
  }

  private Path mustReach(LogPosition position) {
    return replicaDir.directory().resolve("must-reach-" + position.term() + "-" + position.index());
  }

  private void create(Path marker) throws IOException {
    DurableFiles.createDirectories(replicaDir.log());
    Files.write(marker, new byte[0]);
    DurableFiles.sync(replicaDir.directory());
  }
}
