package depot.load;

import depot.plan.OpenLoad;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.UnaryOperator;

/// One file's rows in one partition, and how many of them are saved. Once the partition has split,
/// shard 0 has the load with its rows as they were last counted, and each other shard that has some
/// has a copy with only its own.
///
/// @param rowsBySender the rows that each of the latest senders was the first to save. A sender
///   that lost a reply cannot otherwise tell its own batch from an earlier sender's
/// @param reopenings how often it was resumed after a closing. Clients are not told
/// @param stage how far the other shards have been told of its state
/// @param ownShare in shard 0, its own rows, once those of other shards have been counted too
public record Load(
    int partition,
    LoadManifest manifest,
    State state,
    long savedRows,
    SequencedMap<String, Long> rowsBySender,
    long reopenings,
    Stage stage,
    Optional<LoadShare> ownShare) {

  /// The order is the encoding, and that in which one state passes through them.
  public enum Stage {
    /// Shard 0 has changed its state, and other shards may still act on the one before.
    FENCING,
    /// It has ended or is being retracted, and pins list its shares: see [LoadShares].
    LISTED,
    /// Always so in a partition of one shard.
    SETTLED
  }

  /// In the order of [#PROGRESS].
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

  /// The order in which shard 0 changes a load. A shard never goes back in it.
  public static final Comparator<Load> PROGRESS =
      Comparator.comparingLong(Load::reopenings)
          .thenComparing(Load::state)
          .thenComparing(Load::stage);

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

  public Load(
      int partition,
      LoadManifest manifest,
      State state,
      long savedRows,
      SequencedMap<String, Long> rowsBySender,
      long reopenings) {
    this(
        partition,
        manifest,
        state,
        savedRows,
        rowsBySender,
        reopenings,
        Stage.SETTLED,
        Optional.empty());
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

  /// Whether it is open, or its closing or its retraction has begun and not ended.
  public boolean isUnfinished() {
    return isOpen() || stage == Stage.FENCING || (state == State.RETRACTED && savedRows > 0);
  }

  /// One that has ended with no rows, as a retracted one has, claims none and owns no days.
  public boolean claimsRows() {
    return isUnfinished() || savedRows > 0;
  }

  /// Why it takes no new batch, if it is neither open nor retracted.
  public String whyClosed() {
    return "load '%s' of partition %s was closed with %s of its %s rows; open it again to resume"
        .formatted(id(), partition, savedRows, manifest.rows());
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

  /// With the senders that it may yet gain, since no batch is refused for its sender.
  public int recordsOnceComplete() {
    return isOpen()
        ? records() - rowsBySender.size() + Math.min(LoadShare.MAX_SENDERS, manifest.batches())
        : records();
  }

  public Load withoutFingerprints() {
    return withManifest(manifest.withoutFingerprints());
  }

  public Load withoutHashes() {
    return withManifest(manifest.withoutHashes(id()));
  }

  public Load withHash(String sha256) {
    return withManifest(manifest.withHash(sha256));
  }

  private Load withManifest(LoadManifest other) {
    return new Load(partition, other, state, savedRows, rowsBySender, reopenings, stage, ownShare);
  }

  public Load inState(State other) {
    return withProgress(reopenings, other, stage);
  }

  public Load inStage(Stage other) {
    return withProgress(reopenings, state, other);
  }

  public Load withProgress(long newReopenings, State newState, Stage newStage) {
    return new Load(
        partition, manifest, newState, savedRows, rowsBySender, newReopenings, newStage, ownShare);
  }

  /// All the rows that it counts.
  public LoadShare total() {
    return new LoadShare(savedRows, rowsBySender);
  }

  /// The rows in the shard that has this copy.
  public LoadShare share() {
    return ownShare.orElseGet(this::total);
  }

  /// After a lost seal two shards may have one batch, so the total stops at the manifest's.
  public Load withRows(LoadShare total, Optional<LoadShare> own) {
    long saved = Math.min(total.rows(), manifest.rows());
    return new Load(
        partition, manifest, state, saved, total.rowsBySender(), reopenings, stage, own);
  }

  /// After a batch of its own shard was saved or taken back.
  public Load withRows(UnaryOperator<LoadShare> change) {
    return withRows(change.apply(total()), ownShare.map(change));
  }

  public boolean hasAllRows() {
    return savedRows == manifest.rows();
  }

  /// What the pin of its shard says of it, if anything. See [LoadShares].
  public Optional<OpenLoad> asPinnedShare() {
    boolean closed = ownShare.isPresent() && stage == Stage.LISTED && state != State.RETRACTED;
    long rows = closed && savedRows > 0 ? savedRows : manifest.rows();
    return Optional.of(new OpenLoad(partition, id(), rows, share().rows()))
        .filter(it ->
            it.savedRows() > 0 || (stage == Stage.LISTED && !hasAllRows()) || manifest.restore());
  }

  public OpenLoad asOpenLoad() {
    return new OpenLoad(partition, id(), manifest.rows(), savedRows);
  }
}
