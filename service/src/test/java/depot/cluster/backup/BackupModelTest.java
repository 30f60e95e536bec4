package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.store.Digest;
import depot.store.EntryRules;
import depot.store.LoadBatch;
import depot.store.LoadQuery;
import depot.store.PartitionStore;
import depot.store.RefusedException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Random batches, loads, removals, purges, backups, losses and restores. Each drop has a first
/// coordinate of its own, by which the model knows it.
class BackupModelTest {
  private static final int KEPT = 4;
  private static final int FIRST_DAY = Days.of(LocalDate.of(2026, 1, 1));

  private record Drop(double x, int partition, String batch, int day) {}

  private interface Request {
    void sendTo(PartitionStore partition) throws IOException;
  }

  /// @param subject the batch that it saves, the load that it opens, or empty
  private record Sent(int partition, String subject, Request request) {
    Sent(int partition, Request request) {
      this(partition, "", request);
    }
  }

  /// @param drops those that it covered, in the cluster or in any backup
  private record ConfirmedRemoval(int step, Sent sent, Set<Double> drops) {}

  private record Disk(int step, Path checkpoint) {}

  private final List<Drop> drops = new ArrayList<>();
  private final List<Sent> sent = new ArrayList<>();
  private final List<ConfirmedRemoval> confirmed = new ArrayList<>();

  /// The drops that any removal has covered, confirmed or not.
  private final Set<Double> removable = new HashSet<>();

  private final SequencedMap<Long, Set<Double>> backups = new LinkedHashMap<>();
  private final Map<Integer, Disk> oldDisks = new HashMap<>();
  private final Set<String> retractedLoads = new HashSet<>();
  private EntryRules rules = EntryRules.STRICT;
  private LocalPartitions cluster;
  private SplittableRandom random = new SplittableRandom(0);
  private long lastId;
  private int step;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    cluster = new LocalPartitions(directory, 2);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void noRestoreUndoesAConfirmedRemovalAndNoOtherDropLeavesABackup(long seed) throws IOException {
    random = new SplittableRandom(seed);

    save();
    take(KEPT);
    for (step = 1; step <= 100; step++) {
      switch (random.nextInt(28)) {
        case 0, 1, 2 -> erase();
        case 3 -> retract();
        case 4 -> expire();
        case 5, 6, 7, 8 -> take(KEPT);
        case 9, 10 -> restore();
        case 11, 12 -> loseChanges();
        case 13, 14 -> restart();
        case 15 -> sendEverythingAgain();
        case 16 -> cluster.add();
        case 17 -> purge();
        case 18, 19 -> loadAcrossABackup();
        case 20, 21 -> retractLoad();
        default -> save();
      }
      checkBackups();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void norWithRemovalsThatAreOrdered(long seed) throws IOException {
    rules = EntryRules.ORDERED;
    noRestoreUndoesAConfirmedRemovalAndNoOtherDropLeavesABackup(seed);
  }

  private void checkBackups() throws IOException {
    assertThat(cluster.listed()).map(BackupSummary::id).containsExactlyElementsOf(backups.keySet());
    for (Map.Entry<Long, Set<Double>> backup : backups.entrySet()) {
      Set<Double> now = cluster.dropsOfBackup(backup.getKey());
      String where = "backup %s at step %s".formatted(backup.getKey(), step);
      assertThat(backup.setValue(now))
          .as("gone from " + where)
          .allMatch(x -> now.contains(x) || removable.contains(x));
      for (ConfirmedRemoval removal : confirmed) {
        assertThat(removal.drops()).as("still in " + where).noneMatch(now::contains);
      }
    }
  }

  private void save() throws IOException {
    save(anyPartition(), Optional.empty());
  }

  private void save(int partition, Optional<LoadBatch> inLoad) throws IOException {
    String batch = "batch " + step;
    for (int row = 0; row < 3; row++) {
      drops.add(
          new Drop(
              random.nextInt(12) + (drops.size() + 1) / 1024.0,
              partition,
              batch,
              FIRST_DAY + 4 * step));
    }
    send(
        new Sent(
            partition, batch, it -> it.save(LocalPartitions.part(batch), inLoad, rowsOf(batch))));
  }

  private void loadAcrossABackup() throws IOException {
    int partition = anyPartition();
    var load = new LoadManifest("load-" + step, 3, 3, "%064d".formatted(step), false);
    send(new Sent(partition, load.id(), it -> it.openLoad(load, EntryRules.STRICT)));
    take(KEPT);
    save(partition, onlyBatchOf(load.id()));
  }

  private static Optional<LoadBatch> onlyBatchOf(String load) {
    return Optional.of(new LoadBatch(load, 0, 3, "sender"));
  }

  /// After a loss or a restore, only a backup may have its rows.
  private void retractLoad() throws IOException {
    int partition = anyPartition();
    for (Load load : cluster.partitions.get(partition).loads(new LoadQuery("", "", "", ""))) {
      String batch = load.id().replace("load-", "batch ");
      retractedLoads.add(load.id());
      remove(
          it -> it == partition,
          drop -> drop.batch().equals(batch),
          it ->
              it.removals()
                  .retract(
                      LocalPartitions.part(batch),
                      onlyBatchOf(load.id()),
                      rowsOf(batch),
                      false,
                      rules));
    }
  }

  /// It may be interrupted before its last step.
  private void purge() throws IOException {
    cluster.partitions.forEach(
        it -> it.purges().forgetRemovedPlaces(it.purges().sealRemovedPlaces()));
    if (random.nextBoolean()) {
      take(1);
    }
  }

  private Drops rowsOf(String batch) {
    var rows = new Drops.Builder(Space.EUCLIDEAN_2, 3);
    drops.stream()
        .filter(it -> it.batch().equals(batch))
        .forEach(it -> rows.add(new double[] {it.x(), 1}, 0, 1, 2000, it.day()));
    return rows.build();
  }

  private void erase() throws IOException {
    int west = random.nextInt(12);
    var id = new Digest(step, 1);
    List<Polygon> area = List.of(Polygon.rectangle(west, 0, west + 0.9, 2));
    remove(
        _ -> true,
        drop -> (int) drop.x() == west,
        it -> it.removals().erase(id, area, false, rules));
  }

  private void retract() throws IOException {
    Drop one = drops.get(random.nextInt(drops.size()));
    if (cluster.drops().contains(one.x())) {
      remove(
          partition -> partition == one.partition(),
          drop -> drop.batch().equals(one.batch()),
          it ->
              it.removals()
                  .retract(
                      LocalPartitions.part(one.batch()),
                      Optional.empty(),
                      rowsOf(one.batch()),
                      false,
                      rules));
    }
  }

  /// Backups keep its drops, so later erasures and retractions must find them there.
  private void expire() throws IOException {
    int before = Days.monthOf(FIRST_DAY + 2 * step);
    drops.stream()
        .filter(drop -> Days.monthOf(drop.day()) < before)
        .forEach(drop -> removable.add(drop.x()));
    for (int partition = 0; partition < cluster.partitions.size(); partition++) {
      send(new Sent(partition, it -> it.removals().expire(before, false)));
    }
  }

  private void remove(IntPredicate reaches, Predicate<Drop> covers, Request request)
      throws IOException {
    Set<Double> held = cluster.drops();
    backups.values().forEach(held::addAll);
    List<Drop> covered = drops.stream().filter(covers).filter(it -> held.contains(it.x())).toList();
    covered.forEach(drop -> removable.add(drop.x()));
    var made = new ArrayList<ConfirmedRemoval>();
    for (int partition : IntStream.range(0, cluster.partitions.size()).filter(reaches).toArray()) {
      // Partition 0 answers for those that only a backup has.
      Set<Double> own =
          covered.stream()
              .filter(it ->
                  (it.partition() < cluster.partitions.size() ? it.partition() : 0) == partition)
              .map(Drop::x)
              .collect(Collectors.toSet());
      made.add(new ConfirmedRemoval(step, new Sent(partition, request), own));
      send(made.getLast().sent());
    }
    try {
      cluster.storeRemovals();
      confirmed.addAll(made);
    } catch (BackupRefusedException refusal) {
      assertThat(refusal).hasMessageContaining("that this cluster lacks");
    }
  }

  private void take(int kept) throws IOException {
    assertThat(cluster.take(kept).id()).isEqualTo(++lastId);
    backups.put(lastId, cluster.drops());
    assertThat(cluster.dropsOfBackup(lastId)).isEqualTo(cluster.drops());
    while (backups.size() > kept) {
      backups.pollFirstEntry();
    }
  }

  private void restore() throws IOException {
    long id = List.copyOf(backups.keySet()).get(random.nextInt(backups.size()));
    cluster.restore(id);
    backups.putLast(id, cluster.drops());
    oldDisks.clear();
    for (ConfirmedRemoval removal : confirmed) {
      PartitionStore partition = cluster.partitions.get(removal.sent().partition());
      long version = partition.version();
      removal.sent().request().sendTo(partition);
      assertThat(partition.version())
          .as("the removal of step %s, again at %s", removal.step(), step)
          .isEqualTo(version);
    }
  }

  /// A partition goes back to an old disk, and the loss is accepted.
  private void loseChanges() throws IOException {
    int partition = anyPartition();
    Disk old = oldDisks.get(partition);
    if (old != null) {
      long reached = cluster.partitions.get(partition).version();
      cluster.partitions.set(partition, cluster.open(partition, old.checkpoint())).close();
      cluster.partitions.get(partition).skipTo(reached + 1);
      confirmed.removeIf(it -> it.sent().partition() == partition && it.step() > old.step());
    }
  }

  private void restart() throws IOException {
    int partition = anyPartition();
    var disk = new Disk(step, cluster.newDirectory());
    cluster.partitions.get(partition).compact(() -> Long.MAX_VALUE, () -> {});
    cluster.partitions.get(partition).checkpoint(disk.checkpoint());
    cluster.partitions.set(partition, cluster.open(partition, disk.checkpoint())).close();
    oldDisks.put(partition, disk);
  }

  private void sendEverythingAgain() throws IOException {
    Set<Double> before = cluster.drops();
    for (Sent request : sent) {
      while (cluster.partitions.size() <= request.partition()) {
        cluster.add();
      }
      Optional<String> refusal = refusalOf(request);
      if (refusal.isPresent()) {
        assertThatThrownBy(() -> deliver(request))
            .isInstanceOf(RefusedException.class)
            .hasMessageContaining(refusal.get());
      } else {
        deliver(request);
      }
    }
    // A removal that was lost, or never confirmed, happens only now.
    before.removeAll(cluster.drops());
    removable.addAll(before);
  }

  /// Only a retracted load and its batch are refused, and a lost batch whose month has expired.
  private Optional<String> refusalOf(Sent request) {
    if (request.subject().isEmpty()) {
      return Optional.empty();
    }
    PartitionStore partition = cluster.partitions.get(request.partition());
    String load = request.subject().replace("batch ", "load-");
    if (!partition.loads(new LoadQuery("retracted", load, "", "")).isEmpty()) {
      assertThat(retractedLoads).contains(load);
      return Optional.of(
          "load '%s' of partition %s was retracted".formatted(load, request.partition()));
    }
    boolean saved =
        partition.receipts(partition.version(), Optional.empty()).orElseThrow().stream()
            .anyMatch(it -> it.batch().equals(LocalPartitions.part(request.subject()).batch()));
    return drops.stream()
        .filter(it -> !saved && it.batch().equals(request.subject()))
        .filter(it -> Days.monthOf(it.day()) < partition.expiredBefore())
        .map(_ -> "have expired")
        .findAny();
  }

  private void send(Sent request) throws IOException {
    sent.add(request);
    deliver(request);
  }

  private void deliver(Sent request) throws IOException {
    PartitionStore partition = cluster.partitions.get(request.partition());
    partition.purges().recordRemovedPlaces();
    request.request().sendTo(partition);
  }

  private int anyPartition() {
    return random.nextInt(cluster.partitions.size());
  }
}
