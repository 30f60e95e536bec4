package depot.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.ShardId;
import depot.query.PartitionSnapshot;
import depot.shard.ShardState;
import depot.spatial.Area;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/// One partition on disk: a multiset of drops, whose version counts its batches and removals.
///
/// Batches gather in a [Memtable], which is flushed to a [SortedRun], and runs are
/// [merged][RunMerge] in the background. A [pinned][PinnedVersions] version keeps the files that it
/// needs and never holds a merge back. Only a checkpoint survives the process; a log must supply
/// whatever came after it.
///
/// A [Removal] is recorded at once, and applied by a merge. Until then readers see a [RemovalView],
/// or after a large retraction wait in [#applyRemovals].
///
/// Safe for any number of threads. Whatever reads a file may throw [DamagedSegmentException].
public final class PartitionStore implements AutoCloseable {
  /// @param runs the live ones, which every read and every new batch must consult
  /// @param openLoads shard 0 has those of all the shards, as it last counted them
  public record Statistics(
      long version,
      long drops,
      int runs,
      long liveBytes,
      long retainedBytes,
      List<OpenLoad> openLoads) {}

  public interface Change<R> {
    R make() throws IOException, InterruptedException;
  }

  /// What [#beginPurge] returns if only the log can hold removed drops. No removal has this
  /// version.
  public static final long REMOVED_IN_LOG_ONLY = 1;

  /// A few seconds of work.
  private static final long MAX_ERASURE_EDGE_TESTS = 200_000_000;

  private final ShardId shard;
  private final int partition;
  private final Space space;
  private final Path directory;
  private final InstantSource clock;
  private final PartitionContents contents;
  private final Compactor compaction;
  private final VersionDigests digests;
  private final Remover remover;
  private final ShardLoads shares;
  private final SnapshotReader snapshots;
  private final StagedImage staged;
  private final Set<PartitionImage> openImages = ConcurrentHashMap.newKeySet();

  private long purgedRemoval;
  private volatile boolean closed;

  /// Opens a partition's first shard.
  public PartitionStore(
      int partition,
      Space space,
      Path checkpoint,
      Path scratch,
      StoreSettings settings,
      InstantSource clock)
      throws IOException {
    this(ShardId.root(partition), space, checkpoint, scratch, settings, clock);
  }

  /// Opens the state in a checkpoint, which is left as it is. An empty one is version 0.
  ///
  /// @param scratch where to make a working directory, on the checkpoints' file system
  public PartitionStore(
      ShardId shard,
      Space space,
      Path checkpoint,
      Path scratch,
      StoreSettings settings,
      InstantSource clock)
      throws IOException {
    StoreManifest manifest = StoreManifest.read(shard, checkpoint);
    this.shard = shard;
    this.partition = shard.partition();
    this.space = space;
    this.clock = clock;
    this.directory =
        Files.createTempDirectory(Files.createDirectories(scratch), shard.code() + "-");
    try {
      this.staged = new StagedImage(directory.resolve("staged"), checkpoint);
      this.contents =
          new PartitionContents(space, directory, settings, manifest, checkpoint, clock.millis());
    } catch (IOException | RuntimeException | InternalError failure) {
      DurableFiles.deleteTree(directory);
      throw failure;
    }
    var views = new RemovalViews(settings.heap());
    this.compaction = new Compactor(this, contents, views, directory, settings, clock);
    this.digests = new VersionDigests(this, contents);
    this.remover = new Remover(contents, space, shard);
    this.shares = new ShardLoads(contents, remover, shard.isRoot());
    this.snapshots = new SnapshotReader(shard, contents, digests, views, clock);
  }

  /// Makes one change, whose receipt gets a [salt][BatchKey].
  public synchronized <R> R withSalt(Salt salt, Change<R> change)
      throws IOException, InterruptedException {
    contents.salt = Optional.of(salt);
    contents.keepsLastRemoval = true;
    try {
      return change.make();
    } finally {
      contents.salt = Optional.empty();
    }
  }

  /// Saves a batch once all its parts have come, unless its id was used before.
  public SaveResult save(BatchPart part, Points drops) throws IOException {
    return save(part, Optional.empty(), Drops.of(drops));
  }

  /// @throws RefusedException if the load does not take the batch, a restore is under way, or the
  ///   partition would weigh too much
  public SaveResult save(BatchPart part, Optional<LoadBatch> inLoad, Drops drops)
      throws IOException {
    return save(part, inLoad, drops, Days.NONE);
  }

  /// The same in any shard. The caller has checked that the batch [belongs here][WriteRules].
  ///
  /// @param expiredAbove the month of the latest expiry in its ancestors
  public synchronized SaveResult save(
      BatchPart part, Optional<LoadBatch> inLoad, Drops drops, int expiredAbove)
      throws IOException {
    requireOpen();
    notifyAll();
    return contents.save(part, inLoad, drops, expiredAbove);
  }

  public ShardId shard() {
    return shard;
  }

  /// Does not wait for a batch that is being saved.
  public boolean isSealed() {
    return contents.state.isSealed();
  }

  public synchronized ShardState shardState() {
    return contents.state.withExpiredBefore(contents.expiredBefore);
  }

  /// The same as a batch sees it. Until a restore has ended, the lack of a receipt proves nothing,
  /// so no seal shows and no batch passes.
  public synchronized ShardState shardStateForBatches() {
    return contents.loads.isRestoring() ? ShardState.OPENED : shardState();
  }

  public synchronized boolean hasReceipt(Digest id) throws IOException {
    requireOpen();
    return contents.find(id).isPresent();
  }

  /// Takes no new batch id from now on, and deletes the parts of unfinished batches. This makes a
  /// version, unless it is sealed already.
  ///
  /// @param split the id of the catalog's split that has opened its children
  /// @throws RefusedException if a restore is under way
  public synchronized void seal(long split) throws IOException {
    requireOpen();
    contents.loads.requireNoRestore();
    if (!contents.state.isSealed()) {
      notifyAll();
      contents.seal(split);
    }
  }

  public synchronized Optional<Long> versionOfSeal() {
    return closed ? Optional.empty() : contents.versionOfSeal();
  }

  /// This makes no version. A root has no ancestors, and records none.
  public synchronized void recordLineage(long lineage) {
    if (!shard.isRoot()) {
      contents.state = contents.state.withLineage(lineage);
    }
  }

  /// Takes a batch back, once all its parts have come again, and ends its load if it has one. A dry
  /// run counts what this part alone would take.
  ///
  /// @throws RefusedException if there is no such load, or the batch cannot be retracted
  public synchronized RemovalResult retract(
      BatchPart part, Optional<LoadBatch> inLoad, Drops drops, boolean dryRun, EntryRules rules)
      throws IOException {
    requireOpen();
    return noted(remover.retract(part, inLoad, drops, dryRun, rules));
  }

  RemovalResult retract(BatchPart part, Optional<LoadBatch> inLoad, Points drops, boolean dryRun)
      throws IOException {
    return retract(part, inLoad, Drops.of(drops), dryRun, EntryRules.STRICT);
  }

  /// Removes the drops that are now in some polygons, unless the id was used before.
  ///
  /// @throws RefusedException if a restore is under way, or there is no room for the polygons
  public synchronized RemovalResult erase(
      Digest id, List<Polygon> polygons, ErasureScope scope, boolean dryRun, EntryRules rules)
      throws IOException {
    requireOpen();
    return noted(remover.erase(id, polygons, scope, dryRun, rules));
  }

  public RemovalResult erase(Digest id, List<Polygon> polygons, boolean dryRun, EntryRules rules)
      throws IOException {
    return erase(id, polygons, ErasureScope.UNKNOWN, dryRun, rules);
  }

  /// Notes, in an empty version, the [hashes][ErasureScope#hashOf] of erasures from before this
  /// partition was opened. They take nothing if they are sent again.
  public synchronized void exemptFrom(List<Long> erasures) throws IOException {
    requireOpen();
    notifyAll();
    remover.exemptFrom(erasures);
  }

  /// Empty unless this partition has made an erasure with the id of this [key][ErasureScope#keyOf].
  ///
  /// @throws RefusedException if a restore is under way
  public synchronized Optional<ErasureScope.Found> scopeOfErasure(BatchKey key) throws IOException {
    requireOpen();
    return remover.scopeOfErasure(key);
  }

  RemovalResult erase(Digest id, List<Polygon> polygons, boolean dryRun) throws IOException {
    return erase(id, polygons, dryRun, EntryRules.STRICT);
  }

  /// Removes the dated drops before a [month][Days#monthOf], and refuses any such from now on.
  ///
  /// @throws RefusedException if a restore is under way
  public synchronized RemovalResult expire(int before, boolean dryRun, EntryRules rules)
      throws IOException {
    requireOpen();
    return noted(remover.expire(before, dryRun, rules));
  }

  public RemovalResult expire(int before, boolean dryRun) throws IOException {
    return expire(before, dryRun, EntryRules.STRICT);
  }

  /// Whether an erasure, or its repeat, goes on to the children.
  public synchronized boolean passesOn(Digest id, List<Polygon> polygons) {
    return remover.passesOn(id, polygons);
  }

  /// Does not wait for a batch that is being saved.
  public UnfinishedWalks unfinishedWalks() {
    return contents.walks;
  }

  /// Notes that an erasure, and the expiries up to a month, have reached every leaf. This makes no
  /// version.
  public synchronized void finishWalks(Optional<Digest> erasure, int expiredBefore) {
    contents.walks = contents.walks.without(erasure, expiredBefore);
  }

  /// The drops that the erasure with an id has taken; 0 if there is none.
  public synchronized long erasedBy(Digest id) {
    return contents.removedUnder(Remover.erasureKey(id, List.of()).id());
  }

  /// The same for the expiry before a month.
  public synchronized long expiredBy(int before) {
    return contents.removedUnder(Expiry.key(before).id());
  }

  /// The month of the latest expiry, or [Days#NONE].
  public synchronized int expiredBefore() {
    return contents.expiredBefore;
  }

  /// Counts what an erasure would take from the current version, without holding batches up.
  ///
  /// @throws RefusedException as [#erase] does, and if counting is too much work for a log entry
  public RemovalResult countErasure(Digest id, List<Polygon> polygons, EntryRules rules)
      throws IOException {
    List<SortedRun> live;
    RemovalTable pending;
    Supplier<Drops> newest;
    long version;
    synchronized (this) {
      requireOpen();
      Optional<RemovalResult> repeated = remover.repeatOfErasure(id, polygons, true);
      if (repeated.isPresent()) {
        return repeated.get();
      }
      version = contents.version();
      live = contents.runs.live();
      pending = new RemovalTable(contents.removals.pendingAmong(live));
      newest = contents.memtableUpTo(version);
      live.forEach(SortedRun::retain);
    }
    try {
      Drops unflushed = newest.get();
      Area area = Area.metered(unflushed.space(), polygons, edgeTestLimit());
      long drops =
          Segment.of(unflushed).clippedTo(area).drops()
              + pending.erasureOf(area, live).map(Removal::drops).orElse(0L);
      if (rules.areStrict() && drops > 0) {
        synchronized (this) {
          contents.removals.requireRoomFor(polygons);
        }
      }
      return new RemovalResult.Removed(version, drops, false);
    } finally {
      live.forEach(SortedRun::release);
    }
  }

  private IntConsumer edgeTestLimit() {
    var done = new long[1];
    return tests -> {
      done[0] += tests;
      if (done[0] > MAX_ERASURE_EDGE_TESTS) {
        throw new RefusedException(
            "an erasure may test drops against edges %s times in a partition, and these polygons need more in partition %s; nothing was erased there. Simplify them, or erase a few at a time"
                .formatted(MAX_ERASURE_EDGE_TESTS, partition));
      }
    };
  }

  private RemovalResult noted(RemovalResult result) {
    compaction.noteRemoval();
    notifyAll();
    return result;
  }

  /// Makes a version readable whose pending retractions are too large for a view, by rewriting the
  /// runs that they take drops from, or by waiting for the merge that does. Batches and the readers
  /// of other versions go on meanwhile.
  ///
  /// @param freeBytes how much more disk it may take
  /// @throws IOException also if that is too little
  public void applyRemovals(long version, LongSupplier freeBytes)
      throws IOException, InterruptedException {
    applyRemovals(version, freeBytes, () -> {});
  }

  /// @param yieldPoint is run again and again while the merge that it waits for makes progress, and
  ///   may block or throw
  public void applyRemovals(long version, LongSupplier freeBytes, Runnable yieldPoint)
      throws IOException, InterruptedException {
    compaction.applyRemovals(version, freeBytes, yieldPoint);
  }

  /// Deletes the parts of unfinished batches and retractions, whose senders must start again.
  /// Returns the version of the latest removal, [#REMOVED_IN_LOG_ONLY], or 0 if there is nothing to
  /// purge.
  public synchronized long beginPurge(EntryRules rules) throws IOException {
    requireOpen();
    long removal = contents.removals.latestUpTo(contents.version());
    // A log can have a removed drop that its partition never saved, or has lost. Earlier entries
    // allowed for that only after a retraction or a restore.
    boolean inLog =
        contents.unpurged.isPresent()
            || contents.loads.retracted() > 0
            || contents.loads.anyRestore();
    if (removal > 0 || (inLog && rules.areStrict())) {
      contents.forgetPendingParts();
    }
    return removal == 0 && inLog ? REMOVED_IN_LOG_ONLY : removal;
  }

  /// From now on, it keeps for the next purge what [#removedPlaces] would otherwise lack.
  public synchronized void recordRemovedPlaces() {
    remover.beginRecording();
  }

  /// Sets the places recorded so far apart, and returns the version under which to forget them.
  public synchronized long sealRemovedPlaces() {
    remover.beginRecording();
    remover.record(places -> places.sealedAt(contents.version()));
    return contents.version();
  }

  /// The erased polygons and the retracted rows that no purge has forgotten. Empty if the version
  /// has not been reached.
  public synchronized Optional<RemovedPlaces> removedPlaces(long version) {
    return closed || version > contents.version()
        ? Optional.empty()
        : Optional.of(remover.removedPlaces());
  }

  /// The version of the latest expiry that took drops and did not record their places, as below
  /// format level 6; or 0. Until a purge of format level 7 has followed it, any plan may have been
  /// given one of those places, and it counts as later than every version. Empty if the version
  /// given has not been reached.
  public synchronized Optional<Long> lastUnrecordedExpiry(long version) {
    if (closed || version > contents.version()) {
      return Optional.empty();
    }
    long expiry = remover.lastUnrecordedExpiry();
    return Optional.of(expiry == 0 || contents.hasPurgedExpiry(expiry) ? expiry : Long.MAX_VALUE);
  }

  /// Ends a purge of format level 7: [forgets][#forgetRemovedPlaces] what it sealed, and the hashes
  /// and polygons that could give a removed drop away. It notes in an empty version that it has
  /// followed any [unrecorded expiry][#lastUnrecordedExpiry].
  public synchronized void endPurge(long seal) throws IOException {
    requireOpen();
    notifyAll();
    contents.keepsLastRemoval = true;
    forgetRemovedPlaces(seal);
    remover.forgetUpTo(seal);
    contents.loads.rewrite();
    long expiry = remover.lastUnrecordedExpiry();
    if (expiry > 0 && expiry <= seal) {
      contents.notePurgedExpiry(expiry);
    }
  }

  /// Forgets the places that were sealed up to a version. The polygons that took drops stay.
  public synchronized void forgetRemovedPlaces(long seal) {
    remover.record(places -> places.forgetting(seal));
  }

  public synchronized boolean hasForgottenRemovedPlaces(long seal) {
    return contents.unpurged.filter(places -> places.forgottenUpTo() >= seal).isPresent();
  }

  /// Gives up every version before a removal, and says whether its drops are now in no working
  /// file. Once they are not, no later checkpoint has them.
  public synchronized boolean purge(long removal) throws IOException {
    if (!closed
        && Math.max(contents.version(), REMOVED_IN_LOG_ONLY) >= removal
        && contents.purge(removal)
        && openImages.isEmpty()
        && !compaction.isMerging()) {
      purgedRemoval = Math.max(purgedRemoval, removal);
    }
    return purgedRemoval >= removal;
  }

  /// The latest removal for which [#purge] has succeeded since the store was opened.
  public synchronized long purgedRemoval() {
    return purgedRemoval;
  }

  /// Whether a version that has been passed can never be read again.
  public synchronized boolean hasMergedAway(long version) {
    return version < contents.version() && contents.coverOf(version).isEmpty();
  }

  /// Begins a load, or resumes the one with its id. This makes no new version.
  ///
  /// @throws RefusedException if the id belongs to other rows, or there are too many loads
  public synchronized Load openLoad(LoadManifest manifest, EntryRules rules) {
    if (manifest.onlyIfFirst()
        && !contents.loads.has(manifest.id())
        && (contents.has(RestoreGap.LOADS) || contents.has(RestoreGap.BATCH_IDS))) {
      throw new RefusedException(
          "partition %s kept the drops of an abandoned restore, but not their loads. If these rows are not among them, give a new id with --load"
              .formatted(partition));
    }
    requireCountedLoads(manifest.restore());
    return contents.loads.open(manifest, contents.version(), rules);
  }

  /// A sealed root has its backup's loads before they have been counted again.
  private void requireCountedLoads(boolean forRestore) {
    if (isSealed() && !forRestore) {
      contents.loads.requireNoRestore();
    }
  }

  Load openLoad(LoadManifest manifest) {
    return openLoad(manifest, EntryRules.STRICT);
  }

  /// Ends a load, or its retraction, as it stands. This makes no new version.
  ///
  /// @throws RefusedException if there is no such load, or it is an unfinished restore
  public synchronized Load closeLoad(String id, EntryRules rules) {
    requireCountedLoads(false);
    return contents.loads.close(id, rules);
  }

  /// Returns the loads of its answer, without their hashes. This makes no new version.
  ///
  /// @param purged see [ShardLoads#apply]
  public synchronized List<Load> applyToLoads(LoadStep step, List<Load> loads, long purged) {
    if (!shard.isRoot()) {
      // Its shares are still to come, and no count may pass over them.
      contents.loads.requireNoRestore();
    }
    return shares.apply(step, loads, purged);
  }

  /// Before a batch of a load, or its retraction: takes over what shard 0 has of that load.
  public synchronized void followLoad(Load granted) {
    shares.followGrant(granted);
  }

  /// Its shares of some loads at a version, however old. Empty if that has not been reached.
  public synchronized Optional<List<LoadCount>> countLoads(List<String> ids, long version) {
    return closed || version > contents.version()
        ? Optional.empty()
        : Optional.of(shares.count(ids, version));
  }

  /// The unfinished loads, and those that pins still list.
  public synchronized List<Load> unsettledLoads() {
    return contents.loads.unsettled();
  }

  /// Adds one to a load's [Load#reopenings].
  public synchronized void countReopening(String id) {
    contents.loads.countReopening(id);
  }

  /// How many loads and senders of loads it may keep on the heap without opening another. Does not
  /// wait for a batch.
  public long loadRecords() {
    return contents.loads.recordsOnceComplete();
  }

  /// One page, in order of id.
  public synchronized List<Load> loads(LoadQuery query) {
    return contents.loads.list(query);
  }

  public synchronized List<Load> openLoads() {
    return contents.loads.openLoads();
  }

  /// One page of the receipts of the batches up to a version, in order of id. Empty if the version
  /// has not been reached.
  public synchronized Optional<List<BackupReceipt>> receipts(long version, Optional<Digest> after) {
    return closed || version > contents.version()
        ? Optional.empty()
        : Optional.of(contents.receipts(version, after));
  }

  /// The same for the records of its [ErasureHistory].
  public synchronized Optional<List<BackupReceipt>> erasures(long version, Optional<Digest> after) {
    return closed || version > contents.version()
        ? Optional.empty()
        : Optional.of(new ErasureHistory(contents).page(version, after));
  }

  /// Restores receipts and then loads from a backup, for an [ImageBuilder] or a log from before
  /// format level 7. Those with known ids are skipped, and so are all once the restore has ended.
  ///
  /// @throws RefusedException unless the load `restoreId` has saved all of the backup's drops
  public synchronized void restore(
      String restoreId, List<BackupReceipt> receipts, List<Load> loads, EntryRules rules)
      throws IOException {
    requireOpen();
    notifyAll();
    if (contents.loads.requireDropsRestored(restoreId).isOpen() || rules == EntryRules.ORIGINAL) {
      contents.restoreReceipts(receipts);
      loads.forEach(load -> contents.restoreLoad(load, rules));
    }
  }

  void restore(String restoreId, List<BackupReceipt> receipts, List<Load> loads)
      throws IOException {
    restore(restoreId, receipts, loads, EntryRules.STRICT);
  }

  /// For an [ImageBuilder]; see [PartitionContents#restoreShareOf].
  synchronized void restoreShareOf(Load listed) {
    contents.restoreShareOf(listed);
  }

  /// Ends a restore. This makes no new version.
  ///
  /// @param version the one that was found complete
  /// @throws RefusedException if it is no restore, or the partition has changed since
  public synchronized Load finishRestore(String restoreId, long version) {
    Load load = contents.loads.require(restoreId);
    if (!load.manifest().restore()) {
      throw new RefusedException("load '%s' is not a restore".formatted(restoreId));
    } else if (load.isOpen() && version != contents.version()) {
      throw new RefusedException("it changed while its restore was being checked", true);
    }
    return contents.loads.close(restoreId, EntryRules.ORIGINAL);
  }

  /// Ends an unfinished restore and retracts its drops. Only logs of format level 6 have it.
  ///
  /// @throws RefusedException if it is no restore, or has brought batch ids, which would then stand
  ///   for absent drops
  public synchronized Load discardRestore(String restoreId) throws IOException {
    requireOpen();
    Load load = contents.loads.require(restoreId);
    if (load.manifest().restore() && load.isOpen() && contents.drops() > 0) {
      if (contents.runs.live().stream()
          .flatMap(run -> run.receipts().stream())
          .anyMatch(BatchReceipt::restored)) {
        throw new RefusedException("partition %s has batch ids of its backup".formatted(partition));
      }
      remover.retractRestore(restoreId);
      compaction.noteRemoval();
      notifyAll();
    }
    return finishRestore(restoreId, contents.version());
  }

  /// Takes back all that an open restore has brought: staged files, and from before format level 7
  /// also drops, receipts and loads. It stays open. One that has ended, or whose image is
  /// installed, is left as it is.
  ///
  /// @param savedDrops how many drops the caller has a copy of
  /// @throws RefusedException if there is no such restore, or it has more drops
  public synchronized void clearRestore(String restoreId, long savedDrops) throws IOException {
    requireOpen();
    Load load = contents.loads.require(restoreId);
    if (!load.manifest().restore() || !load.isOpen() || isSealed()) {
      return;
    } else if (contents.drops() > savedDrops) {
      throw new RefusedException(
          "partition %s has %s restored drops, of which only %s were saved; see 'depot admin --help'"
              .formatted(partition, contents.drops(), savedDrops));
    }
    staged.clear();
    if (contents.version() > 0) {
      remover.retractRestore(restoreId);
      contents.loads.keepOnly(load);
      compaction.noteRemoval();
      notifyAll();
    }
  }

  /// The current version, for a backup. No purge ends until it is closed.
  public synchronized PartitionImage image() throws IOException {
    requireOpen();
    contents.flush();
    return new PartitionImage(
        contents.manifest(), contents.runs.live(), contents.lastRemoval, digests, openImages);
  }

  /// See [PartitionContents#lastRemoval].
  public synchronized long lastRemoval() {
    return contents.lastRemoval;
  }

  /// Its weight in thousandths, but 0 below 1% of the limit, which spares a pass over pending
  /// erasures.
  public synchronized long leastWeight() {
    return contents.leastWeight();
  }

  public synchronized long retractedLoads() {
    return contents.loads.retracted();
  }

  public synchronized long lastErasure() {
    return contents.lastErasure;
  }

  /// Keeps a chunk of the image that a restore brings, if it is the next of its file. Returns how
  /// much of that file is here; all of it, once the restore has ended.
  ///
  /// @throws RefusedException if there is no such restore
  public synchronized long stage(String restoreId, ImageChunk chunk) throws IOException {
    requireOpen();
    return awaitsImage(restoreId) ? staged.append(chunk) : chunk.fileBytes();
  }

  /// A checkpoint of the staged image, in which the restore is complete, or else is still open for
  /// the children of a sealed root. It lasts until this store is closed. Empty if it awaits none.
  ///
  /// @throws RefusedException if there is no such restore, or some of the image is missing
  public synchronized Optional<Path> assembleImage(String restoreId) throws IOException {
    requireOpen();
    return awaitsImage(restoreId)
        ? Optional.of(staged.assemble(shard, contents.loads.require(restoreId).manifest()))
        : Optional.empty();
  }

  /// Reads the whole staged image, once, without holding anything up. See [ImageCheck].
  ///
  /// @return its state, or the shard's own if it awaits none
  /// @throws RefusedException as [#assembleImage] does, and if the image is not sound
  public ShardState checkImage(String restoreId) throws IOException {
    try {
      Optional<Path> image;
      StagedImage.Check check;
      Load restore;
      synchronized (this) {
        requireOpen();
        check = staged.check();
        if (!awaitsImage(restoreId)) {
          return shardState();
        } else if (check.passed().isPresent()) {
          return check.passed().get();
        }
        image = assembleImage(restoreId);
        restore = contents.loads.require(restoreId);
      }
      ShardState state =
          ImageCheck.requireSound(image.orElseThrow(), shard, space, restore, directory);
      DurableFiles.deleteTree(image.get());
      check.pass(state);
      return state;
    } catch (RefusedException | UncheckedIOException other) {
      throw other;
    } catch (RuntimeException | InternalError fault) {
      // Whatever these files cause is no damage of this replica.
      throw new RefusedException(
          "what partition %s was sent is not a sound image, so none of it was installed: %s. Run the restore again"
              .formatted(shard, fault.getMessage()));
    }
  }

  private boolean awaitsImage(String restoreId) {
    Load load = contents.loads.require(restoreId);
    if (!load.manifest().restore()) {
      throw new RefusedException("load '%s' is not a restore".formatted(restoreId));
    } else if (isSealed()) {
      return false;
    } else if (load.isOpen() && contents.version() > 0) {
      throw new RefusedException(
          "the restore of partition %s is being abandoned, or an earlier release left it half done, and it cannot go on; restore into a new cluster, or see 'depot admin abandon-restore'"
              .formatted(partition));
    }
    return load.isOpen();
  }

  /// Ends a restore as it stands, unless it has ended. This makes no new version.
  ///
  /// @param sealed whether the caller has found a sealed image installed
  /// @throws RefusedException if it is no restore, or that is not so
  public synchronized Load endRestore(String restoreId, boolean sealed) {
    if (contents.loads.require(restoreId).isOpen() && sealed != isSealed()) {
      throw new RefusedException("its restore has gone on meanwhile", true);
    }
    return finishRestore(restoreId, contents.version());
  }

  public synchronized boolean isRestoring() {
    return contents.loads.isRestoring();
  }

  public synchronized long version() {
    return contents.version();
  }

  /// The current version, which stays readable from now on, within the limits of [StoreSettings].
  public synchronized Coverage.Entry pin() {
    contents.pins.use(contents.version(), contents.runs.lastVersion(), clock.millis());
    long digest = digests.remember(contents.version(), contents.digest());
    return new Coverage.Entry(shard, contents.version(), contents.drops(), digest);
  }

  /// Pins a version that can still be read, or renews its pin.
  public synchronized void pin(long version) {
    if (!closed) {
      var _ = snapshots.pin(version);
    }
  }

  /// The current version and the loads that are open at it. It pins nothing.
  public synchronized Coverage current() {
    return Coverage.of(
            new Coverage.Entry(shard, contents.version(), contents.drops(), contents.digest()))
        .withOpenLoads(openLoads().stream().map(Load::asOpenLoad).toList());
  }

  /// Raises the version to the one given, if it is lower, and changes no drop.
  public synchronized void skipTo(long version) throws IOException {
    requireOpen();
    notifyAll();
    contents.skipTo(version);
  }

  /// Notes, in an empty version, that a lost history has used an earlier version's number too.
  public synchronized void disown(long version) throws IOException {
    requireOpen();
    notifyAll();
    contents.disown(version);
  }

  /// Empty if the store is closed.
  public synchronized Optional<Boolean> isDisowned(long version) {
    return closed ? Optional.empty() : Optional.of(contents.isDisowned(version));
  }

  /// The digest of a version, however old. Empty if it has not been reached, or the store is
  /// closed.
  public Optional<Long> digestAt(long version) {
    if (version > version()) {
      return Optional.empty();
    }
    long digest = digests.digestAt(version);
    synchronized (this) {
      return closed ? Optional.empty() : Optional.of(digest);
    }
  }

  public synchronized VersionDigest latest() {
    return new VersionDigest(contents.version(), contents.digest());
  }

  /// The latest version in a checkpoint that is not above a limit. It only reads.
  public static VersionDigest latestIn(ShardId shard, Path checkpoint, long limit)
      throws IOException {
    return VersionDigests.latestIn(shard, checkpoint, limit);
  }

  /// Waits until the store has reached a version or is closed, but no longer than `timeout`.
  public synchronized void awaitVersion(long version, Duration timeout)
      throws InterruptedException {
    long endNanos = System.nanoTime() + timeout.toNanos();
    while (!closed && contents.version() < version && endNanos - System.nanoTime() > 0) {
      NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
    }
  }

  /// Exactly the drops of a version, whose pin this renews. Empty if the version has not been
  /// reached, has been merged away unpinned, or needs [#applyRemovals].
  public Optional<SnapshotHandle> read(long version) {
    return read(version, () -> {});
  }

  /// @param yieldPoint is run while removed drops are being hidden, and may block or throw
  public Optional<SnapshotHandle> read(long version, Runnable yieldPoint) {
    Optional<SnapshotReader.Retained> retained;
    synchronized (this) {
      retained = closed ? Optional.empty() : snapshots.retain(version);
    }
    return retained.map(runs -> snapshots.open(runs, yieldPoint));
  }

  /// The live runs, whatever version they reach. It pins nothing, so it can be no part of a plan.
  public synchronized SnapshotHandle peek() {
    List<SortedRun> runs = closed ? List.of() : contents.runs.live();
    runs.forEach(SortedRun::retain);
    List<Segment> segments = runs.stream().map(SortedRun::segment).toList();
    return new SnapshotHandle(
        PartitionSnapshot.of(shard, contents.runs.lastVersion(), segments), runs);
  }

  /// Puts the whole state into an empty directory, as hard links and a manifest. The caller syncs.
  public synchronized void checkpoint(Path checkpoint) throws IOException {
    requireOpen();
    contents.checkpoint(checkpoint);
    if (contents.loads.openLoads().stream().noneMatch(load -> load.manifest().restore())) {
      staged.clear();
    }
    staged.checkpoint(checkpoint);
    compaction.checkpointed();
  }

  /// Whether the last checkpoint keeps many bytes on disk that have since been deleted, and no
  /// batches are arriving that would soon cause another checkpoint.
  public synchronized boolean wantsCheckpoint() {
    return compaction.wantsCheckpoint();
  }

  /// Whether it keeps so many, on a disk so short, that it should be replaced at once.
  public synchronized boolean checkpointHoldsNeededRoom(LongSupplier freeBytes) {
    return compaction.checkpointHoldsNeededRoom(freeBytes);
  }

  /// Does one merge if one is due, without holding up batches or readers, and deletes what no
  /// version needs any more. Says whether it merged.
  ///
  /// @param freeBytes how much more disk it may take meanwhile
  /// @param throttle is run every few milliseconds of a merge, and may block
  public boolean compact(LongSupplier freeBytes, Runnable throttle) throws IOException {
    return compaction.compact(freeBytes, throttle);
  }

  /// Checks one file of a checkpoint against the checksum that it was written with.
  public static void verify(Path file) throws IOException {
    if (StagedImage.isPiece(file)) {
      StagedImage.copyPiece(file, OutputStream.nullOutputStream());
      return;
    } else if (DurableFiles.name(file).endsWith(StoreManifest.FILE_NAME)) {
      var _ = StoreManifest.decode(Files.readAllBytes(file));
      return;
    }
    SortedRun run = SortedRun.open(file);
    try {
      run.check(_ -> {});
    } finally {
      run.release();
    }
  }

  /// Reads every file against its checksum, calling `throttle` with the size of each piece.
  public void scrub(IntConsumer throttle) {
    scrub(Set.of(), throttle);
  }

  /// @param skipped the names of the files whose content is checked elsewhere
  public void scrub(Set<String> skipped, IntConsumer throttle) {
    for (SortedRun run : files()) {
      if (!skipped.contains(run.fileName()) && run.retain()) {
        try {
          run.check(throttle);
        } finally {
          run.release();
        }
      }
    }
  }

  /// The size by which a shard splits: its drops and receipts, without old versions.
  public synchronized long bytes() {
    return contents.bytes();
  }

  /// The free disk that it may need to apply a removal.
  public synchronized long bytesToRewrite() {
    return isSealed()
        ? contents.runs.live().stream().mapToLong(SortedRun::sizeBytes).max().orElse(0)
        : contents.runs.liveBytes();
  }

  /// Does not wait for a batch that is being saved.
  public int liveRuns() {
    return contents.runs.live().size();
  }

  public synchronized Statistics statistics() {
    RunSet runs = contents.runs;
    return new Statistics(
        contents.version(),
        contents.drops(),
        runs.live().size(),
        runs.liveBytes(),
        runs.retainedBytes(),
        openLoads().stream()
            .filter(load -> shard.isRoot() || load.manifest().restore())
            .map(Load::asOpenLoad)
            .toList());
  }

  /// Deletes the working directory. Open snapshots and checkpoints stay good.
  @Override
  public synchronized void close() throws IOException {
    if (!closed) {
      closed = true;
      notifyAll();
      contents.files().forEach(SortedRun::release);
      compaction.close();
    }
  }

  private synchronized List<SortedRun> files() {
    List<SortedRun> files = closed ? List.of() : contents.files();
    files.forEach(SortedRun::requireFile);
    return files;
  }

  private void requireOpen() throws IOException {
    if (closed) {
      throw new IOException("the store of partition %s is closed".formatted(partition));
    }
  }
}
