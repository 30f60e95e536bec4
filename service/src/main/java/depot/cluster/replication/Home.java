package depot.cluster.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroupId;

/// Where one replica keeps its files.
///
/// ```
/// GROUP/checkpoint-*/    see Checkpoint; `unfinished/` while one is being made
/// GROUP/incoming/        files copied from a peer, named by digest
/// GROUP/UUID/current/    Ratis's log, and its term and vote
/// GROUP/retired          all that is left of a discarded replica: whom to ask instead
/// ```
record Home(String group, Path directory) {
  static Home of(Path root, String group) {
    if (!group.matches("[a-z0-9][a-z0-9-]{0,99}")) {
      throw new IllegalArgumentException(
          "group '%s' is not named in lower-case letters, digits and hyphens".formatted(group));
    }
    return new Home(group, root.resolve(group));
  }

  RaftGroupId id() {
    return RaftGroupId.valueOf(UUID.nameUUIDFromBytes(group.getBytes(UTF_8)));
  }

  Path ratis() {
    return directory.resolve(id().getUuid().toString());
  }

  Path log() {
    return ratis().resolve("current");
  }

  Path incoming() {
    return directory.resolve("incoming");
  }

  private Path tombstone() {
    return directory.resolve("retired");
  }

  boolean holdsReplica() {
    return Files.isDirectory(directory) && !Files.exists(tombstone());
  }

  /// The tombstone comes first, so that a crash can't leave what looks like a damaged replica.
  void retire(List<Peer> successors) throws IOException {
    Disk.createDirectories(directory);
    Disk.replace(tombstone(), Json.encode(Membership.of(successors)));
    Disk.sync(directory);
    deleteAllButTombstone();
  }

  Optional<Standing> retirement() {
    try {
      Membership successors = Json.decode(Files.readAllBytes(tombstone()), Membership.class);
      return Optional.of(Standing.withNothing(Standing.Kind.ELSEWHERE, successors.current()));
    } catch (IOException absentOrDamaged) {
      return Optional.empty();
    }
  }

  /// Makes the directory ready for a replica, which starts empty if an earlier one was retired.
  void reopen() throws IOException {
    if (Files.exists(tombstone())) {
      deleteAllButTombstone();
      Files.delete(tombstone());
      Disk.sync(directory);
    }
    Disk.createDirectories(log());
    Disk.deleteTree(directory.resolve("unfinished"));
  }

  private void deleteAllButTombstone() throws IOException {
    for (Path entry : Disk.list(directory)) {
      if (!entry.equals(tombstone())) {
        Disk.deleteTree(entry);
      }
    }
    Disk.sync(directory);
  }
}
