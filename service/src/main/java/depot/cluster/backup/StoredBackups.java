package depot.cluster.backup;

import depot.cluster.backup.RemovalPropagation.OnEmptyRemovals;
import depot.cluster.backup.RemovalPropagation.Outcome;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.objectstore.ObjectStore;
import depot.cluster.rpc.JsonCodec;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
/// A new backup is listed only once this job has read every file of it. A stored partition gives
/// way to a newer one only once this job has read every file of the newer that it does not have
/// itself. So if it could be restored, the newer one can. A damaged one stays until then, and so
/// does a partition with batches that the cluster lacks: either may be their only copy.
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

    String whyItStays(int partition) {
      return contents.isEmpty()
          ? "backup %s is damaged".formatted(entry.summary().id())
          : "backup %s has batches in partition %s that this cluster lacks"
              .formatted(entry.summary().id(), partition);
    }

    Stream<StoredFile> knownFiles() {
      return contents.stream()
          .flatMap(it -> Stream.concat(Stream.of(entry.contents()), it.files()));
    }
  }

  private final ObjectStore store;
  private final Claim claim;
  private final FileCheck files;
  private final ImageAudit audit;
  private final BackupIndex index;
  private final IntSupplier formatLevel;
  private final Set<String> damagedKeys;

  /// The oldest first.
  private final List<Backup> backups = new ArrayList<>();

  private Optional<Long> restoredPlanId = Optional.empty();

  /// @param owner the cluster whose store it must be
  /// @param formatLevel the cluster's, which may rise at any time
  StoredBackups(
      ObjectStore store,
      String owner,
      IntSupplier formatLevel,
      FileCheck.Senders senders,
      ImageAudit audit)
      throws IOException {
    this.store = store;
    this.formatLevel = formatLevel;
    this.audit = audit;
    // A stranger's claim would stop the owner's backup.
    var _ = Claim.readIndex(store).requireWritableBy(owner);
    claim = Claim.take(store);
    files = new FileCheck(store, claim, senders);
    index = Claim.readIndex(store).requireWritableBy(owner);
    for (BackupIndex.Entry entry : index.backups()) {
      // A spoilt partition counts as lacking removals, so the next image of it takes its place.
      BackupSummary summary = entry.summary().withSpoilt(audit.spoiltIn(entry));
      backups.add(
          new Backup(new BackupIndex.Entry(summary, entry.contents()), files.tryRead(entry::read)));
      backups.getLast().contents().map(BackupContents::partitions).ifPresent(files::noteSenders);
    }
    damagedKeys = Set.copyOf(index.damagedFiles().orElse(List.of()));
  }

  Claim claim() {
    return claim;
  }

  /// As it was when the claim was taken.
  BackupIndex index() {
    return index;
  }

  /// The newest backup, less the files that prove damaged. It reads them all.
  Optional<BackupContents> shareable() throws IOException {
    if (newest().isEmpty()) {
      return Optional.empty();
    }
    BackupContents all = newest().get();
    var _ = files.findDamaged(all.files());
    Predicate<StoredFile> sound = Predicate.not(files::hasFailed);
    return Optional.of(
        new BackupContents(
            all.formatLevel(),
            all.partitions().stream().map(it -> it.withRunsWhile(sound)).toList(),
            all.plans().stream().filter(it -> sound.test(it.body())).toList(),
            all.ids(),
            all.roadMaps().stream().filter(it -> sound.test(it.file())).toList(),
            all.partitionCounts()));
  }

  /// The same for some of its partitions, which may replace those of any backup. It reads only the
  /// files that are suspect, or that some backup lacks.
  Map<Integer, StoredPartition> shareable(List<Integer> partitions) throws IOException {
    var stored = new TreeMap<Integer, StoredPartition>();
    for (int partition : partitions) {
      newest().flatMap(it -> it.partition(partition)).ifPresent(it -> stored.put(partition, it));
    }
    var _ = files.findDamaged(filesOf(stored).filter(doubted()));
    stored.replaceAll((_, image) -> image.withRunsWhile(Predicate.not(files::hasFailed)));
    return stored;
  }

  private Predicate<StoredFile> doubted() throws IOException {
    Map<String, Long> sizes = store.list(Claim.DATA);
    List<Set<StoredFile>> held =
        backups.stream().map(it -> it.knownFiles().collect(Collectors.toSet())).toList();
    Set<StoredFile> suspect =
        backups.stream().flatMap(it -> suspectsIn(it, sizes)).collect(Collectors.toSet());
    return file -> suspect.contains(file) || held.stream().anyMatch(it -> !it.contains(file));
  }

  /// The files that show a sign of damage. All, if a backup was found damaged below format level 7,
  /// which did not note where.
  private Stream<StoredFile> suspectsIn(Backup backup, Map<String, Long> sizes) {
    boolean unlocated = backup.defects().damaged() && index.damagedFiles().isEmpty();
    return backup
        .knownFiles()
        .filter(file ->
            unlocated
                || damagedKeys.contains(file.key())
                || !file.isIn(sizes)
                || files.hasFailed(file));
  }

  private Optional<BackupContents> newest() {
    return backups.reversed().stream().flatMap(it -> it.contents().stream()).findFirst();
  }

  /// Adds a backup once its files have been read back. The oldest then go. The others get its
  /// removals, and are read too.
  BackupSummary add(BackupContents contents, Instant takenAt, String space, int kept)
      throws IOException {
    long sentBytes =
        contents.files().filter(file -> claim.wrote(file.key())).mapToLong(StoredFile::bytes).sum();
    BackupSummary summary = contents.summary(index.lastId() + 1, takenAt, space, sentBytes);
    files.noteSenders(contents.partitions());
    requireSound(contents.files());
    backups.add(write(summary, contents));
    backups.subList(0, Math.max(0, backups.size() - kept)).clear();
    storeRemovals(
        IntStream.range(0, summary.partitions())
            .boxed()
            .collect(Collectors.toMap(it -> it, contents.partitions()::get)));
    var _ = files.findDamaged(backups.stream().flatMap(Backup::knownFiles));
    return summary;
  }

  /// For a purge, before it [adds][#add] a backup in place of all these.
  ///
  /// @throws BackupRefusedException if one may have batches that the new one lacks
  void requireNoOnlyCopyBeside(BackupContents contents) throws IOException {
    var lackedByBackup = new ConcurrentSkipListMap<Long, Integer>();
    int partitions =
        backups.stream().mapToInt(it -> it.entry().summary().partitions()).max().orElse(0);
    InParallel.readEach(
        IntStream.range(0, partitions).boxed().toList(),
        partition -> {
          for (long id : backupsAheadOf(partition, contents.partition(partition))) {
            lackedByBackup.merge(id, partition, Math::min);
          }
        });
    var reasons = new ArrayList<String>();
    for (Backup backup : backups) {
      Integer partition = lackedByBackup.get(backup.entry().summary().id());
      if (partition != null || backup.contents().isEmpty()) {
        reasons.add(backup.whyItStays(Objects.requireNonNullElse(partition, 0)));
      }
    }
    if (!reasons.isEmpty()) {
      throw new BackupRefusedException(
          "%s, so it may be the only copy of some drops, and no backup was deleted. Send any lost batches again, or give them up with 'depot purge --accept-risk'"
              .formatted(String.join(", and ", reasons)));
    }
  }

  /// The ids of those that may have changes of a partition which its present image lacks.
  ///
  /// @param image empty if only backups have that partition
  private List<Long> backupsAheadOf(int partition, Optional<StoredPartition> image)
      throws IOException {
    RemovalPropagation present =
        image.isEmpty() ? null : new RemovalPropagation(store, files, image.get());
    var ids = new ArrayList<Long>();
    for (Backup backup : backups) {
      Optional<StoredPartition> stored =
          backup.contents().flatMap(it -> it.partition(partition)).filter(it -> it.allDrops() > 0);
      if (stored.isPresent() && (present == null || !present.canReplace(stored.get()))) {
        ids.add(backup.entry().summary().id());
      }
    }
    return ids;
  }

  /// Gives every backup the removals of these images of the cluster's partitions.
  void storeRemovals(Map<Integer, StoredPartition> images) throws IOException {
    files.noteSenders(images.values());
    requireSound(filesOf(images).filter(file -> claim.wrote(file.key())));
    if (!audit.spoiltAmong(List.copyOf(images.values())).isEmpty()) {
      throw new IOException(
          "a node of release 0.4.0 has sent a shard whose files do not add up; finish the upgrade, or run 'depot backups take --full'");
    }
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
    Set<StoredFile> held = old.knownFiles().collect(Collectors.toSet());
    if (files.findDamaged(filesOf(replacements).filter(it -> !held.contains(it))).isPresent()) {
      // The next job shares no such file, and replaces these.
      lacking.addAll(replacements.keySet());
      replacements.clear();
    }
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
                  .filter(it -> it.allDrops() == 0)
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
                    .map(backup::whyItStays))
            .toList();
    if (!reasons.isEmpty()) {
      throw new BackupRefusedException(
          "%s, so the removal is only in the others. Send any lost batches again, or give up the old backups with 'depot purge --accept-risk'. An erasure that came before such a batch has missed its drops: make it again afterwards, under a new --id"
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
    List<StoredFile> needed = backups.stream().flatMap(Backup::knownFiles).distinct().toList();
    var next =
        new BackupIndex(
            owner,
            entries,
            index.finishedJobs(),
            restoredPlanId.or(index::restoredPlanId),
            Optional.of(needed.stream().filter(files::hasFailed).map(StoredFile::key).toList())
                .filter(_ -> formatLevel.getAsInt() >= FormatLevels.RELEASE_0_4));
    claim.commit(store, job.map(next::with).orElse(next), needed);
  }

  private boolean isDamaged(Backup backup, Map<String, Long> sizes) throws IOException {
    return backup.contents().isEmpty()
        || files.findDamaged(suspectsIn(backup, sizes)).isPresent()
        || (!backup.defects().lacksRemovalsIn().isEmpty()
            && !audit.spoiltIn(backup.entry()).isEmpty());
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
