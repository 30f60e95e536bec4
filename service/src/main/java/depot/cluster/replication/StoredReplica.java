package depot.cluster.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.store.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// What a replica has on its disk, while Ratis is not running it.
final class StoredReplica {
  private static final Pattern TERM = Pattern.compile("(?m)^term=(\\d{1,15})$");

  /// With less, a replica would start only to fail at its next large entry.
  private static final long LEAST_ROOM_BYTES = 2L * Replica.MAX_COMMAND_BYTES;

  private final Home home;
  private final long term;
  private Optional<Checkpoint> checkpoint;
  private Optional<Manifest> manifest = Optional.empty();
  private Optional<String> damage = Optional.empty();
  private StoredLog log;

  /// Reads and checks the disk. Damage is noted, not thrown.
  StoredReplica(Home home) throws IOException {
    this.home = home;
    home.reopen();
    term = readTerm();
    checkpoint = Checkpoint.latest(home.directory());
    log = new StoredLog(home.log(), checkpointPosition());
    if (checkpoint.isPresent()) {
      try {
        manifest = Optional.of(checkpoint.get().manifest());
        checkpoint.get().verify(false);
      } catch (IOException e) {
        damage = Optional.of(e.toString());
      }
    } else if (Files.exists(termFile())) {
      damage = Optional.of("no checkpoint in " + home.directory());
    }
  }

  /// Ratis keeps no checksum here. A term that is too low is raised by the gate, and one that is
  /// too high costs an election.
  private long readTerm() throws IOException {
    if (!Files.exists(termFile())) {
      return 0;
    }
    Matcher line = TERM.matcher(new String(Files.readAllBytes(termFile()), UTF_8));
    return line.find() ? Long.parseLong(line.group(1)) : 0;
  }

  private Path termFile() {
    return home.log().resolve("raft-meta");
  }

  Home home() {
    return home;
  }

  StoredLog log() {
    return log;
  }

  Optional<Checkpoint> checkpoint() {
    return checkpoint;
  }

  Position checkpointPosition() {
    return checkpoint.map(Checkpoint::position).orElse(Position.NOWHERE);
  }

  /// The files that the checkpoint should have, whether or not it does.
  List<Manifest.Item> items() {
    return manifest.map(Manifest::items).orElse(List.of());
  }

  Optional<String> damage() {
    return damage;
  }

  boolean blank() {
    return checkpoint.isEmpty() && damage.isEmpty();
  }

  boolean whole() {
    return checkpoint.isPresent() && damage.isEmpty();
  }

  Standing standing() {
    Membership members =
        Stream.concat(manifest.map(Manifest::members).stream(), log.members().stream())
            .max(Comparator.comparingLong(Membership::index))
            .orElse(Membership.UNKNOWN);
    Position last = log.last();
    return new Standing(Standing.Kind.HOLDING, Math.max(term, last.term()), last, members);
  }

  /// Removes leftovers. On a disk that is nearly full it also gives up what only peers could want:
  /// a replica that can't start would never trim that.
  void tidy() throws IOException {
    if (whole() && home.roomBytes() < Trimmer.BUSY_BYTES) {
      log.forgetBeforeCheckpoint();
      checkpoint.orElseThrow().deletePredecessors(home.directory());
    }
    log.tidy();
  }

  void markDamaged(String reason) {
    damage = damage.or(() -> Optional.of(reason));
  }

  /// With no peer to copy from: accepts the checkpoint again if every byte is as it was written.
  void reexamine() throws IOException {
    checkpoint.orElseThrow(() -> new IOException("there is no checkpoint")).verify(true);
    damage = Optional.empty();
  }

  void found(List<Peer> members) throws IOException {
    Checkpoint.begin(home.directory());
    install(new Manifest(Manifest.FORMAT, Position.GENESIS, Membership.of(members), List.of()));
  }

  /// Finishes a checkpoint that has been begun, and keeps the log only if it continues it.
  void install(Manifest installed) throws IOException {
    Checkpoint finished = Checkpoint.finish(home.directory(), installed);
    checkpoint = Optional.of(finished);
    manifest = Optional.of(installed);
    damage = Optional.empty();
    log = new StoredLog(home.log(), finished.position());
    log.tidy();
    finished.deletePredecessors(home.directory());
  }

  /// Writes Ratis's two unchecksummed files afresh. The vote in `floorTerm` counts as spent, since
  /// the disk may have forgotten it.
  void prepareForRatis(long floorTerm, String self) throws IOException {
    Disk.deleteTree(home.incoming());
    long room = home.roomBytes();
    if (room < LEAST_ROOM_BYTES) {
      throw new IOException("the disk is full: %d bytes are free".formatted(room));
    }
    // A start that failed half way may still hold the lock on the old file.
    Files.deleteIfExists(home.ratis().resolve("in_use.lock"));
    String vote = "term=" + Math.max(floorTerm, standing().term()) + "\nvotedFor=" + self + "\n";
    Disk.replace(termFile(), vote.getBytes(UTF_8));
    byte[] members = manifest.orElseThrow().members().toEntry().toByteArray();
    Disk.replace(home.log().resolve("raft-meta.conf"), members);
    Disk.sync(home.log());
  }
}
