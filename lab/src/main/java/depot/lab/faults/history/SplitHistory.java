package depot.lab.faults.history;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.lab.faults.history.SavedBatches.Batch;
import depot.plan.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/// Finds the versions of a split partition that no reply names: its seals, and its erasures in
/// every shard but the first.
///
/// An erasure reaches both children of a shard that it finds sealed, and no other. So a shard's
/// unnamed versions are the erasures that follow its parent's seal, in order, with at most its own
/// seal among them. The last plan has every version, so counting leaves that seal one or two
/// places, and the plans' counts of drops decide. Expiries, whose repeats reach new shards, are not
/// followed.
final class SplitHistory {
  private static final HttpExchangeRecord UNSEEN =
      new HttpExchangeRecord("cluster", "", "/seal", "", 0, Long.MAX_VALUE, 0, "");

  private final SavedBatches saved;
  private final int partition;
  private final List<ObservedPlan.Entry> entries;
  private final Space space;
  private final List<Runnable> undo = new ArrayList<>();
  private boolean mustMatchPlans = true;
  private int seals;

  /// @param entries the partition's, in every plan
  SplitHistory(SavedBatches saved, int partition, List<ObservedPlan.Entry> entries, Space space) {
    this.saved = saved;
    this.partition = partition;
    this.entries = entries;
    this.space = space;
  }

  /// Enters them, and returns the number of seals.
  int complete(Consumer<Violation> report) {
    ShardId root = ShardId.root(partition);
    List<Batch> erasures =
        saved.versionsOf(root).values().stream()
            .filter(it -> SavedBatches.isErasure(it.first()))
            .toList();
    erasures.forEach(it -> saved.versionsOf(root).remove(it.version()));
    if (explains(root, erasures)) {
      return seals;
    }
    // The checks of the plans then say which is wrong.
    mustMatchPlans = false;
    if (!explains(root, erasures)) {
      erasures.forEach(it -> saved.versionsOf(root).put(it.version(), it));
      report.accept(
          Promise.SAVED_ONCE.broken(
              "no order of seals and its %d erasures explains the unnamed versions of partition %d: %s",
              erasures.size(),
              partition,
              saved.shardsOf(partition).stream()
                  .map(it -> it.number() + "=" + gapsIn(it))
                  .toList()));
    }
    return seals;
  }

  /// Leaves no trace unless it succeeds.
  ///
  /// @param erasures those that reach the shard
  private boolean explains(ShardId shard, List<Batch> erasures) {
    List<Long> gaps = gapsIn(shard);
    if (gaps.size() == erasures.size()) {
      return attempt(shard, gaps, erasures, -1);
    }
    for (int seal = 0; gaps.size() == erasures.size() + 1 && seal < gaps.size(); seal++) {
      int passedOn = erasures.size() - seal;
      if (shard.children().stream()
              .map(it -> gapsIn(it).size() - passedOn)
              .allMatch(more -> more == 0 || more == 1)
          && attempt(shard, gaps, erasures, seal)) {
        return true;
      }
    }
    return false;
  }

  /// @param seal which of the gaps it is; negative for none
  private boolean attempt(ShardId shard, List<Long> gaps, List<Batch> erasures, int seal) {
    int mark = undo.size();
    NavigableMap<Long, Batch> versions = saved.versionsOf(shard);
    var made = new ArrayList<>(erasures);
    if (seal >= 0) {
      made.add(seal, new Batch(gaps.get(seal), Drops.of(Points.of(space)), UNSEEN, UNSEEN));
      seals++;
      undo.add(() -> seals--);
    }
    boolean fits = true;
    for (int i = 0; i < made.size(); i++) {
      long version = gaps.get(i);
      Batch change = made.get(i);
      fits &= !shard.isRoot() || change.version() == version;
      versions.put(
          version, new Batch(version, change.drops(), change.first(), change.acknowledgment()));
      undo.add(() -> versions.remove(version));
    }
    fits =
        fits
            && (!mustMatchPlans || matchesPlans(shard))
            && (seal < 0
                ? hasNoDescendantWithAVersion(shard)
                : versions.tailMap(gaps.get(seal), false).values().stream()
                        .allMatch(it -> SavedBatches.isRemoval(it.first()))
                    && shard.children().stream()
                        .allMatch(it -> explains(it, erasures.subList(seal, erasures.size()))));
    while (!fits && undo.size() > mark) {
      undo.removeLast().run();
    }
    return fits;
  }

  private boolean hasNoDescendantWithAVersion(ShardId shard) {
    return !shard.mayHaveChildren()
        || shard.children().stream().allMatch(it -> lastVersionOf(it) == 0);
  }

  private boolean matchesPlans(ShardId shard) {
    return entries.stream()
        .filter(entry -> entry.leftOut() == 0)
        .flatMap(entry -> entry.shards().stream())
        .filter(it -> it.number() == shard.number())
        .distinct()
        .allMatch(it -> saved.countAt(shard, it.version()) == it.drops());
  }

  private List<Long> gapsIn(ShardId shard) {
    return LongStream.rangeClosed(1, lastVersionOf(shard))
        .filter(it -> !saved.versionsOf(shard).containsKey(it))
        .boxed()
        .toList();
  }

  private long lastVersionOf(ShardId shard) {
    NavigableMap<Long, Batch> named = saved.versionsOf(shard);
    return entries.stream()
        .mapToLong(it -> it.versionOf(shard.number()))
        .reduce(named.isEmpty() ? 0 : named.lastKey(), Math::max);
  }
}
