package depot.cut;

import depot.audit.AuditRequest;
import depot.audit.AuditResult;
import depot.coreset.ZOrderRange;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.Scope;
import depot.plan.ShardId;
import depot.query.AncestryQuery;
import depot.query.AuditQuery;
import depot.query.CountQuery;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.NearestDropsQuery;
import depot.query.NetQuery;
import depot.query.PartitionQuery;
import depot.query.UncoveredArrivalsQuery;
import depot.search.Auditor;
import depot.search.Auditor.AuditFindings;
import depot.search.Deadline;
import depot.spatial.NestedGrid;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// The drops at pinned versions. Every answer that comes out of here covers all of them, once.
///
/// @param clock ends at the question's [RefusalDeadline]
/// @param ancestry for the earlier cuts that have been asked about, whether all their drops are
///   here
/// @param countedInArea empty until [#inArea] has been asked
public record Cut(
    DropSource drops,
    Coverage coverage,
    Deadline clock,
    double timeoutSeconds,
    Map<Coverage, Boolean> ancestry,
    AtomicReference<@Nullable Coverage> countedInArea)
    implements Auditor {
  private static final int MAX_ARRIVED_CELLS = 1 << 17;

  /// A query that has used this share of its time was ended for lack of it. Each level of a tree
  /// stops a little before the one above.
  private static final double OUT_OF_TIME_FRACTION = 0.8;

  private static final double EARLIER_CUT_TIMEOUT_SECONDS = 2;

  /// Every replica is asked at least once. A purged version never comes back, and each value of k
  /// would wait for it anew, while the final cut ages.
  private static final double EARLIER_CUT_RETRY_SECONDS = 0.05;

  /// Some partitions did not answer in time.
  public static final class UnreachableException extends RuntimeException {
    public final List<Integer> partitions;

    /// The versions of them that were asked for.
    public final transient Coverage asked;

    /// Whether the question's time ended the query, so that they may only have been slow.
    public final boolean outOfTime;

    UnreachableException(Coverage asked, boolean outOfTime) {
      super("partitions %s did not answer".formatted(asked.partitions()));
      this.partitions = List.copyOf(asked.partitions());
      this.asked = asked;
      this.outOfTime = outOfTime;
    }
  }

  public Cut(DropSource drops, Coverage coverage, Deadline clock, double timeoutSeconds) {
    this(
        drops, coverage, clock, timeoutSeconds, new ConcurrentHashMap<>(), new AtomicReference<>());
  }

  /// Whether the question has been withdrawn.
  public boolean isCancelled() {
    return clock.cancelled().getAsBoolean();
  }

  /// The partitions that a complete plan covers and this cut does not.
  public List<Integer> missing() {
    SortedSet<Integer> present = coverage.partitions();
    return drops.partitions().stream().filter(partition -> !present.contains(partition)).toList();
  }

  public <R> R ask(PartitionQuery<R> query) {
    var limit = new RefusalDeadline(clock);
    Deadline allowed = limit.allowAll();
    CoveredResult<R> covered = drops.ask(coverage, query, limit.allow(timeoutSeconds), allowed);
    covered
        .coverage()
        .firstNotIn(coverage)
        .ifPresent(extra -> {
          throw new IllegalStateException(
              "a query covered %s, which is not in its cut".formatted(extra));
        });
    Set<Integer> unanswered = coverage.partitionsIncompleteIn(covered.coverage());
    if (!unanswered.isEmpty()) {
      throw new UnreachableException(
          coverage.restrictedTo(unanswered), allowed.fraction() >= OUT_OF_TIME_FRACTION);
    }
    return covered.result();
  }

  /// Asks at earlier versions. Empty if they can no longer be read, as after a purge or a loss.
  <R> Optional<R> askEarlier(Coverage earlier, PartitionQuery<R> query) {
    CoveredResult<R> answer =
        drops.ask(
            earlier,
            query,
            clock.fromNow(EARLIER_CUT_RETRY_SECONDS),
            clock.fromNow(EARLIER_CUT_TIMEOUT_SECONDS));
    return answer.coverage().entries().equals(earlier.entries())
        ? Optional.of(answer.result())
        : Optional.empty();
  }

  /// Whether every drop of an earlier cut is a drop of this one. It is false across a removal or a
  /// loss, and nothing that was derived from the earlier cut may then be used without a new check.
  public boolean descendsFrom(Coverage earlier) {
    return !ancestors(List.of(earlier)).isEmpty();
  }

  /// Those of some earlier cuts whose drops are all in this one. Only the shards that have changed
  /// since are asked, and about each earlier cut only once.
  public List<Coverage> ancestors(List<Coverage> earlier) {
    List<Coverage> candidates = earlier.stream().distinct().filter(coverage::isNotBehind).toList();
    List<Coverage> unknown = candidates.stream().filter(cut -> !ancestry.containsKey(cut)).toList();
    List<Coverage> differences = unknown.stream().map(cut -> cut.differingFrom(coverage)).toList();
    var changed = new HashSet<ShardId>();
    differences.forEach(difference -> changed.addAll(difference.shards()));
    BitSet diverged =
        changed.isEmpty()
            ? new BitSet()
            : restrictedTo(changed).ask(new AncestryQuery(drops.space(), differences));
    for (int index = 0; index < unknown.size(); index++) {
      ancestry.put(unknown.get(index), !diverged.get(index));
    }
    return candidates.stream().filter(cut -> ancestry.getOrDefault(cut, false)).toList();
  }

  /// Fetches a summary that a search can do without. It is empty if a partition does not answer,
  /// and the queries stop once it is abandoned.
  public <T> Optional<T> tryFetch(BooleanSupplier abandoned, Function<Cut, T> fetch) {
    try {
      return Optional.of(
          fetch.apply(
              new Cut(
                  drops,
                  coverage,
                  clock.orWhen(abandoned),
                  timeoutSeconds,
                  ancestry,
                  countedInArea)));
    } catch (UnreachableException _) {
      return Optional.empty();
    }
  }

  /// The same drops at other versions, which somebody must have pinned.
  public Cut at(Coverage versions) {
    return new Cut(drops, versions, clock, timeoutSeconds);
  }

  /// The same versions, with only the drops of a scope.
  Cut within(Scope scope) {
    var some = ScopedDrops.of(drops, scope);
    return new Cut(some, coverage.restrictedTo(some.partitions()), clock, timeoutSeconds);
  }

  Cut restrictedTo(Set<ShardId> shards) {
    return at(coverage.restrictedToShards(shards));
  }

  /// Only the shards that have changed. Of thousands that is few, and fewer stragglers to wait for.
  Cut changedSince(Coverage earlier) {
    return restrictedTo(
        coverage.entries().stream()
            .filter(entry -> !earlier.entryOf(entry.shard()).equals(Optional.of(entry)))
            .map(Coverage.Entry::shard)
            .collect(Collectors.toSet()));
  }

  /// The coverage, counting only the drops that pass the question's filters.
  public Coverage inArea() {
    boolean filtered = drops instanceof ScopedDrops scoped && !scoped.filters().isEmpty();
    Coverage counted = filtered ? countedInArea.get() : coverage;
    if (counted == null) {
      counted = ask(new CountQuery(drops.space()));
      countedInArea.set(counted);
    }
    return counted;
  }

  /// Makes [#inArea] known, from an earlier cut's and the shards that differ from that.
  public void countAfter(Cut earlier) {
    Coverage before = earlier.countedInArea.get();
    if (before != null && countedInArea.get() == null) {
      Cut changed = changedSince(earlier.coverage);
      SortedSet<ShardId> same = coverage.shards();
      same.removeAll(changed.coverage.shards());
      countedInArea.set(before.restrictedToShards(same).disjointUnion(changed.inArea()));
    }
  }

  /// For a cut with a window: how many drops pass its other filters and have no date.
  ///
  /// @param dated versions that are known to have none
  public long undatedDrops(Coverage dated) {
    DropSource undated = ((ScopedDrops) drops).onlyUndated();
    return new Cut(undated, changedSince(dated).coverage, clock, timeoutSeconds).inArea().drops();
  }

  /// Audits new sites together with some fixed depots.
  public Auditor withFixed(Points fixed) {
    return fixed.isEmpty() ? this : new FixedDepotAuditor(this, fixed);
  }

  private record FixedDepotAuditor(Cut cut, Points fixed) implements Auditor {
    @Override
    public AuditFindings audit(Points sites, double beyond) {
      return cut.audit(fixed.concat(sites), beyond);
    }

    @Override
    public Points nearest(Points points, double within) {
      return cut.nearest(points, within);
    }
  }

  @Override
  public Points nearest(Points points, double within) {
    return ask(new NearestDropsQuery(points, within)).drops(drops.space());
  }

  /// Drops that stand for those which have arrived since an earlier cut: each of those is within
  /// about `error` of one of these, of a drop of the earlier cut, or of a place within the radius
  /// of a site. Only a hint.
  public Points arrivedSince(Coverage earlier, double error, Points sites, double radius) {
    Space space = drops.space();
    if (earlier.entries().equals(coverage.entries())) {
      return Points.of(space);
    }
    int level = NestedGrid.levelFor(space, error);
    var newer = new NetQuery(space, level, MAX_ARRIVED_CELLS, earlier, ZOrderRange.all(space));
    return changedSince(earlier)
        .ask(sites.isEmpty() ? newer : new UncoveredArrivalsQuery(sites, radius, newer))
        .points();
  }

  public AuditResult tally(Points sites) {
    return ask(new AuditQuery(AuditRequest.counting(sites, inArea().drops())));
  }

  @Override
  public AuditFindings audit(Points sites, double beyond) {
    AuditResult result = ask(new AuditQuery(AuditRequest.beyond(sites, beyond)));
    return new AuditFindings(Math.max(beyond, result.radius()), result.drops(drops.space()));
  }
}
