package depot.cluster.backup;

import depot.cluster.archive.ArchiveBackup;
import depot.cluster.archive.PlanListing;
import depot.cluster.objectstore.ObjectStore;
import depot.cluster.partition.Marks;
import depot.cluster.rpc.JsonCodec;
import depot.plan.Coverage;
import depot.runtime.Timing;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// One change of the store's backups, under one [Claim].
final class StoreUpdate {
  private static final Logger log = LoggerFactory.getLogger(StoreUpdate.class);

  private record Backup(BackupIndex.Entry entry, BackupContents contents) {}

  private final BackupSources cluster;
  private final ObjectStore store;
  private final PolledTasks.Task task;
  private final Claim claim;
  private final BackupIndex index;
  private final Map<String, Long> sizes;

  /// Those whose contents can be read, the oldest first.
  private final List<Backup> backups = new ArrayList<>();

  /// @param owner the cluster whose store it must be
  StoreUpdate(BackupSources cluster, String owner, PolledTasks.Task task) throws IOException {
    this.cluster = cluster;
    this.store = cluster.store();
    this.task = task;
    // A stranger's claim would stop the owner's backup.
    var _ = Claim.readIndex(store).requireWritableBy(owner);
    claim = Claim.take(store);
    index = Claim.readIndex(store).requireWritableBy(owner);
    if (index.backups().isEmpty() || !owner.equals(cluster.identity())) {
      cluster.transfers().requireShared(claim);
    }
    sizes = store.list(Claim.DATA);
    for (BackupIndex.Entry entry : index.backups()) {
      try {
        backups.add(new Backup(entry, entry.read(store)));
      } catch (BackupRefusedException damaged) {
        log.warn("Backup {} cannot be restored: {}", entry.summary().id(), damaged.getMessage());
      }
    }
  }

  /// Adds a backup. Only then do the oldest go, and those that have lost a file.
  BackupSummary take(boolean full, int kept, Instant takenAt) throws IOException {
    BackupContents contents;
    try {
      contents = storeCut(newest().filter(_ -> !full));
    } catch (IOException failure) {
      claim.abandon(store);
      throw failure;
    }
    BackupSummary summary =
        contents.summary(
            index.backups().stream().mapToLong(it -> it.summary().id()).max().orElse(0) + 1,
            takenAt,
            cluster.topology().map().space().toString(),
            contents
                .files()
                .filter(file -> claim.wrote(file.key()))
                .mapToLong(StoredFile::bytes)
                .sum());
    backups.removeIf(old -> !isWhole(old));
    backups.add(write(summary, contents));
    backups.subList(0, Math.max(0, backups.size() - kept)).clear();
    commitWith(
        IntStream.range(0, summary.partitions())
            .boxed()
            .collect(Collectors.toMap(it -> it, contents.partitions()::get)));
    return summary;
  }

  private boolean isWhole(Backup backup) {
    return backup.contents().files().allMatch(file -> file.isIn(sizes));
  }

  private BackupContents storeCut(Optional<BackupContents> earlier) throws IOException {
    // The plans come first, so that none of them is ahead of the drops.
    ArchiveBackup.Listed archive = cluster.archive().list();
    int count = cluster.partitionCount();
    // Nothing is sent unless every partition answers, and is whole.
    var cut = new ConcurrentLinkedQueue<Marks.Mark>();
    InParallel.forEachBelow(count, partition -> cut.add(requireSound(pin(partition))));

    List<BackupContents.StoredPlan> plans = storePlans(archive.plans(), earlier);
    var images = new ConcurrentSkipListMap<Integer, StoredPartition>();
    Runnable counter = task.counter(count, "partitions");
    InParallel.forEach(
        List.copyOf(cut),
        mark -> {
          images.put(mark.partition(), storeImage(mark, earlier));
          counter.run();
        });

    List<StoredRoadMap> maps =
        earlier.stream()
            .flatMap(it -> it.roadMaps().stream())
            .filter(map -> map.file().isIn(sizes))
            .toList();
    return new BackupContents(
        formatLevel(),
        List.copyOf(images.values()),
        plans,
        archive.ids(),
        StoredRoadMap.storeAll(cluster, claim, maps));
  }

  /// See [BackupJob.StoreRemovals]. It commits even if nothing changes, since a backup from before
  /// the removals may be under way on another node.
  void storeRemovals(Set<Integer> partitions) throws IOException {
    requireAllReadable();
    for (int partition : partitions) {
      if (!cluster.hasPartition(partition)) {
        throw new BackupRefusedException("there is no partition " + partition);
      }
    }
    List<Integer> asked = backups.isEmpty() ? List.of() : partitionsToStore(partitions);
    var images = new ConcurrentSkipListMap<Integer, StoredPartition>();
    Runnable counter = task.counter(asked.size(), "partitions");
    InParallel.forEach(
        asked,
        partition -> {
          images.put(partition, storeImage(requireSound(pin(partition)), newest()));
          counter.run();
        });
    commitWith(images);
  }

  /// A backup can gain a partition only together with all the earlier ones that it lacks.
  ///
  /// @param asked none for all
  private List<Integer> partitionsToStore(Set<Integer> asked) throws IOException {
    int inEveryBackup =
        backups.stream().mapToInt(it -> it.contents().partitions().size()).min().orElseThrow();
    return IntStream.range(
            0, asked.isEmpty() ? cluster.partitionCount() : Collections.max(asked) + 1)
        .filter(it -> asked.isEmpty() || asked.contains(it) || it >= inEveryBackup)
        .boxed()
        .toList();
  }

  /// Makes this cluster the owner, unless the backup that it has restored has changed since. That
  /// one becomes the newest. Later ones get its time, since a removal may replace any of their
  /// partitions with this cluster's, which has only the batches up to then.
  void takeOver(BackupIndex.Entry restored) throws IOException {
    if (!index.backups().contains(restored)) {
      throw new BackupRefusedException(
          "backup %s has changed during the restore, so its cluster still runs. Stop that one, and restore into a new cluster"
              .formatted(restored.summary().id()));
    }
    // An older backup may have been restored because a newer one is damaged.
    backups.removeIf(other -> !other.entry().equals(restored) && !isWhole(other));
    int at = backups.stream().map(Backup::entry).toList().indexOf(restored);
    if (at < 0) {
      throw restored.contents().damaged(store);
    }
    List<Backup> fromThen = backups.subList(at, backups.size());
    fromThen.replaceAll(
        it -> new Backup(it.entry().withTime(restored.summary().takenAt()), it.contents()));
    Collections.rotate(fromThen, -1);
    commitWith(Map.of());
  }

  private void requireAllReadable() {
    if (backups.size() < index.backups().size()) {
      throw new BackupRefusedException(
          "a backup in %s is damaged; replace it with 'depot backups take'".formatted(store));
    }
  }

  private Optional<BackupContents> newest() {
    return backups.reversed().stream().findFirst().map(Backup::contents);
  }

  /// One at a time, since each may be many megabytes.
  private List<BackupContents.StoredPlan> storePlans(
      List<PlanListing> listings, Optional<BackupContents> earlier) throws IOException {
    var bodies = new HashMap<String, StoredFile>();
    earlier.stream()
        .flatMap(it -> it.plans().stream())
        .filter(plan -> plan.body().isIn(sizes))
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

  private Coverage pin(int partition) throws IOException {
    return cluster
        .partitions()
        .pin(partition, Timing.CLIENT_COMMIT)
        .orElseThrow(() -> unavailable(partition));
  }

  private static IOException unavailable(int partition) {
    return new IOException("partition %s is unavailable; see 'depot status'".formatted(partition));
  }

  private static Marks.Mark markOf(Coverage pinned) {
    return Marks.Mark.of(pinned.entries().getFirst());
  }

  /// Refuses a partition that is being restored, or has lost changes.
  private Marks.Mark requireSound(Coverage pinned) throws IOException {
    var unchecked = new AtomicBoolean();
    Optional<String> objection = cluster.records().objectionTo(pinned, () -> unchecked.set(true));
    if (objection.isPresent()) {
      throw new BackupRefusedException(objection.get());
    } else if (unchecked.get()) {
      throw new IOException("the catalog does not answer; see 'depot status'");
    }
    return markOf(pinned);
  }

  private StoredPartition storeImage(Marks.Mark mark, Optional<BackupContents> earlier)
      throws IOException, InterruptedException {
    Optional<StoredPartition> shared =
        earlier
            .flatMap(it -> it.partitions().stream().skip(mark.partition()).findFirst())
            .map(it -> it.intactIn(sizes));
    return cluster.transfers().upload(new PartitionTransfers.Upload(claim, mark, shared));
  }

  private Backup write(BackupSummary summary, BackupContents contents) throws IOException {
    return new Backup(
        new BackupIndex.Entry(
            summary, StoredFile.write(store, claim, JsonCodec.encodeChecked(contents))),
        contents);
  }

  private int formatLevel() {
    return cluster.topology().map().formatLevel();
  }

  /// Commits the backups, each with the removals of these images. The newest gets every image, and
  /// so the ids of removals that took nothing: sent again, those would take later drops.
  private void commitWith(Map<Integer, StoredPartition> images) throws IOException {
    if (!images.isEmpty()) {
      // A later loss of these versions is then noticed, and none of their numbers is used again.
      cluster.records().recordAll();
    }
    var entries = new ArrayList<BackupIndex.Entry>();
    var files = new ArrayList<StoredFile>();
    for (Backup old : backups) {
      BackupContents contents =
          old.equals(backups.getLast())
              ? old.contents().with(images, formatLevel())
              : old.contents().withRemovalsOf(images, formatLevel());
      BackupSummary was = old.entry().summary();
      Backup backup =
          contents.equals(old.contents())
              ? old
              : write(
                  contents.summary(was.id(), was.takenAt(), was.space(), was.sentBytes()),
                  contents);
      entries.add(backup.entry());
      files.add(backup.entry().contents());
      contents.files().forEach(files::add);
    }
    task.report("listing it, and deleting what has expired");
    claim.commit(store, new BackupIndex(cluster.identity(), entries), files);
  }
}
