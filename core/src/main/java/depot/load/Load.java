package depot.load;

import depot.plan.OpenLoad;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Optional;
import java.util.SequencedMap;

/// One file's rows in one partition, and how many of them are saved.
///
/// @param rowsBySender the rows that each of the latest senders was the first to save. A sender
///   that lost a reply cannot otherwise tell its own batch from an earlier sender's
/// @param reopenings how often it was resumed after a closing. Clients are not told
public record Load(
    int partition,
    LoadManifest manifest,
    State state,
    long savedRows,
    SequencedMap<String, Long> rowsBySender,
    long reopenings) {

  public enum State {
    OPEN,
    /// All its rows are saved, or it was closed as it stood.
    COMPLETE,
    /// It takes no more batches. Its saved rows fall to 0 as its batches are taken back.
    RETRACTED,
    /// Its retraction was closed as it stood, and the rest of its rows stay. To clients it is
    /// `retracted` too.
    RETRACTED_IN_PART;

    /// @throws IllegalArgumentException if there is no such state
    public static State named(String word) {
      return switch (word) {
        case "open" -> OPEN;
        case "complete" -> COMPLETE;
        case "retracted" -> RETRACTED;
        default ->
            throw new IllegalArgumentException(
                "a load is open, complete or retracted, not '%s'".formatted(word));
      };
    }

    @Override
    public String toString() {
      return this == RETRACTED_IN_PART ? "retracted" : name().toLowerCase(Locale.ROOT);
    }
  }

  public Load {
    if (savedRows < 0 || savedRows > manifest.rows()) {
      throw new IllegalArgumentException(
          "load '%s' has %s rows, not %s".formatted(manifest.id(), manifest.rows(), savedRows));
    }
    rowsBySender = Collections.unmodifiableSequencedMap(new LinkedHashMap<>(rowsBySender));
  }

  public Load(
      int partition,
      LoadManifest manifest,
      State state,
      long savedRows,
      SequencedMap<String, Long> rowsBySender) {
    this(partition, manifest, state, savedRows, rowsBySender, 0);
  }

  public String id() {
    return manifest.id();
  }

  public boolean isOpen() {
    return state == State.OPEN;
  }

  public boolean isRetracted() {
    return state == State.RETRACTED || state == State.RETRACTED_IN_PART;
  }

  /// It differs for each time that the load is [unfinished][#isUnfinished], and is never 0.
  public long revision() {
    return 2 * reopenings + (isRetracted() ? 2 : 1);
  }

  /// Whether it is open, or its retraction has begun and not ended.
  public boolean isUnfinished() {
    return isOpen() || (state == State.RETRACTED && savedRows > 0);
  }

  /// One that has ended with no rows, as a retracted one has, claims none and owns no days.
  public boolean claimsRows() {
    return isOpen() || savedRows > 0;
  }

  /// Why another load of its partition may not be opened, if their periods overlap.
  public Optional<String> overlapWith(LoadManifest other) {
    return manifest
        .period()
        .filter(_ -> claimsRows() && !id().equals(other.id()))
        .filter(own -> other.period().filter(own::overlaps).isPresent())
        .map(own ->
            "the period %s overlaps %s, which is that of load '%s' of partition %s. Retract that load to replace it. If these are further rows for its days, give --late"
                .formatted(other.period().orElseThrow(), own, id(), partition));
  }

  /// Why a load that nobody has named may not be opened under this id, among a partition's loads.
  /// One that has begun can always be resumed. A restore only brings other loads back, and a load
  /// that was closed with no rows saved nothing, so those two leave room for a first.
  public static Optional<String> objectionToUnnamed(String id, Collection<Load> loads) {
    if (loads.stream().anyMatch(load -> load.id().equals(id) && load.countsAsEarlier())) {
      return Optional.empty();
    }
    return loads.stream()
        .filter(Load::countsAsEarlier)
        .findFirst()
        .map(load ->
            "partition %s has load '%s' already, and only its first load may go without a name. If these rows are in none of its loads (see 'depot loads --all'), give a new id with --load; under a new id every row counts"
                .formatted(load.partition(), load.id()));
  }

  private boolean countsAsEarlier() {
    return !manifest.restore() && (claimsRows() || isRetracted());
  }

  /// A measure of its size: the load, each of its senders, each of its stored parts and every three
  /// of its other fingerprints count as one.
  public int records() {
    StoredFingerprints stored = manifest.fingerprints();
    return 1 + rowsBySender.size() + stored.parts().size() + stored.readings().size() / 3;
  }

  public Load withoutFingerprints() {
    return new Load(
        partition, manifest.withoutFingerprints(), state, savedRows, rowsBySender, reopenings);
  }

  public boolean hasAllRows() {
    return savedRows == manifest.rows();
  }

  public OpenLoad asOpenLoad() {
    return new OpenLoad(partition, id(), manifest.rows(), savedRows);
  }
}
