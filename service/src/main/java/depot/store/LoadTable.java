package depot.store;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.load.Load;
import depot.load.Load.State;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/// The loads of one partition. It depends on the log alone. Which batches of a load are saved is in
/// their receipts; see [LoadBatch#batchId]. Not thread-safe; [PartitionStore] guards it.
///
/// A change that is not allowed throws [RefusedException].
final class LoadTable {
  /// Bounds what a pin and the status carry.
  private static final int MAX_OPEN_LOADS = 4096;

  private static final int MAX_SENDERS = 32;

  /// Loads are on the heap for ever. See [Load#records].
  static final int MAX_RECORDS = 1 << 17;

  private final int partition;
  private final NavigableMap<String, Load> all = new TreeMap<>();

  /// The [unfinished][Load#isUnfinished] ones, so that pins and the status pass over no other.
  private final NavigableMap<String, Load> open = new TreeMap<>();

  private final NavigableMap<String, Load> withPeriod = new TreeMap<>();

  private Optional<String> openRestore = Optional.empty();
  private boolean anyRestore;
  private long retracted;
  private long records;
  private volatile long recordsOnceComplete;

  LoadTable(int partition, List<Load> loads) {
    this.partition = partition;
    loads.forEach(this::put);
  }

  Collection<Load> all() {
    return all.values();
  }

  /// Whether a restore was ever begun here.
  boolean anyRestore() {
    return anyRestore;
  }

  long retracted() {
    return retracted;
  }

  /// Counts the senders that open loads may yet gain too, since no batch is refused for its sender.
  /// For any thread.
  long recordsOnceComplete() {
    return recordsOnceComplete;
  }

  List<Load> openLoads() {
    return List.copyOf(open.values());
  }

  List<Load> list(LoadQuery query) {
    NavigableMap<String, Load> among = query.state().equals(State.OPEN.toString()) ? open : all;
    if (!query.id().isEmpty()) {
      among = new TreeMap<>(among.subMap(query.id(), true, query.id(), true));
    }
    return among.tailMap(query.afterId(), false).values().stream()
        .filter(query::matches)
        .limit(LoadQuery.MAX_LOADS_PER_PAGE)
        .toList();
  }

  /// Begins a load, or resumes the one with this id.
  ///
  /// @param version the partition's
  Load open(LoadManifest manifest, long version, EntryRules rules) {
    Load known = all.get(manifest.id());
    requireNotRetracted(manifest.id());
    if (known != null
        && known.manifest().lacksHashes()
        && !manifest.lacksHashes()
        && known.manifest().rows() == manifest.rows()) {
      throw new RefusedException.Forgotten(
          "load '%s' of partition %s has saved %s of its %s rows, and a purge has since forgotten their hash, so these cannot be compared with them. If they are the same, do not send them again; other rows need a new id (--load)"
              .formatted(known.id(), partition, known.savedRows(), known.manifest().rows()));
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
      Load.objectionToUnnamed(manifest.id(), all.values()).ifPresent(LoadTable::refuse);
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
            : inState(known, State.OPEN));
  }

  private void requireNoOverlap(LoadManifest manifest) {
    boolean hasReadings = !manifest.fingerprints().readings().isEmpty();
    for (Load other : (hasReadings ? all : withPeriod).values()) {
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
        return put(inState(load, State.RETRACTED_IN_PART));
      }
    }
    return load.isRetracted() ? load : put(inState(load, State.COMPLETE));
  }

  void countReopening(String id) {
    Load load = require(id);
    put(
        new Load(
            partition,
            load.manifest(),
            load.state(),
            load.savedRows(),
            load.rowsBySender(),
            load.reopenings() + 1));
  }

  /// For a load that can never finish. One that has saved rows stays open, so that plans report it.
  void closeIfEmpty(String id) {
    Load load = require(id);
    if (load.savedRows() == 0 && !load.manifest().restore()) {
      put(inState(load, State.COMPLETE));
    }
  }

  void requireNotRetracted(String id) {
    Load load = all.get(id);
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
    // A restored receipt may be of a batch that its load never counted.
    long left = Math.max(0, load.savedRows() - rows);
    State state = load.isRetracted() && rows == 0 ? load.state() : State.RETRACTED;
    put(new Load(partition, load.manifest(), state, left, load.rowsBySender(), load.reopenings()));
  }

  /// Checks a batch that the partition does not have yet.
  void admit(Optional<LoadBatch> batch) {
    if (batch.isEmpty()) {
      requireNoRestore();
      return;
    }
    Load load = require(batch.get().loadId());
    if (!load.isOpen()) {
      throw new RefusedException(
          "load '%s' of partition %s was closed with %s of its %s rows; open it again to resume"
              .formatted(load.id(), partition, load.savedRows(), load.manifest().rows()));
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
    Load load = require(batch.loadId());
    var senders = new LinkedHashMap<>(load.rowsBySender());
    if (!batch.sender().isEmpty()) {
      senders.putLast(batch.sender(), senders.getOrDefault(batch.sender(), 0L) + batch.rows());
    }
    if (senders.size() > MAX_SENDERS) {
      senders.pollFirstEntry();
    }
    long saved = load.savedRows() + batch.rows();
    boolean complete = saved == load.manifest().rows() && !load.manifest().restore();
    put(
        new Load(
            partition,
            load.manifest(),
            complete ? State.COMPLETE : State.OPEN,
            saved,
            senders,
            load.reopenings()));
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
    if (!all.containsKey(load.id())) {
      put(new Load(partition, load.manifest(), state, savedRows, new LinkedHashMap<>()));
    }
  }

  /// Forgets the loads that a restore has brought.
  void keepOnly(Load restore) {
    List.of(all, open, withPeriod).forEach(Map::clear);
    retracted = 0;
    records = 0;
    recordsOnceComplete = 0;
    put(restore);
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
    return all.containsKey(id);
  }

  Optional<Load> findOpen(String id) {
    return Optional.ofNullable(open.get(id)).filter(Load::isOpen);
  }

  Load require(String id) {
    Load load = all.get(id);
    if (load == null) {
      throw new RefusedException("partition %s has no load '%s'".formatted(partition, id));
    }
    return load;
  }

  /// From now on no rows can be compared with it.
  void forgetHash(Load load) {
    put(
        new Load(
            partition,
            load.manifest().withoutHashes(load.id()),
            load.state(),
            load.savedRows(),
            load.rowsBySender(),
            load.reopenings()));
  }

  boolean hasHash(String id) {
    return Optional.ofNullable(all.get(id)).filter(it -> !it.manifest().lacksHashes()).isPresent();
  }

  private Load put(Load load) {
    Load before = all.put(load.id(), load);
    records = records + load.records() - (before == null ? 0 : before.records());
    if (load.manifest().period().isPresent()) {
      withPeriod.put(load.id(), load);
    }
    recordsOnceComplete =
        recordsOnceComplete + mostRecordsOf(load) - (before == null ? 0 : mostRecordsOf(before));
    anyRestore |= load.manifest().restore();
    if (load.isRetracted() && (before == null || !before.isRetracted())) {
      retracted++;
    }
    if (load.isUnfinished()) {
      open.put(load.id(), load);
    } else {
      open.remove(load.id());
    }
    if (load.isOpen() && load.manifest().restore()) {
      openRestore = Optional.of(load.id());
    } else {
      openRestore = openRestore.filter(id -> !id.equals(load.id()));
    }
    return load;
  }

  private static int mostRecordsOf(Load load) {
    return load.isOpen()
        ? load.records()
            - load.rowsBySender().size()
            + Math.min(MAX_SENDERS, load.manifest().batches())
        : load.records();
  }

  private static Load inState(Load load, State state) {
    return new Load(
        load.partition(),
        load.manifest(),
        state,
        load.savedRows(),
        load.rowsBySender(),
        load.reopenings());
  }
}
