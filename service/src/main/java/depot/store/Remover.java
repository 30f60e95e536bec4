package depot.store;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.DatedSegments;
import depot.index.Segment;
import depot.load.Load;
import depot.plan.ShardId;
import depot.query.PolygonCodec;
import depot.shard.ShardTree;
import depot.spatial.Area;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Applies retractions, erasures and expiries to a partition. Each costs about what saving a batch
/// does: the older runs are rewritten later, outside the log. Not thread-safe; [PartitionStore]
/// guards it.
///
/// A removal has a [BatchReceipt], as a batch has, so it happens once, has a share of the digest,
/// and is remembered by backups.
final class Remover {
  // No UTF-8 text begins with these, and neither does the id of a load's batch or of a restore.
  private static final byte[] RETRACTION_PREFIX = {(byte) 0xFD};
  private static final byte[] ERASURE_PREFIX = {(byte) 0xFC};
  private static final byte[] ORDER_PREFIX = {(byte) 0xF9};

  /// The first half of an exemption's id: "EXEMPTED" in ASCII.
  static final long EXEMPTION_ID_PREFIX = 0x4558454D50544544L;

  /// Backups keep only receipts that have drops. A removal's true count is in its [Removal].
  private static final int NOMINAL_DROPS = 1;

  /// In the receipt of an erasure that was over its limit, in place of a scope. Only shard 0 has a
  /// true scope, and none is of no partition.
  private static final int OVER_LIMIT = new ErasureScope(0, true).encode();

  /// They are read inside the log. With many more, a [PlaceFilter] would often err in any case.
  private static final int MAX_RECORDED_EXPIRED_DROPS = 1_000_000;

  /// @param drops those of it that are left to take
  private record Retracted(BatchReceipt batch, Segment drops) {}

  private final PartitionContents contents;
  private final Space space;
  private final ErasureHistory history;
  private final ShardId shard;

  Remover(PartitionContents contents, Space space, ShardId shard) {
    this.shard = shard;
    this.contents = contents;
    this.space = space;
    this.history = new ErasureHistory(contents);
  }

  static Digest retractionId(Digest batchId) {
    return derive(RETRACTION_PREFIX, batchId);
  }

  /// Any batch of a load, saved or not, ends that load, or in a partition that has split awaits its
  /// fence. So a batch that is found unsaved stays so.
  RemovalResult retract(
      BatchPart part, Optional<LoadBatch> inLoad, Drops drops, boolean dryRun, EntryRules rules)
      throws IOException {
    contents.loads.requireNoRestore();
    Optional<BatchReceipt> saved = contents.find(part.batch().id());
    if (inLoad.isPresent() && !contents.loads.isSplit()) {
      requireRetractable(inLoad.get(), dryRun, rules);
    } else if (inLoad.isPresent() && !dryRun) {
      requireFenced(contents.loads.require(inLoad.get().loadId()), saved);
    }
    if (saved.isPresent() && saved.get().batch().isForgotten()) {
      BatchReceipt earlier =
          contents.find(retractionId(saved.get().id())).orElseThrow(Remover::rowsAreForgotten);
      return repeat(earlier, earlier.batch(), dryRun);
    } else if (saved.isPresent() && !saved.get().batch().matches(part.batch())) {
      return new RemovalResult.Conflict(saved.get().version());
    } else if (saved.isEmpty() && inLoad.isPresent() && contents.has(RestoreGap.BATCH_IDS)) {
      requireNotKept(contents.loads.require(inLoad.get().loadId()), drops);
    }
    RemovalResult result =
        saved.isEmpty()
            ? new RemovalResult.NoSuchBatch()
            : retractSaved(saved.get(), part, drops, dryRun, rules);
    if (!dryRun && (saved.isPresent() || inLoad.isPresent())) {
      record(places -> places.withRetracted(PlaceFilter.EMPTY.with(drops.places())));
    }
    if (inLoad.isPresent() && !dryRun) {
      boolean taken = result instanceof RemovalResult.Removed removed && !removed.repeated();
      contents.loads.retract(inLoad.get().loadId(), taken ? saved.orElseThrow().drops() : 0);
    }
    return result;
  }

  /// @param limit the most drops that it may take, here and, from shard 0, in all the others
  RemovalResult erase(
      Digest id,
      List<Polygon> polygons,
      ErasureScope scope,
      boolean dryRun,
      long limit,
      EntryRules rules)
      throws IOException {
    Optional<RemovalResult> repeated = repeatOfErasure(id, polygons, dryRun);
    if (repeated.isPresent()) {
      return repeated.get();
    } else if (!dryRun && contents.walks.erasure().isPresent()) {
      // The rest of that one's walk could otherwise come after this one's acknowledgment.
      throw new RefusedException(RefusedException.ERASING, true);
    }
    contents.flush();
    Optional<Removal> erasure =
        contents.removals.erasureOf(new Area(space, polygons, List.of()), contents.runs.live());
    // The dry run has checked every shard. A refusal below shard 0 would block all later erasures.
    if (rules.areStrict() && erasure.isPresent() && shard.isRoot()) {
      contents.removals.requireRoomFor(polygons);
    }
    if (dryRun) {
      return new RemovalResult.Removed(contents.version(), dropsOf(erasure), false);
    }
    // Shard 0 has begun it, so another shard must use up its id, or a late copy would try again.
    boolean overLimit = !shard.isRoot() && dropsOf(erasure) > limit;
    if (overLimit) {
      erasure = Optional.empty();
    }
    requireAtMost(limit, erasure);
    if (erasure.isEmpty()) {
      record(places -> places.withErased(polygons, contents.version() + 1));
    }
    contents.lastErasure = contents.version() + 1;
    if (shard.isRoot() && contents.state.isSealed()) {
      contents.walks =
          contents.walks.withErasure(
              new UnfinishedWalks.Erasure(
                  id, polygons, UnfinishedWalks.leftOf(limit, dropsOf(erasure))));
    }
    int code = overLimit ? OVER_LIMIT : scope.encode();
    RemovalResult result = append(erasureKey(id, polygons), code, erasure, Optional.empty(), rules);
    return overLimit ? new RemovalResult.OverLimit() : result;
  }

  private void requireAtMost(long limit, Optional<Removal> removal) {
    if (dropsOf(removal) > limit) {
      throw new RefusedException(
          "drops have arrived since this was counted, and it would now take more than the %,d that it may take of partition %s; nothing was changed there. Count it again with a dry run"
              .formatted(limit, shard.partition()));
    }
  }

  /// Whether an erasure goes on to the children: if the shard was sealed when it first came.
  ///
  /// A receipt that was restored to shard 0 is of one that had ended everywhere. So one that meets
  /// a restored receipt further down was new in shard 0: the backup had only a part of it. It goes
  /// on to the children that were restored too.
  boolean passesOn(Digest id, List<Polygon> polygons) {
    BatchKey key = erasureKey(id, polygons);
    return contents.state.isSealed()
        && contents.find(exemptionId(ErasureScope.hashOf(key))).isEmpty()
        && contents
            .find(key.id())
            .filter(it ->
                it.restored()
                    ? !contents.hasRestoredSplit()
                    : it.version() < contents.versionOfSeal().orElse(0L))
            .isEmpty();
  }

  /// Takes the dated drops before a month, and refuses any such from now on.
  ///
  /// @param limit as for an erasure
  /// @param rules only the strict ones record its places
  RemovalResult expire(int before, boolean dryRun, long limit, EntryRules rules)
      throws IOException {
    contents.loads.requireNoRestore();
    BatchKey key = Expiry.key(before);
    if (before <= contents.expiredBefore) {
      return contents
          .find(key.id())
          .map(earlier -> repeat(earlier, key, dryRun))
          .orElseGet(() ->
              new RemovalResult.Removed(
                  dryRun ? contents.version() : versionThatExpired(before), 0, true));
    }
    contents.flush();
    Optional<Removal> expiry = contents.removals.expiryOf(space, before, contents.runs.live());
    if (dryRun) {
      return new RemovalResult.Removed(contents.version(), dropsOf(expiry), false);
    }
    requireAtMost(limit, expiry);
    beginRecording();
    if (rules.areStrict() && expiry.isPresent()) {
      PlaceFilter expired =
          dropsOf(expiry) > MAX_RECORDED_EXPIRED_DROPS
              ? PlaceFilter.EVERYTHING
              : PlaceFilter.EMPTY.with(
                  contents.removals.placesBefore(space, before, contents.runs.live()));
      record(places -> places.withRetracted(expired));
    }
    contents.expiredBefore = before;
    if (shard.isRoot() && contents.state.isSealed()) {
      contents.walks =
          contents.walks.withExpiry(before, UnfinishedWalks.leftOf(limit, dropsOf(expiry)));
    }
    return append(
        key,
        rules.areStrict() ? Expiry.PLACES_RECORDED : NOMINAL_DROPS,
        expiry,
        Optional.empty(),
        rules);
  }

  /// That of the first expiry that covered a month. Each expiry names a later one than the last.
  private long versionThatExpired(int before) {
    return IntStream.rangeClosed(before, contents.expiredBefore)
        .mapToObj(month -> contents.find(Expiry.key(month).id()))
        .flatMap(Optional::stream)
        .mapToLong(BatchReceipt::version)
        .findFirst()
        .orElse(0);
  }

  /// The version of the latest expiry that took drops and did not record their places; or 0.
  long lastUnrecordedExpiry() {
    return contents.runs.live().stream()
        .flatMap(Expiry::receiptsIn)
        .filter(it -> it.drops() != Expiry.PLACES_RECORDED)
        .map(BatchReceipt::version)
        .filter(it -> contents.removals.at(it).isPresent())
        .reduce(0L, Math::max);
  }

  /// Forgets what could give away a drop that was removed up to a version: the polygons, and the
  /// hashes of the earlier small batches and of the loads that have no others. Once the partition
  /// has split, [LoadStep#FORGET_HASHES] does the latter.
  void forgetUpTo(long seal) {
    contents.removals.forgetErasuresUpTo(seal);
    contents.masks.forgetUpTo(seal);
    if (!contents.loads.isSplit()) {
      contents.loads.all().stream()
          .filter(this::isGuessable)
          .forEach(load -> contents.loads.put(load.withoutHashes()));
    }
  }

  /// A load that is still being sent or retracted needs its hash.
  private boolean isGuessable(Load load) {
    if (load.isUnfinished() || load.manifest().restore() || load.manifest().lacksHashes()) {
      return false;
    }
    return receiptsOf(load).findAny().isEmpty()
        ? load.isRetracted() && load.manifest().rows() <= ReceiptMasks.MAX_GUESSABLE_PLACES
        : receiptsOf(load).allMatch(saved -> saved.batch().isForgotten());
  }

  /// From now on the partition keeps its [UnpurgedPlaces].
  void beginRecording() {
    if (contents.unpurged.isEmpty()) {
      contents.unpurged = Optional.of(UnpurgedPlaces.first(contents.removals));
    }
  }

  /// Has no effect before [#beginRecording].
  void record(UnaryOperator<UnpurgedPlaces> change) {
    contents.unpurged = contents.unpurged.map(change);
  }

  RemovedPlaces removedPlaces() {
    var erased = new LinkedHashMap<Polygon, Long>();
    history.restoredPolygons().forEach(polygon -> erased.put(polygon, 0L));
    erased.putAll(contents.removals.lastErased());
    return new RemovedPlaces(PlaceFilter.EMPTY, erased)
        .union(contents.unpurged.map(UnpurgedPlaces::all).orElse(RemovedPlaces.NONE));
  }

  /// The answer to an erasure whose id was used before, or that is older than the partition.
  Optional<RemovalResult> repeatOfErasure(Digest id, List<Polygon> polygons, boolean dryRun) {
    contents.loads.requireNoRestore();
    BatchKey key = erasureKey(id, polygons);
    if (contents.find(exemptionId(ErasureScope.hashOf(key))).isPresent()) {
      return Optional.of(new RemovalResult.Removed(0, 0, false));
    }
    return contents
        .find(key.id())
        .map(earlier ->
            !dryRun && earlier.drops() == OVER_LIMIT && earlier.batch().matches(key)
                ? new RemovalResult.OverLimit()
                : repeat(earlier, key, dryRun));
  }

  void exemptFrom(List<Long> erasures) throws IOException {
    contents.restoreReceipts(
        erasures.stream()
            .map(Remover::exemptionId)
            .map(id -> new BackupReceipt(new BatchKey(id, id), NOMINAL_DROPS))
            .toList());
  }

  static Digest exemptionId(long erasure) {
    return new Digest(EXEMPTION_ID_PREFIX, erasure);
  }

  /// Retracts every drop of a partition that has had nothing but a restore, and forgets the
  /// receipts that came with them. That is applied at once, so it needs no room on the disk. The
  /// restored receipts have no share in any digest, so the history stays as it was.
  void retractRestore(String restoreId) throws IOException {
    Digest id = retractionId(LoadBatch.batchId(restoreId, -1));
    if (contents.find(id).isPresent()) {
      return;
    }
    beginRecording();
    contents.flush();
    long drops = contents.drops();
    var _ =
        append(
            new BatchKey(id, id),
            NOMINAL_DROPS,
            drops == 0
                ? Optional.empty()
                : Optional.of(new Removal(contents.version() + 1, 0, drops, List.of())),
            Optional.empty(),
            EntryRules.ORDERED);
    contents.keepOnlyVersions();
  }

  Optional<ErasureScope.Found> scopeOfErasure(BatchKey key) {
    contents.loads.requireNoRestore();
    return contents
        .find(key.id())
        .filter(receipt -> receipt.drops() != ErasureHistory.RECORD_DROPS)
        .map(receipt ->
            new ErasureScope.Found(
                ErasureScope.decode(receipt.drops()), receipt.batch().matches(key)));
  }

  static BatchKey erasureKey(Digest id, List<Polygon> polygons) {
    var encoded = new byte[PolygonCodec.size(polygons)];
    PolygonCodec.put(ByteBuffer.wrap(encoded), polygons);
    return new BatchKey(derive(ERASURE_PREFIX, id), Digest.of(List.of(ERASURE_PREFIX, encoded)));
  }

  /// A drop of the batch is still here unless it has expired, or an erasure since then has covered
  /// its place. Whatever is at such a place now came later, and is another batch's.
  private RemovalResult retractSaved(
      BatchReceipt saved, BatchPart part, Drops drops, boolean dryRun, EntryRules rules)
      throws IOException {
    var key =
        new BatchKey(retractionId(saved.id()), derive(RETRACTION_PREFIX, part.batch().content()));
    Optional<BatchReceipt> earlier = contents.find(key.id());
    if (earlier.isPresent()) {
      // The batch itself has been compared.
      return repeat(earlier.get(), earlier.get().batch(), dryRun);
    }
    requireKnownErasures(saved, rules);
    Optional<List<Segment>> parts =
        dryRun || part.count() == 1
            ? Optional.of(List.of(Segment.of(drops)))
            : contents.gather(new BatchPart(key, part.index(), part.count()), drops);
    if (parts.isEmpty()) {
      return new RemovalResult.Incomplete();
    }
    List<Segment> unexpired =
        parts.get().stream()
            .flatMap(one -> DatedSegments.withoutMonthsBefore(one, contents.expiredBefore).stream())
            .toList();
    Segment notErased =
        contents.removals.notErasedAfter(saved.version(), Segment.of(space, unexpired));
    if (saved.restored() && history.wasErasedBeforeBackup()) {
      notErased = history.leftSince(history.timeOf(saved).orElseThrow(), notErased);
    }
    Segment left = contents.loads.anyRestore() ? present(notErased, rules) : notErased;
    long count = left.drops();
    if (dryRun) {
      return new RemovalResult.Removed(contents.version(), count, false);
    }
    // A restored receipt is younger than its drops.
    long since = saved.restored() ? 0 : saved.version() - 1;
    Optional<Removal> removal =
        count == 0
            ? Optional.empty()
            : Optional.of(new Removal(contents.version() + 1, since, count, List.of()));
    return append(key, NOMINAL_DROPS, removal, Optional.of(new Retracted(saved, left)), rules);
  }

  /// Only its sender vouches for a restored receipt, and a merge cannot subtract drops that are not
  /// there. So after a restore, a retraction's drops are looked up.
  private Segment present(Segment drops, EntryRules rules) {
    Segment newest = Segment.of(contents.memtableUpTo(contents.version()).get());
    Segment present = contents.removals.presentIn(drops, contents.runs.live(), newest);
    if (rules.areStrict() && present.drops() < drops.drops()) {
      throw new RefusedException(
          "the partition lacks %s of this batch's drops, or their weights or dates, since the backup or its restore was incomplete. A retraction might take another load's drops; use 'depot erase' instead"
              .formatted(drops.drops() - present.drops()));
    }
    return present;
  }

  /// @param removal empty if it takes nothing; it is a version all the same
  private RemovalResult append(
      BatchKey key,
      int receiptDrops,
      Optional<Removal> removal,
      Optional<Retracted> retracted,
      EntryRules rules)
      throws IOException {
    long version = contents.version() + 1;
    if (Expiry.monthOf(key.id()) == Days.NONE) {
      contents.lastRemoval = version;
    }
    // A retraction's hash is derived from its batch's.
    boolean ofSmallBatch = retracted.filter(it -> it.batch().masked()).isPresent();
    var receipts = new ArrayList<>(List.of(contents.nextReceipt(key, receiptDrops, ofSmallBatch)));
    if (ofSmallBatch || (retracted.isEmpty() && removal.isPresent())) {
      contents.masks.closeAt(version);
    }
    if (rules == EntryRules.ORDERED && contents.salt.isEmpty()) {
      receipts.add(
          BatchReceipt.ofOrder(
              version, derive(ORDER_PREFIX, new Digest(key.content().high(), contents.digest()))));
    }
    if (removal.isEmpty()) {
      contents.appendEmpty(receipts);
    } else {
      if (!removal.get().erased().isEmpty() && contents.find(ErasureHistory.MARK).isEmpty()) {
        receipts.add(
            new BatchReceipt(
                new BatchKey(ErasureHistory.MARK, ErasureHistory.MARK),
                version,
                NOMINAL_DROPS,
                true));
      }
      contents.appendRun(retracted.map(Retracted::drops).stream().toList(), receipts);
      contents.removals.add(removal.get());
    }
    return new RemovalResult.Removed(version, dropsOf(removal), false);
  }

  private RemovalResult repeat(BatchReceipt earlier, BatchKey offered, boolean dryRun) {
    if (!earlier.batch().matches(offered)) {
      return new RemovalResult.Conflict(earlier.version());
    }
    return dryRun
        ? new RemovalResult.Removed(contents.version(), 0, true)
        : new RemovalResult.Removed(
            earlier.version(), dropsOf(contents.removals.at(earlier.version())), true);
  }

  /// Checks all of a load before any of it is taken back. A dry run does so at its first batch.
  private void requireRetractable(LoadBatch batch, boolean dryRun, EntryRules rules) {
    Load load = contents.loads.require(batch.loadId());
    if (load.manifest().restore() || !dryRun || batch.index() == 0) {
      requireRetractable(load, rules);
    }
  }

  void requireRetractable(Load load, EntryRules rules) {
    if (load.manifest().restore()) {
      throw new RefusedException(
          "load '%s' is a restore; retract the loads that the backup held instead"
              .formatted(load.id()));
    } else if (!load.isRetracted()) {
      receiptsOf(load).forEach(saved -> requireKnownErasures(saved, rules));
    }
  }

  /// Shard 0 has counted the rows that a closed retraction has left, so it must resume that first.
  private void requireFenced(Load load, Optional<BatchReceipt> saved) {
    boolean takesRows =
        saved.filter(it -> contents.find(retractionId(it.id())).isEmpty()).isPresent();
    if (!load.isRetracted()
        || load.stage() == Load.Stage.FENCING
        || (takesRows && load.state() == Load.State.RETRACTED_IN_PART)) {
      throw new RefusedException(RefusedException.NOT_FENCED, true);
    }
  }

  Stream<BatchReceipt> receiptsOf(Load load) {
    return IntStream.range(0, load.manifest().batches())
        .mapToObj(index -> LoadBatch.batchId(load.id(), index))
        .filter(id -> ShardTree.isOnPath(shard.number(), id.high()))
        .map(contents::find)
        .flatMap(Optional::stream);
  }

  /// A load that has saved nothing here may be one whose drops came without their batch ids.
  private void requireNotKept(Load load, Drops drops) {
    if (load.savedRows() == 0 && present(Segment.of(drops), EntryRules.ORIGINAL).drops() > 0) {
      throw new RefusedException(
          "partition %s kept the drops of an abandoned restore without their batch ids, and has drops at these rows, which may be this load's or another's. Use 'depot erase' instead"
              .formatted(load.partition()));
    }
  }

  /// Without an [ErasureHistory], nothing says which drops of a backup's batches were erased.
  private void requireKnownErasures(BatchReceipt saved, EntryRules rules) {
    if (saved.restored()
        && history.wasErasedBeforeBackup()
        && (rules == EntryRules.ORIGINAL || history.timeOf(saved).isEmpty())) {
      throw new RefusedException(
          "these rows came from a backup of a partition in which drops had been erased, and it lacks their polygons, so a retraction might take another load's drops. Use 'depot erase' instead");
    } else if (history.precedesForgottenErasure(saved)) {
      throw new RefusedException(
          "drops were erased from this partition after these rows were saved, and a purge has forgotten where, so a retraction might take another load's drops. Nothing was changed; use 'depot erase' instead");
    } else if (saved.batch().isForgotten()) {
      throw rowsAreForgotten();
    }
  }

  private static RefusedException rowsAreForgotten() {
    return new RefusedException(
        "a purge has forgotten the hashes of this partition's earlier small batches, so these rows cannot be checked, and a retraction might take other drops. Nothing was changed; use 'depot erase' instead");
  }

  private static long dropsOf(Optional<Removal> removal) {
    return removal.map(Removal::drops).orElse(0L);
  }

  private static Digest derive(byte[] prefix, Digest digest) {
    var bytes = new byte[Digest.BYTES];
    digest.write(ByteBuffer.wrap(bytes));
    return Digest.of(List.of(prefix, bytes));
  }
}
