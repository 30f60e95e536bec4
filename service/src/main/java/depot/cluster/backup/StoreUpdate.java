package depot.cluster.backup;

import depot.cluster.archive.ArchiveBackup;
import depot.cluster.archive.PlanListing;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.objectstore.ObjectStore;
import depot.plan.Coverage;
import depot.query.CoveredResult;
import depot.runtime.Timing;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/// One job's change of the [StoredBackups]: it has the cluster send what they need.
final class StoreUpdate {
  private final BackupSources cluster;
  private final ObjectStore store;
  private final PolledTasks.Task task;
  private final StoredBackups backups;
  private final Claim claim;

  StoreUpdate(BackupSources cluster, StoredBackups backups, PolledTasks.Task task)
      throws IOException {
    this.cluster = cluster;
    this.store = cluster.store();
    this.task = task;
    this.backups = backups;
    this.claim = backups.claim();
    if (backups.index().backups().isEmpty()) {
      cluster.transfers().requireShared(claim);
    }
  }

  /// Adds a backup. The caller commits it.
  ///
  /// @param kept how many stay, unless it is a purge
  BackupSummary take(BackupJob job, int kept, Instant takenAt) throws IOException {
    try {
      BackupContents contents = storeCut(job.equals(new BackupJob.Take(true)), takenAt);
      task.report("reading the new files back");
      if (job instanceof BackupJob.Purge purge && !purge.acceptsRisk()) {
        backups.requireNoOnlyCopyBeside(contents);
      }
      String space = cluster.topology().map().space().toString();
      return backups.add(contents, takenAt, space, job instanceof BackupJob.Purge ? 1 : kept);
    } catch (IOException | BackupRefusedException failure) {
      claim.abandon(store);
      throw failure;
    }
  }

  /// Every date that can be the schedule's latest at a time, in any time zone.
  private List<LocalDate> nightsAround(Instant time) {
    LocalDate today = LocalDate.ofInstant(time, ZoneOffset.UTC);
    return today.minusDays(2).datesUntil(today.plusDays(2)).toList();
  }

  private BackupContents storeCut(boolean full, Instant takenAt) throws IOException {
    // The plans come first, so that none of them is ahead of the drops.
    ArchiveBackup.Listed archive = cluster.archive().list(nightsAround(takenAt));
    int count = cluster.partitionCount();
    // Nothing is sent unless every partition answers, and is whole.
    var cut = new ConcurrentSkipListMap<Integer, Coverage>();
    InParallel.forEachBelow(count, partition -> cut.put(partition, pinSound(partition)));
    cluster.records().requireNoneBeyond(count);

    task.report("checking the stored files");
    Optional<BackupContents> earlier = full ? Optional.empty() : backups.shareable();
    List<BackupContents.StoredPlan> plans = storePlans(archive.plans(), earlier);
    var images = new ConcurrentSkipListMap<Integer, StoredPartition>();
    Runnable counter = task.counter(count, "partitions");
    InParallel.forEach(
        List.copyOf(cut.entrySet()),
        pinned -> {
          int partition = pinned.getKey();
          images.put(
              partition, upload(pinned.getValue(), earlier.flatMap(it -> it.partition(partition))));
          counter.run();
        });
    List<StoredRoadMap> maps = earlier.map(BackupContents::roadMaps).orElse(List.of());
    return new BackupContents(
        cluster.formatLevel(),
        List.copyOf(images.values()),
        plans,
        archive.ids(),
        StoredRoadMap.storeAll(cluster, claim, maps),
        Optional.of(cluster.topology().map().growth().countsUpTo(archive.ids().newestPlan()))
            .filter(_ -> cluster.formatLevel() >= FormatLevels.RELEASE_0_4));
  }

  /// See [BackupJob.StoreRemovals]. It commits even if nothing changes, since a backup from before
  /// the removals may be under way on another node. A partition that fails holds no other back.
  void storeRemovals(Set<Integer> partitions) throws IOException {
    for (int partition : partitions) {
      if (!cluster.hasPartition(partition)) {
        throw new BackupRefusedException("there is no partition " + partition);
      }
    }
    List<Integer> asked =
        backups.index().backups().isEmpty() ? List.of() : partitionsToStore(partitions);
    task.report("checking the stored files");
    Map<Integer, StoredPartition> earlier = backups.shareable(asked);
    var images = new ConcurrentSkipListMap<Integer, StoredPartition>();
    var failures = new ConcurrentSkipListMap<Integer, Exception>();
    Runnable counter = task.counter(asked.size(), "partitions");
    InParallel.forEach(
        asked,
        partition -> {
          try {
            images.put(
                partition,
                upload(pinSound(partition), Optional.ofNullable(earlier.get(partition))));
          } catch (IOException | BackupRefusedException failure) {
            failures.put(partition, failure);
          }
          counter.run();
        });
    task.report("reading the new files back");
    backups.storeRemovals(images);
    if (partitions.isEmpty()) {
      backups.lackRemovalFrom(asked.size());
    }
    commit(Optional.empty());
    if (!failures.isEmpty()) {
      Exception first = failures.firstEntry().getValue();
      if (first instanceof BackupRefusedException refusal) {
        throw refusal;
      }
      throw new IOException(first.getMessage(), first);
    }
  }

  void commit(Optional<BackupIndex.FinishedJob> job) throws IOException {
    task.report("listing it, and deleting what has expired");
    // A later loss of these versions is then noticed, and none of their numbers is used again.
    cluster.records().recordAll();
    cluster.requireMember();
    backups.commit(cluster.identity(), job);
  }

  /// A backup can gain a partition only together with all the earlier ones that it lacks.
  ///
  /// @param asked none for all
  private List<Integer> partitionsToStore(Set<Integer> asked) throws IOException {
    int inEveryBackup =
        backups.index().backups().stream()
            .mapToInt(it -> it.summary().partitions())
            .min()
            .orElseThrow();
    return IntStream.range(
            0, asked.isEmpty() ? cluster.partitionCount() : Collections.max(asked) + 1)
        .filter(it -> asked.isEmpty() || asked.contains(it) || it >= inEveryBackup)
        .boxed()
        .toList();
  }

  /// One at a time, since each may be many megabytes.
  private List<BackupContents.StoredPlan> storePlans(
      List<PlanListing> listings, Optional<BackupContents> earlier) throws IOException {
    var bodies = new HashMap<String, StoredFile>();
    earlier.stream()
        .flatMap(it -> it.plans().stream())
        .forEach(plan -> bodies.put(plan.entry().body(), plan.body()));
    var plans = new ArrayList<BackupContents.StoredPlan>();
    Runnable counter = task.counter(listings.size(), "plans");
    for (PlanListing plan : listings) {
      var entry =
          new ArchiveBackup.Entry(
              plan.id(), plan.publishedAt(), plan.header().request(), plan.header().body());
      StoredFile body = bodies.get(entry.body());
      if (body == null) {
        Optional<byte[]> bytes = cluster.archive().body(plan);
        body = bytes.isEmpty() ? null : StoredFile.write(store, claim, bytes.get());
      }
      if (body != null) {
        plans.add(new BackupContents.StoredPlan(entry, body));
      }
      counter.run();
    }
    return plans;
  }

  private StoredPartition upload(Coverage pinned, Optional<StoredPartition> earlier)
      throws IOException, InterruptedException {
    return new PartitionUpload(
            cluster, claim, pinned, earlier.map(StoredPartition::shards).orElseGet(TreeMap::new))
        .run();
  }

  /// Refuses a partition that is being restored, or has lost changes.
  private Coverage pinSound(int partition) throws IOException {
    Coverage pinned =
        cluster
            .records()
            .pinPartition(partition, Timing.CLIENT_COMMIT)
            .map(CoveredResult::coverage)
            .orElseThrow(() ->
                new IOException(
                    "partition %s is unavailable; see 'depot status'".formatted(partition)));
    var unchecked = new AtomicBoolean();
    Optional<String> objection = cluster.records().objectionTo(pinned, () -> unchecked.set(true));
    if (objection.isPresent()) {
      throw new BackupRefusedException(objection.get());
    } else if (unchecked.get()) {
      throw new IOException("the catalog does not answer; see 'depot status'");
    }
    return pinned;
  }
}
