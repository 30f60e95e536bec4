package depot.raft.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.raft.RaftMember;
import depot.raft.Replica;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.protocol.RaftGroupId;

/// Where one replica keeps its files.
///
/// ```
/// GROUP/checkpoint-*/    see Checkpoint; `unfinished/` while one is being made
/// GROUP/incoming/        files copied from a peer, named by digest
/// GROUP/UUID/current/    Ratis's log, and its term and vote; the UUID is the group's id
/// GROUP/replaced-*       see ReplacedFiles; there may be more beside the log
/// GROUP/damaged          see RepairMarkers, also for `must-reach-*` and `promised`
/// GROUP/retired          all that is left of a discarded replica: the members to ask instead. A
///                        newcomer has it too, until its first copy is complete
/// GROUP.differs/         all of the above, of a replica that differed in a committed entry
/// GROUP.UUID.TERM-INDEX.discarded/
///                        a discarded replica while it is deleted. It then stays, empty, for as long
///                        as `retired`: its name is the entry that the group had reached
/// ```
public record ReplicaDirectory(UUID cluster, String group, Path directory) {
  static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9-]{0,99}");
  static final Pattern GROUP_ID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  private static final String TRASH = ".discarded";
  private static final Pattern LEFT_AT = Pattern.compile(".*\\.(\\d{1,18})-(\\d{1,18})\\" + TRASH);
  static final String DIFFERS = ".differs";

  public static ReplicaDirectory of(Path root, UUID cluster, String group) {
    if (!NAME.matcher(group).matches()) {
      throw new IllegalArgumentException(
          "group '%s' is not named in lower-case letters, digits and hyphens".formatted(group));
    }
    return new ReplicaDirectory(cluster, group, root.resolve(group));
  }

  public RaftGroupId id() {
    return RaftGroupId.valueOf(xorWithName(cluster, group));
  }

  /// Turns a cluster's identity into a group's id, and the id back into the identity.
  static UUID xorWithName(UUID id, String group) {
    UUID name = UUID.nameUUIDFromBytes(group.getBytes(UTF_8));
    return new UUID(
        id.getMostSignificantBits() ^ name.getMostSignificantBits(),
        id.getLeastSignificantBits() ^ name.getLeastSignificantBits());
  }

  Path ratis() {
    return directory.resolve(id().getUuid().toString());
  }

  public Path log() {
    return ratis().resolve("current");
  }

  /// Ratis's term and vote.
  public Path termFile() {
    return log().resolve("raft-meta");
  }

  /// Ratis's latest applied list of members.
  public Path membersFile() {
    return log().resolve("raft-meta.conf");
  }

  public Path incoming() {
    return directory.resolve("incoming");
  }

  public long freeBytes() {
    return directory.toFile().getUsableSpace();
  }

  /// Looks for an unfinished checkpoint first, so that one that ends meanwhile is not missed.
  public Replica.Checkpoints checkpoints() throws IOException {
    boolean writing = Files.exists(directory.resolve("unfinished"));
    List<Checkpoint> all = Checkpoint.all(directory);
    return all.isEmpty()
        ? new Replica.Checkpoints(0, 0, writing)
        : new Replica.Checkpoints(all.getFirst().serial(), all.getLast().serial(), writing);
  }

  /// See [depot.raft.Replica#oldFiles].
  public Optional<String> oldFiles(long index) throws IOException {
    if (LogFile.all(log()).stream().anyMatch(file -> file.first() <= index)) {
      return Optional.of("an earlier file of its log");
    }
    return ReplacedFiles.list(this).isEmpty() && DurableFiles.list(incoming()).isEmpty()
        ? Optional.empty()
        : Optional.of("files that a repair set aside or copied");
  }

  /// Nothing changes or deletes this directory, not even [#retire]. If a later replica differs too,
  /// it is renamed to `GROUP.RANDOM.differs`.
  public Path differing() {
    return directory.resolveSibling(group + DIFFERS);
  }

  public void setAsideAsDiffering() throws IOException {
    if (Files.exists(differing())) {
      Files.move(differing(), newSetAsideName(), StandardCopyOption.ATOMIC_MOVE);
    }
    Files.move(directory, differing(), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(directory.resolveSibling(""));
    // An operator may put the files back, to read what only they hold.
    Files.deleteIfExists(
        differing().resolve(directory.relativize(new RepairMarkers(this).outvotedMarker())));
  }

  /// Unlike [#differing], the directory that it returns keeps no new replica from starting.
  public Path setAsideAsForgotten() throws IOException {
    Path kept = Files.move(directory, newSetAsideName(), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(directory.resolveSibling(""));
    return kept;
  }

  private Path newSetAsideName() {
    return directory.resolveSibling(group + "." + UUID.randomUUID() + DIFFERS);
  }

  /// Leaves what an emptied disk has.
  public void delete() throws IOException {
    Path trash = directory.resolveSibling(group + TRASH);
    DurableFiles.deleteTree(trash);
    Files.move(directory, trash, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(directory.resolveSibling(""));
    DurableFiles.deleteTree(trash);
  }

  /// The id of the group that a file of the [#log] belongs to. Empty for a file elsewhere.
  static Optional<UUID> groupOf(Path logFile) {
    return Optional.ofNullable(logFile.getParent())
        .filter(parent -> parent.endsWith("current"))
        .map(Path::getParent)
        .map(DurableFiles::name)
        .filter(GROUP_ID.asMatchPredicate())
        .map(UUID::fromString);
  }

  private Path tombstone() {
    return directory.resolve("retired");
  }

  /// The groups that have a replica under `root`.
  public static List<String> stored(Path root, UUID cluster) throws IOException {
    return DurableFiles.list(root).stream()
        .map(DurableFiles::name)
        .filter(NAME.asMatchPredicate())
        .filter(group -> of(root, cluster, group).holdsReplica())
        .toList();
  }

  private boolean holdsReplica() {
    return Files.isDirectory(ratis());
  }

  /// One rename takes the replica away and records [#leftAt], so a crash can't leave what looks
  /// like a damaged replica, or like a node that never had one. The tombstone comes last, since the
  /// disk may be full until then.
  ///
  /// @param reached an entry that the group has committed, and that this log does not go beyond
  public void retire(List<RaftMember> successors, LogPosition reached) throws IOException {
    for (Path earlier : trash()) {
      empty(earlier);
    }
    Path renamed = discardedAt(reached.max(leftAt()));
    Files.move(Files.createDirectories(directory), renamed, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(directory.resolveSibling(""));
    empty(renamed);
    for (Path earlier : trash()) {
      if (!earlier.equals(renamed)) {
        DurableFiles.deleteTree(earlier);
      }
    }
    writeTombstone(successors);
  }

  /// The entry that the group had reached when this node deleted its replica. [LogPosition#NONE] if
  /// it has deleted none, or has had a whole copy since.
  LogPosition leftAt() throws IOException {
    return trash(directory.resolveSibling(""), recordPrefix()).stream()
        .map(it -> LEFT_AT.matcher(DurableFiles.name(it)))
        .filter(Matcher::matches)
        .map(name -> new LogPosition(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        .reduce(LogPosition.NONE, LogPosition::max);
  }

  public Path discardedAt(LogPosition entry) {
    return directory.resolveSibling(recordPrefix() + entry.term() + "-" + entry.index() + TRASH);
  }

  /// With the group's id, since another cluster's entries say nothing about this one.
  private String recordPrefix() {
    return group + "." + id().getUuid() + ".";
  }

  private List<Path> trash() throws IOException {
    return trash(directory.resolveSibling(""), group + ".");
  }

  static List<Path> trash(Path root, String prefix) throws IOException {
    return DurableFiles.list(root).stream()
        .filter(it -> DurableFiles.name(it).startsWith(prefix))
        .filter(it -> DurableFiles.name(it).endsWith(TRASH))
        .toList();
  }

  /// Only a name that records an entry is kept.
  private static void empty(Path trash) throws IOException {
    boolean kept =
        LEFT_AT.matcher(DurableFiles.name(trash)).matches()
            && Files.isDirectory(trash, LinkOption.NOFOLLOW_LINKS);
    for (Path entry : kept ? DurableFiles.list(trash) : List.of(trash)) {
      DurableFiles.deleteTree(entry);
    }
  }

  public void writeTombstone(List<RaftMember> successors) throws IOException {
    DurableFiles.createDirectories(directory);
    DurableFiles.replace(tombstone(), ReplicationJson.encode(GroupMembers.of(successors)));
    DurableFiles.sync(directory);
  }

  /// From now on the files count as this node's answer to a peer that starts.
  public void deleteTombstone() throws IOException {
    if (Files.exists(tombstone())) {
      for (Path record : trash()) {
        DurableFiles.deleteTree(record);
      }
      Files.delete(tombstone());
      DurableFiles.sync(directory);
    }
  }

  /// Finishes the deletions that a crash interrupted.
  public static void emptyTrash(Path root) throws IOException {
    for (Path entry : trash(root, "")) {
      empty(entry);
    }
  }

  public Optional<PeerState> retiredState() {
    try {
      GroupMembers successors =
          ReplicationJson.decode(Files.readAllBytes(tombstone()), GroupMembers.class);
      return Optional.of(PeerState.withNothing(PeerState.Kind.ELSEWHERE, successors.current()));
    } catch (IOException absentOrDamaged) {
      return Optional.empty();
    }
  }

  /// Also syncs the names that a killed process may have made and not synced.
  void reopen() throws IOException {
    DurableFiles.createDirectories(log());
    DurableFiles.deleteTree(directory.resolve("unfinished"));
    for (Path parent : List.of(ratis(), directory, directory.resolveSibling(""))) {
      DurableFiles.sync(parent);
    }
  }
}
