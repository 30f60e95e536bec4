package depot.cluster.backup;

import depot.cluster.backup.RemovalPropagation.OnEmptyRemovals;
import depot.cluster.backup.RemovalPropagation.Outcome;
import depot.cluster.objectstore.ObjectStore;
import depot.cluster.rpc.JsonCodec;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The store's backups under one [Claim], and the rules by which they change. No change counts
/// before [#commit].
///
/// A backup goes only when a newer one has been read back whole. A damaged one stays until then,
/// and so does a partition with batches that the cluster lacks: either may be their only copy.
final class StoredBackups {
  /// @param contents empty if they cannot be read
  private record Backup(BackupIndex.Entry entry, Optional<BackupContents> contents) {
    BackupDefects defects() {
      return entry.summary().defects().orElse(BackupDefects.NONE);
    }

    Backup with(BackupDefects defects) {
      return new Backup(
          new BackupIndex.Entry(entry.summary().with(defects), entry.contents()), contents);
    }

    Stream<StoredFile> knownFiles() {
      return contents.stream()
          .flatMap(it -> Stream.concat(Stream.of(entry.contents()), it.files()));
    }
  }

  private final ObjectStore store;
  private final Claim claim;
  private final FileCheck files;
  private final BackupIndex index;
  private final IntSupplier formatLevel;

  /// The oldest first.
  private final List<Backup> backups = new ArrayList<>();

  private Optional<Long> restoredPlanId = Optional.empty();

  /// @param owner the cluster whose store it must be
  /// @param formatLevel the cluster's, which may rise at any time
  StoredBackups(ObjectStore store, String owner, IntSupplier formatLevel) throws IOException {
    this.store = store;
    this.formatLevel = formatLevel;
    // A stranger's claim would stop the owner's backup.
    var _ = Claim.readIndex(store).requireWritableBy(owner);
    claim = Claim.take(store);
    files = new FileCheck(store, claim);
    index = Claim.readIndex(store).requireWritableBy(owner);
    for (BackupIndex.Entry entry : index.backups()) {
      backups.add(new Backup(entry, files.tryRead(entry::read)));
    }
  }

  Claim claim() {
    return claim;
  }

  /// As it was when the claim was taken.
  BackupIndex index() {
    return index;
  }

  /// The newest backup, less the files that are damaged, which it reads them all to find.
  Optional<BackupContents> shareable() throws IOException {
    if (newest().isEmpty()) {
      return Optional.empty();
    }
    BackupContents all = newest().get();
    var _ = files.findDamaged(all.files());
    return Optional.of(
        new BackupContents(
            all.formatLevel(),
            all.partitions().stream().map(it -> it.withRunsWhile(files::hasPassed)).toList(),
            all.plans().stream().filter(it -> files.hasPassed(it.body())).toList(),
            all.ids(),
            all.roadMaps().stream().filter(it -> files.hasPassed(it.file())).toList(),
            all.partitionCounts()));
  }

  /// The same for some of its partitions.
  Map<Integer, StoredPartition> shareable(List<Integer> partitions) throws IOException {
    var stored = new TreeMap<Integer, StoredPartition>();
    for (int partition : partitions) {
      newest().flatMap(it -> it.partition(partition)).ifPresent(it -> stored.put(partition, it));
    }
    var _ = files.findDamaged(filesOf(stored));
    stored.replaceAll((_, image) -> image.withRunsWhile(files::hasPassed));
    return stored;
  }

  private Optional<BackupContents> newest() {
    return backups.reversed().stream().flatMap(it -> it.contents().stream()).findFirst();
  }

  /// Adds a backup once all of it has been read back. The oldest then go, and the others get its
  /// removals.
  BackupSummary add(BackupContents contents, Instant takenAt, String space, int kept)
      throws IOException {
    long sentBytes =
        contents.files().filter(file -> claim.wrote(file.key())).mapToLong(StoredFile::bytes).sum();
    BackupSummary summary = contents.summary(index.lastId() + 1, takenAt, space, sentBytes);
    requireSound(contents.files());
    backups.add(write(summary, contents));
    backups.subList(0, Math.max(0, backups.size() - kept)).clear();
    storeRemovals(
        IntStream.range(0, summary.partitions())
            .boxed()
            .collect(Collectors.toMap(it -> it, contents.partitions()::get)));
    return summary;
  }

  /// Gives every backup the removals of these images of the cluster's partitions.
  void storeRemovals(Map<Integer, StoredPartition> images) throws IOException {
    requireSound(filesOf(images));
    var outcomes = new ConcurrentSkipListMap<Integer, List<Outcome>>();
    InParallel.readEach(
        List.copyOf(images.entrySet()),
        image -> outcomes.put(image.getKey(), outcomesOf(image.getKey(), image.getValue())));
    for (int at = 0; at < backups.size(); at++) {
      var byPartition = new TreeMap<Integer, Outcome>();
      for (Map.Entry<Integer, List<Outcome>> partition : outcomes.entrySet()) {
        byPartition.put(partition.getKey(), partition.getValue().get(at));
      }
      backups.set(at, changed(backups.get(at), byPartition, images));
    }
  }

  /// One for each backup.
  private List<Outcome> outcomesOf(int partition, StoredPartition image) throws IOException {
    var removals = new RemovalPropagation(store, files, image);

    var outcomes = new ArrayList<Outcome>();
    for (Backup backup : backups) {
      Optional<StoredPartition> stored = backup.contents().flatMap(it -> it.partition(partition));
      boolean noted = backup.defects().lacksRemovalsIn().contains(partition);
      if (backup.contents().isEmpty()) {
        outcomes.add(removals.anyRemoval() ? new Outcome.LacksRemoval() : new Outcome.Stays());
      } else if (stored.isEmpty()) {
        outcomes.add(
            noted || removals.anyRemoval() ? new Outcome.Becomes(image) : new Outcome.Stays());
      } else if (backup.equals(backups.getLast())) {

        outcomes.add(removals.outcomeFor(stored.get(), noted, OnEmptyRemovals.REPLACE));
      } else {
        outcomes.add(removals.outcomeFor(stored.get(), noted, OnEmptyRemovals.APPEND));
      }
    }
    return outcomes;
  }

  private Backup changed(
      Backup old, SortedMap<Integer, Outcome> outcomes, Map<Integer, StoredPartition> images)
      throws IOException {
    var lacking = new TreeSet<>(old.defects().lacksRemovalsIn());
    var replacements = new TreeMap<Integer, StoredPartition>();
    BackupSummary was = old.entry().summary();
    outcomes.forEach((partition, outcome) -> {
      // A backup gains a partition only together with all the earlier ones.
      List<Integer> needed =
          IntStream.rangeClosed(Math.min(partition, was.partitions()), partition).boxed().toList();
      if (outcome instanceof Outcome.Becomes(StoredPartition image)
          && images.keySet().containsAll(needed)) {
        needed.forEach(it -> replacements.put(it, Objects.requireNonNull(images.get(it))));
        replacements.put(partition, image);
        lacking.remove(partition);
      } else if (!(outcome instanceof Outcome.Stays)) {
        lacking.add(partition);
      }
    });
    Optional<BackupContents> contents =
        old.contents().map(it -> it.with(replacements, formatLevel.getAsInt()));
    Backup next =
        contents.equals(old.contents())
            ? old
            : write(
                contents
                    .orElseThrow()
                    .summary(was.id(), was.takenAt(), was.space(), was.sentBytes()),
                contents.orElseThrow());
    return next.with(new BackupDefects(old.defects().damaged(), List.copyOf(lacking)));
  }

  /// Notes that a removal from every partition has not reached those that only backups have.
  void lackRemovalFrom(int firstPartition) {
    backups.replaceAll(backup -> {
      var lacking = new TreeSet<>(backup.defects().lacksRemovalsIn());
      IntStream.range(firstPartition, backup.entry().summary().partitions())
          .filter(partition ->
              backup
                  .contents()
                  .flatMap(it -> it.partition(partition))
                  .filter(it -> it.drops() == 0)
                  .isEmpty())
          .forEach(lacking::add);
      return backup.with(new BackupDefects(backup.defects().damaged(), List.copyOf(lacking)));
    });
  }

  /// @throws BackupRefusedException if a backup may have drops that one of these partitions has
  ///   removed
  void requireRemovalsIn(Predicate<Integer> partitions) {
    List<String> reasons =
        backups.stream()
            .flatMap(backup ->
                backup.defects().lacksRemovalsIn().stream()
                    .filter(partitions)
                    .limit(1)
                    .map(partition ->
                        backup.contents().isEmpty()
                            ? "backup %s is damaged".formatted(backup.entry().summary().id())
                            : "backup %s has batches in partition %s that this cluster lacks"
                                .formatted(backup.entry().summary().id(), partition)))
            .toList();
    if (!reasons.isEmpty()) {
      throw new BackupRefusedException(
          "%s, so the removal is only in the others. Send any lost batches again, or give up the old backups with 'depot purge'. An erasure that came before such a batch has missed its drops: make it again afterwards, under a new --id"
              .formatted(String.join(", and ", reasons)));
    }
  }

  /// Makes a backup that has been restored the newest, unless it has changed since.
  ///
  /// @param planId from which the restored cluster goes on
  void moveLast(BackupIndex.Entry restored, long planId) {
    restoredPlanId = Optional.of(planId);
    int at =
        backups.stream().map(it -> it.entry().contents()).toList().indexOf(restored.contents());
    if (at < 0) {
      throw new BackupRefusedException(
          "backup %s has changed during the restore, so its cluster still runs. Stop that one, and restore into a new cluster"
              .formatted(restored.summary().id()));
    }
    backups.add(backups.remove(at));
  }

  /// Lists the backups as they now are, and deletes what they do not need.
  ///
  /// @param owner the cluster whose store it is from now on
  void commit(String owner, Optional<BackupIndex.FinishedJob> job) throws IOException {
    Map<String, Long> sizes = store.list(Claim.DATA);
    var entries = new ArrayList<BackupIndex.Entry>();
    for (Backup backup : backups) {
      var defects = new BackupDefects(isDamaged(backup, sizes), backup.defects().lacksRemovalsIn());
      entries.add(backup.with(defects).entry());
    }
    if (!Claim.readIndex(store).equals(index)) {
      throw new IOException(
          "the index of the backup store %s has changed during this job".formatted(store));
    }
    var next =
        new BackupIndex(
            owner, entries, index.finishedJobs(), restoredPlanId.or(index::restoredPlanId));
    claim.commit(
        store,
        job.map(next::with).orElse(next),
        backups.stream().flatMap(Backup::knownFiles).toList());
  }

  /// It reads an old backup only if there is a sign of damage.
  private boolean isDamaged(Backup backup, Map<String, Long> sizes) throws IOException {
    boolean suspect =
        backup.defects().damaged()
            || backup.knownFiles().anyMatch(file -> !file.isIn(sizes) || files.hasFailed(file));
    return backup.contents().isEmpty()
        || (suspect && files.findDamaged(backup.knownFiles()).isPresent());
  }

  private Backup write(BackupSummary summary, BackupContents contents) throws IOException {
    StoredFile file = StoredFile.write(store, claim, JsonCodec.encodeChecked(contents));
    requireSound(Stream.of(file));
    return new Backup(new BackupIndex.Entry(summary, file), Optional.of(contents));
  }

  private void requireSound(Stream<StoredFile> written) throws IOException {
    Optional<StoredFile> damaged = files.findDamaged(written);
    if (damaged.isPresent()) {
      throw new IOException(
          "the backup store %s does not return %s as it was written"
              .formatted(store, damaged.get().key()));
    }
  }

  private static Stream<StoredFile> filesOf(Map<Integer, StoredPartition> images) {
    return images.values().stream().flatMap(StoredPartition::files);
  }
}
