package depot.cluster.jobs;

import depot.cluster.partition.PurgePoint;
import depot.cut.Cut;
import depot.cut.NetCache;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.planner.SearchDraft;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// What a planner keeps from one question to the next. All of it shows drops.
final class PlannerMemory {
  private NetCache summaries = new NetCache();
  private Optional<PreparedAnswer> prepared = Optional.empty();
  private final AtomicLong purges = new AtomicLong();

  synchronized NetCache summaries() {
    return summaries;
  }

  synchronized void keepAlso(Scope scope) {
    summaries.keepAlso(scope);
  }

  synchronized Optional<SearchDraft> preparedFor(Question question, @Nullable Plan earlier) {
    return prepared.flatMap(answer -> answer.draftFor(question, earlier));
  }

  /// @param purgesBefore the [#purges] when its search began
  synchronized void keep(PreparedAnswer answer, long purgesBefore) {
    if (purges.get() == purgesBefore) {
      prepared = Optional.of(answer);
    }
  }

  /// How many steps of purges there have been. Work that began before one must keep nothing.
  long purges() {
    return purges.get();
  }

  /// Forgets whatever is older than a removal. Plans that are under way keep the former cache, so
  /// what they add goes with them.
  synchronized void purge(List<PurgePoint> points) {
    purges.incrementAndGet();
    prepared = Optional.empty();
    summaries = summaries.retaining(cut -> points.stream().noneMatch(it -> precedes(cut, it)));
  }

  /// Forgets the summaries whose drops are not all in the cluster now. Versions do not show that
  /// after a loss, since a summary may be newer than any record, and its versions be made again.
  ///
  /// @param pin gives a new cut; it is not called if there is no summary
  void forgetLostDrops(Supplier<Cut> pin) {
    var cuts = new HashSet<Coverage>();
    var _ = summaries().retaining(cuts::add);
    if (cuts.isEmpty()) {
      return;
    }
    List<Coverage> intact =
        pin.get().tryFetch(() -> false, now -> now.ancestors(List.copyOf(cuts))).orElse(List.of());
    synchronized (this) {
      summaries = summaries.retaining(intact::contains);
    }
  }

  private static boolean precedes(Coverage cut, PurgePoint point) {
    return cut.entryOf(point.shard())
        .filter(entry -> entry.drops() > 0 && entry.version() < point.removal())
        .isPresent();
  }
}
