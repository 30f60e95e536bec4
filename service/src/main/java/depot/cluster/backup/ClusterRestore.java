package depot.cluster.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.cluster.archive.RecordAdministration;
import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.partition.PartitionReply;
import depot.geometry.Days;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.runtime.Timing;
import depot.store.Digest;
import depot.store.ImageManifest;
import depot.store.LoadQuery;
import depot.store.RestoreId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Brings one backup into a new cluster. Every step is safe to repeat, and to run on two nodes at
/// once.
final class ClusterRestore {
  private final BackupSources cluster;
  private final RecordAdministration records;
  private final PolledTasks.Task task;
  private final BackupIndex index;
  private final BackupIndex.Entry entry;
  private final BackupContents contents;
  private final List<String> warnings = new ArrayList<>();
  private volatile boolean begunByRelease02;

  ClusterRestore(BackupSources cluster, BackupIndex index, long id, PolledTasks.Task task)
      throws IOException {
    this.cluster = cluster;
    this.records = new RecordAdministration(cluster.records(), cluster.partitions());
    this.task = task;
    this.index = index;
    this.entry =
        index.backups().stream()
            .filter(it -> it.summary().id() == id)
            .findFirst()
            .orElseThrow(() ->
                new BackupRefusedException(
                    "the store has no backup %s; see 'depot backups list'".formatted(id)));
    this.contents = entry.read(cluster.store());
  }

  /// @param jobKey under which a take-over is remembered
  TaskState run(boolean takeOver, String jobKey) throws IOException, InterruptedException {
    int count = cluster.partitionCount();
    requireUsable(count);
    begunByRelease02 = wasBegunByRelease02();
    // A finished restore must not bring back what has been deleted since.
    if (!requireNewOrBegun(count) || cluster.records().isRestoring()) {
      restore(count);
    } else {
      requireEveryPartitionBegun();
      requireNotAbandoned(
          records.markRestoring(IntStream.range(0, contents.partitions().size()).boxed().toList()));
    }
    if (takeOver && !index.isWritableBy(cluster.identity())) {
      StoredBackups backups = cluster.claimStore(index.owner());
      task.requireCaller();
      backups.moveLast(entry, cluster.archive().newestId());
      backups.commit(
          cluster.identity(), Optional.of(new BackupIndex.FinishedJob(jobKey, entry.summary())));
    }
    return new TaskState(
        TaskState.Phase.DONE,
        String.join("; ", warnings),
        Optional.of(entry.summary()),
        Optional.empty());
  }

  private void restore(int count) throws IOException, InterruptedException {
    int restored = contents.partitions().size();
    // From here until the backup's plans are back, no new plan is published.
    requireNotAbandoned(records.markRestoring(IntStream.range(0, count).boxed().toList()));
    // All are opened first: from then on a partition holds other batches back until it is restored.
    InParallel.forEachBelow(
        restored,
        partition -> {
          var _ =
              PartitionTransfers.requireDone(
                  cluster
                      .partitions()
                      .leaders()
                      .openLoad(partition, loadOf(partition), Timing.CLIENT_COMMIT));
        });
    InParallel.forEachBelow(restored, this::openShards);
    // Before the partitions, so that the schedule finds its map.
    for (StoredRoadMap map : contents.roadMaps()) {
      task.report("the road map " + map.hash());
      warnings.addAll(map.restore(cluster));
    }
    restorePlans();
    Runnable counter = task.counter(restored, "partitions");
    StagingTurns turns = stagingTurns();
    var expiredBefore = new AtomicInteger(Integer.MAX_VALUE);
    InParallel.forEachBelow(
        restored,
        partition -> {
          restoreShards(partition, turns);
          PartitionReply expiry =
              PartitionTransfers.requireDone(
                  cluster.partitions().leaders().latestExpiry(partition, Timing.CLIENT_COMMIT));
          expiredBefore.accumulateAndGet((int) expiry.drops(), Math::min);
          // Partition 0 ends last, so the restore counts as unfinished until every step is done.
          if (partition > 0) {
            requireNotAbandoned(records.finishRestore(partition));
          }
          counter.run();
        });
    expireOtherPartitions(expiredBefore.get());
    InParallel.forEach(
        IntStream.range(restored, count).boxed().toList(),
        partition -> requireNotAbandoned(records.finishRestore(partition)));
    requireNotAbandoned(records.finishRestore(0));
  }

  private void openShards(int partition) throws IOException, InterruptedException {
    var _ =
        PartitionTransfers.requireDone(
            cluster
                .partitions()
                .restores()
                .openShards(
                    partition,
                    loadOf(partition).id(),
                    contents.partitions().get(partition).tree(),
                    cluster.catalog()::split));
  }

  private StagingTurns stagingTurns() {
    ClusterMap map = cluster.topology().map();
    var images = new ArrayList<StagingTurns.Image>();
    for (int partition = 0; partition < contents.partitions().size(); partition++) {
      for (Map.Entry<Integer, StoredPartition> image :
          contents.partitions().get(partition).shards().entrySet()) {
        var shard = new ShardId(partition, image.getKey());
        images.add(
            new StagingTurns.Image(
                shard,
                image.getValue().files().mapToLong(StoredFile::bytes).sum(),
                map.replicasOf(shard).stream().map(Member::id).toList()));
      }
    }
    return new StagingTurns(images);
  }

  private void restoreShards(int partition, StagingTurns turns)
      throws IOException, InterruptedException {
    String id = loadOf(partition).id();
    InParallel.forEach(
        List.copyOf(contents.partitions().get(partition).shards().entrySet()),
        image -> {
          var shard = new ShardId(partition, image.getKey());
          var download = new PartitionTransfers.Download(shard, id, image.getValue());
          turns.inTurn(shard, () -> cluster.transfers().download(download));
        });
    var _ = PartitionTransfers.requireDone(cluster.partitions().restores().install(partition, id));
  }

  /// A partition that is planned after this takes the expiry from the others when it opens.
  private void expireOtherPartitions(int before) throws IOException {
    if (before == Days.NONE) {
      return;
    }
    var _ = cluster.partitionCount();
    InParallel.forEach(
        IntStream.range(contents.partitions().size(), cluster.topology().map().plannedPartitions())
            .boxed()
            .toList(),
        partition -> {
          var _ =
              PartitionTransfers.requireDone(
                  cluster
                      .partitions()
                      .leaders()
                      .expire(partition, Days.yearMonth(before), false, Timing.CLIENT_COMMIT));
        });
  }

  private void restorePlans() throws IOException, InterruptedException {
    var counts = new MapChange.RestorePartitionCounts(contents.countsOfPlans());
    if (!contents.plans().isEmpty()
        && !cluster.catalog().confirmAndRefresh(counts, Timing.CLIENT_COMMIT)) {
      throw new IOException("the catalog does not answer; see 'depot status'");
    }
    long reached = cluster.archive().newestId();
    Runnable counter = task.counter(contents.plans().size(), "plans");
    for (BackupContents.StoredPlan plan : contents.plans()) {
      if (plan.entry().id() > reached) {
        cluster.archive().restore(plan.entry(), plan.body().read(cluster.store()));
      }
      counter.run();
    }
    Optional<Long> stranger =
        cluster
            .archive()
            .planInPlaceOf(
                contents.plans().stream().map(BackupContents.StoredPlan::entry).toList(),
                contents.ids());
    if (stranger.isPresent()) {
      throw new BackupRefusedException(
          "plan %s was published here as the restore began, and has the id of a plan of the backup; restore into a new cluster"
              .formatted(stranger.get()));
    }
    cluster.archive().restore(contents.ids(), index.restoredPlanId().orElse(0L));
  }

  /// Its id names this backup and this very image. It names this cluster too, since later backups
  /// hold the load, and bring it to other clusters.
  private LoadManifest loadOf(int partition) {
    return loadOf(partition, begunByRelease02 ? "" : cluster.identity() + " ");
  }

  private LoadManifest loadOf(int partition, String prefix) {
    String image =
        contents.partitions().get(partition).shards().values().stream()
            .map(it ->
                it.manifest().key()
                    + it.emptyRemovals().map(later -> later.manifest().key()).orElse(""))
            .collect(Collectors.joining(" ", prefix + entry.summary().id() + " ", ""));
    String sha256 = HexFormat.of().formatHex(Digest.sha256().digest(image.getBytes(UTF_8)));
    return new LoadManifest(RestoreId.of(sha256, sha256), 0, 1, sha256, true);
  }

  private void requireUsable(int count) throws IOException {
    BackupSummary backup = entry.summary();
    ClusterMap map = cluster.topology().map();
    int level = Math.max(contents.formatLevel(), FormatLevels.RELEASE_0_4);
    if (!backup.space().equals(map.space().toString()) || count < backup.partitions()) {
      throw new BackupRefusedException(
          "the backup has %s partitions in %s, but the cluster has %s in %s; nothing was restored"
              .formatted(backup.partitions(), backup.space(), count, map.space()));
    } else if (level > map.formatLevel()) {
      throw new BackupRefusedException(FormatLevels.notReached(level, map.formatLevel()));
    }
    Map<String, Long> sizes = cluster.store().list(Claim.DATA);
    Optional<StoredFile> missing = contents.files().filter(file -> !file.isIn(sizes)).findFirst();
    if (missing.isPresent()) {
      throw missing.get().damaged(cluster.store());
    }
    SortedSet<Integer> spoilt = cluster.audit().spoiltIn(entry);
    if (!spoilt.isEmpty()) {
      throw new BackupRefusedException(
          "backup %s is damaged: the files of partition %s do not add up, so nothing was restored. Use another backup, or take one with 'depot backups take'"
              .formatted(backup.id(), spoilt.first()));
    }
  }

  /// The partitions check this too, but only this stops the whole restore before it begins. Returns
  /// whether it has begun.
  private boolean requireNewOrBegun(int count) throws IOException {
    // Read first: whatever this restore has made by then, on any node, has its load by the next
    // read.
    boolean hasPlans = cluster.archive().newestId() > 0;
    var begun = new AtomicBoolean();
    var used = new ConcurrentSkipListSet<Integer>();
    InParallel.forEachBelow(
        count,
        partition -> {
          Coverage pinned =
              cluster
                  .partitions()
                  .pin(ShardId.root(partition), Timing.CLIENT_COMMIT)
                  .orElseThrow(() ->
                      new IOException(
                          "partition %s is unavailable; wait until the cluster is healthy"
                              .formatted(partition)));
          boolean isUsed = pinned.versionOf(partition) > 0 || hasLoad(partition, "");
          if (isUsed
              && partition < contents.partitions().size()
              && hasLoad(partition, loadOf(partition).id())) {
            begun.set(true);
          } else if (isUsed) {
            used.add(partition);
          }
        });
    // Partitions beyond the backup's take batches during its restore.
    if (!used.isEmpty() && (!begun.get() || used.first() < contents.partitions().size())) {
      throw new BackupRefusedException(
          "partition %s has drops or loads that no restore of backup %s put there, so nothing was restored; restore into a new cluster"
              .formatted(used.first(), entry.summary().id()));
    } else if (hasPlans && !begun.get()) {
      throw new BackupRefusedException(
          "this cluster has had plans or another restore, so nothing was restored; restore into a new cluster");
    }
    return begun.get();
  }

  /// A removal may have given the backup more partitions since it was restored.
  private void requireEveryPartitionBegun() throws IOException {
    InParallel.forEachBelow(
        contents.partitions().size(),
        partition -> {
          if (!hasLoad(partition, loadOf(partition).id())) {
            throw new BackupRefusedException(
                "this cluster's restore of backup %s has ended without partition %s, so nothing was restored; restore into a new cluster"
                    .formatted(entry.summary().id(), partition));
          }
        });
  }

  /// The ids of that release did not name the cluster, so such a load may have come with a later
  /// backup. It would then be closed, and not the only restore beyond those in this one.
  private boolean wasBegunByRelease02() throws IOException, InterruptedException {
    if (!hasLoad(0, loadOf(0, "").id())) {
      return false;
    }
    List<Load> loads =
        PartitionTransfers.requireDone(
                cluster
                    .partitions()
                    .leaders()
                    .listLoads(0, new LoadQuery("", "", "", "restore-"), Timing.CLIENT_COMMIT))
            .loads();
    if (loads.stream().anyMatch(load -> load.isOpen() && load.id().equals(loadOf(0, "").id()))) {
      return true;
    }
    var image =
        new ImageManifest(contents.partitions().getFirst().manifest().read(cluster.store()));
    return loads.stream().filter(load -> load.manifest().restore()).count() == image.restores() + 1;
  }

  /// @param id empty for any
  private boolean hasLoad(int partition, String id) throws IOException, InterruptedException {
    return !PartitionTransfers.requireDone(
            cluster
                .partitions()
                .leaders()
                .listLoads(partition, new LoadQuery("", id, "", ""), Timing.CLIENT_COMMIT))
        .loads()
        .isEmpty();
  }

  private static void requireNotAbandoned(boolean goesOn) {
    if (!goesOn) {
      throw new BackupRefusedException(RecordAdministration.ABANDONED);
    }
  }
}
