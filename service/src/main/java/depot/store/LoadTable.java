package depot.store;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.load.Load;
import depot.load.Load.State;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import depot.load.LoadShare;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/// The loads of one partition, or one shard's [shares][ShardLoads] of them. It depends on the log
/// alone. Which batches of a load are saved is in their receipts; see [LoadBatch#batchId]. Not
/// thread-safe; [PartitionStore] guards it.
///
/// A change that is not allowed throws [RefusedException].
final class LoadTable {
  /// Bounds what a pin and the status carry.
  private static final int MAX_OPEN_LOADS = 4096;

  /// Every checkpoint has all loads. See [Load#records].
  static final int MAX_RECORDS = 1 << 17;

  private final int partition;
  private final BooleanSupplier split;
  private final LoadIndex all;

  /// The [unfinished][Load#isUnfinished] ones, so that pins and the status pass over no other.
  private final NavigableMap<String, Load> open = new TreeMap<>();

  /// The others in the stage [Load.Stage#LISTED].
  private final NavigableMap<String, Load> listed = new TreeMap<>();

  private Optional<String> openRestore = Optional.empty();
  private boolean anyRestore;
  private long retracted;
  private long records;

  /// @param split whether the partition has other shards than this, which may have rows of a load
  LoadTable(int partition, BooleanSupplier split, List<Load> loads, Path scratch) {
    this.all = new LoadIndex(scratch.resolve("loads"));
    this.partition = partition;
    this.split = split;
    loads.forEach(this::note);
    all.fileEnded(false);
  }

  List<Load> all() {
    return all.all();
  }

  /// Once hashes have been forgotten.
  void rewrite() {
    all.fileEnded(true);
  }

  /// Whether a restore was ever begun here.
  boolean anyRestore() {
    return anyRestore;
  }

  long retracted() {
    return retracted;
  }

  /// Those on the heap: see [Load#recordsOnceComplete]. For any thread.
  long recordsOnceComplete() {
    return all.heapRecords();
  }

  List<Load> openLoads() {
    return List.copyOf(open.values());
  }

  /// The unfinished ones, and then those that pins still list.
  List<Load> unsettled() {
    return Stream.concat(open.values().stream(), listed.values().stream()).toList();
  }

  boolean isSplit() {
    return split.getAsBoolean();
  }

  List<Load> list(LoadQuery query) {
    if (query.id().isEmpty() && !query.state().equals(State.OPEN.toString())) {
      return all.page(query);
    }
    return (query.id().isEmpty() ? open.values().stream() : find(query.id()).stream())
        .filter(load -> load.id().compareTo(query.afterId()) > 0 && query.matches(load))
        .limit(LoadQuery.MAX_LOADS_PER_PAGE)
        .toList();
  }

  /// Begins a load, or resumes the one with this id.
  ///
  /// @param version the partition's
  Load open(LoadManifest manifest, long version, EntryRules rules) {
    Load known = all.find(manifest.id()).orElse(null);
    requireNotRetracted(manifest.id());
    if (known != null
        && known.manifest().lacksHashes()
        && !manifest.lacksHashes()
        && known.manifest().rows() == manifest.rows()) {
      throw forgotten(known);
    }
    if (known != null && !known.manifest().hasSameRowsAs(manifest)) {
      throw new RefusedException(
          "load '%s' of partition %s was opened with other rows: %s with SHA-256 %s. Send those rows, or give a new id (--load); under a new id every row counts"
              .formatted(
                  known.id(), partition, known.manifest().rows(), known.manifest().sha256()));
    }
    if (known != null
        && manifest.period().isPresent()
        && !manifest.period().equals(known.manifest().period())) {
      throw new RefusedException(
          "load '%s' of partition %s was opened with the period %s, which cannot change"
              .formatted(
                  known.id(),
                  partition,
                  known.manifest().period().map(LoadPeriod::toString).orElse("left out")));
    }
    if (known != null && (known.isOpen() || known.hasAllRows())) {
      return known;
    }
    // A restore that was closed early may have been followed by anything, so it cannot resume. A
    // load that has saved nothing counts too: the backup may hold it, cut into other batches.
    if (manifest.restore() && (version > 0 || !all.isEmpty())) {
      throw new RefusedException(
          "partition %s has other drops or loads; restore into a new cluster".formatted(partition));
    }
    requireNoRestore();
    if (manifest.onlyIfFirst()) {
      Load.objectionToUnnamed(manifest.id(), all()).ifPresent(LoadTable::refuse);
    }
    requireNoOverlap(known == null ? manifest : known.manifest());
    if (open.size() >= MAX_OPEN_LOADS) {
      throw new RefusedException(
          "partition %s has %s open loads; finish or close some first"
              .formatted(partition, open.size()));
    }
    if (rules.areStrict() && records >= MAX_RECORDS) {
      throw new RefusedException(
          "partition %s has reached its limit of %s loads and senders of loads; send plain batches, or use another partition"
              .formatted(partition, MAX_RECORDS));
    }
    return put(
        known == null
            ? new Load(
                partition, manifest.withOnlyIfFirst(false), State.OPEN, 0, new LinkedHashMap<>())
            : changed(known, State.OPEN));
  }

  /// Whatever told its rows from others would also confirm a guess of a purged drop. So only its
  /// sender can say that they are the same, by an opening that has no hash either.
  private RefusedException forgotten(Load load) {
    String fact =
        "load '%s' of partition %s has saved %s of its %s rows, and a purge has since forgotten their hash, so these cannot be compared with them. "
            .formatted(load.id(), partition, load.savedRows(), load.manifest().rows());
    return load.hasAllRows()
        ? new RefusedException.Forgotten(
            fact
                + "If they are the same, do not send them again; other rows need a new id (--load)")
        : new RefusedException(
            fact
                + "If they are the same, in the same order, 'depot ingest --same-rows' saves the rest (over HTTP, give 64 zeros as sha256); other rows need a new id (--load)");
  }

  private void requireNoOverlap(LoadManifest manifest) {
    for (Load other : all.rivalsOf(manifest)) {
      if (other.claimsRows()
          && !other.id().equals(manifest.id())
          && FingerprintRule.refuses(manifest, other)) {
        refuse(
            "these are the rows of load '%s' of partition %s, so they would count twice. If they are new deliveries, give a new id with --load"
                .formatted(other.id(), partition));
      }
      other.overlapWith(manifest).ifPresent(LoadTable::refuse);
    }
  }

  private static void refuse(String reason) {
    throw new RefusedException(reason);
  }

  void requireInPeriod(String id, Drops drops) {
    LoadManifest manifest = require(id).manifest();
    for (int row = 0; manifest.period().isPresent() && row < drops.size(); row++) {
      if (!manifest.allows(drops.day(row))) {
        throw new RefusedException(
            "the date %s is outside %s, the period of load '%s', so the batch was not saved"
                .formatted(Days.text(drops.day(row)), manifest.period().get(), id));
      }
    }
  }

  Load close(String id, EntryRules rules) {
    Load load = require(id);
    if (rules.areStrict() && load.isUnfinished()) {
      if (load.manifest().restore()) {
        throw new RefusedException(
            "load '%s' is a restore; run 'depot restore --resume'".formatted(id));
      } else if (load.isRetracted()) {
        return put(changed(load, State.RETRACTED_IN_PART));
      }
    }
    return load.isOpen() ? put(changed(load, State.COMPLETE)) : load;
  }

  /// Every shard has a restore of its own.
  private Load changed(Load load, State state) {
    boolean tellsOthers = isSplit() && !load.manifest().restore();
    return load.inState(state).inStage(tellsOthers ? Load.Stage.FENCING : Load.Stage.SETTLED);
  }

  void countReopening(String id) {
    Load load = require(id);
    put(load.withProgress(load.reopenings() + 1, load.state(), load.stage()));
  }

  /// For a load that can never finish. One that has saved rows stays open, so that plans report it.
  void closeIfEmpty(String id) {
    Load load = require(id);
    if (load.savedRows() == 0 && !load.manifest().restore() && !isSplit()) {
      put(load.inState(State.COMPLETE));
    }
  }

  void requireNotRetracted(String id) {
    Load load = all.find(id).orElse(null);
    if (load != null && load.isRetracted()) {
      throw new RefusedException(
          "load '%s' of partition %s was retracted; to save its rows again, use a new id"
              .formatted(id, partition));
    }
  }

  /// Refuses the load's batches from now on.
  ///
  /// @param rows those of the batch that has just been taken back, if one has
  void retract(String id, int rows) {
    Load load = require(id);
    State state = load.isRetracted() && rows == 0 ? load.state() : State.RETRACTED;
    put(load.withRows(saved -> saved.less(rows)).inState(state));
  }

  /// Checks a batch that the partition does not have yet.
  void admit(Optional<LoadBatch> batch) {
    if (batch.isEmpty()) {
      requireNoRestore();
      return;
    }
    Load load = require(batch.get().loadId());
    if (!load.isOpen()) {
      throw new RefusedException(load.whyClosed());
    }
    if (!load.manifest().restore()) {
      requireNoRestore();
    }
    int expected = load.manifest().rowsOfBatch(batch.get().index());
    if (batch.get().rows() != expected) {
      throw new RefusedException(
          "batch %s of load '%s' must have %s rows, not %s"
              .formatted(batch.get().index(), load.id(), expected, batch.get().rows()));
    }
  }

  /// Counts a batch that was admitted and is now saved.
  void count(LoadBatch batch) {
    var saved = LoadShare.ofBatch(batch.rows(), batch.sender());
    Load load = require(batch.loadId()).withRows(before -> before.plus(saved));
    put(load.hasAllRows() && !load.manifest().restore() ? load.inState(State.COMPLETE) : load);
  }

  /// A backup's receipts and loads may be restored only once all of its drops are here.
  Load requireDropsRestored(String restoreId) {
    Load load = require(restoreId);
    if (!load.manifest().restore() || !load.hasAllRows()) {
      throw new RefusedException(
          "load '%s' of partition %s is not a restore that has saved all of its drops"
              .formatted(restoreId, partition));
    }
    return load;
  }

  /// Restores a load of a backup, unless its id is known.
  ///
  /// @param savedRows by the backup's receipts. The list of loads is read after them, and may be
  ///   ahead
  /// @param anyRetracted whether the receipts show that one of its batches was taken back
  void restore(Load load, long savedRows, boolean anyRetracted, EntryRules rules) {
    boolean complete =
        savedRows == load.manifest().rows() || (!load.isOpen() && savedRows == load.savedRows());
    boolean retracted = anyRetracted || (load.isRetracted() && savedRows == 0);
    State state = retracted ? State.RETRACTED : complete ? State.COMPLETE : State.OPEN;
    // Retracting a batch that was never saved leaves no receipt, so only the list can tell of it.
    if (rules.areStrict() && load.isRetracted()) {
      state = savedRows == load.savedRows() ? load.state() : State.RETRACTED;
    }
    if (!has(load.id())) {
      put(new Load(partition, load.manifest(), state, savedRows, new LinkedHashMap<>()));
    }
  }

  /// Forgets the loads that a restore has brought.
  void keepOnly(Load restore) {
    all.clear();
    open.clear();
    listed.clear();
    retracted = 0;
    records = 0;
    put(restore);
  }

  boolean isRestoring() {
    return openRestore.isPresent();
  }

  /// Until a restore has brought the old batch ids back, a batch that is sent again would count
  /// twice.
  void requireNoRestore() {
    if (openRestore.isPresent()) {
      throw new RefusedException(
          "it is being restored from a backup; if that was interrupted, run 'depot restore --resume'",
          true);
    }
  }

  boolean has(String id) {
    return find(id).isPresent();
  }

  Optional<Load> find(String id) {
    return all.find(id);
  }

  Optional<Load> findOpen(String id) {
    return Optional.ofNullable(open.get(id)).filter(Load::isOpen);
  }

  Load require(String id) {
    Load load = all.find(id).orElse(null);
    if (load == null) {
      throw new RefusedException("partition %s has no load '%s'".formatted(partition, id));
    }
    return load;
  }

  Load put(Load load) {
    note(load);
    all.fileEnded(false);
    return load;
  }

  private void note(Load load) {
    Load before = all.find(load.id()).orElse(null);
    all.put(load);
    records = records + load.records() - (before == null ? 0 : before.records());
    anyRestore |= load.manifest().restore();
    if (load.isRetracted() && (before == null || !before.isRetracted())) {
      retracted++;
    }
    if (load.isUnfinished()) {
      open.put(load.id(), load);
    } else {
      open.remove(load.id());
    }
    if (load.stage() == Load.Stage.LISTED && !load.isUnfinished()) {
      listed.put(load.id(), load);
    } else {
      listed.remove(load.id());
    }
    if (load.isOpen() && load.manifest().restore()) {
      openRestore = Optional.of(load.id());
    } else {
      openRestore = openRestore.filter(id -> !id.equals(load.id()));
    }
  }
}
