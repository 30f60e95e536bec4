package depot.cut;

import depot.audit.AuditRequest;
import depot.audit.AuditResult;
import depot.geometry.Points;
import depot.plan.Coverage;
import depot.query.AncestryQuery;
import depot.query.AuditQuery;
import depot.query.CountQuery;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.NearestDropsQuery;
import depot.query.PartitionQuery;
import depot.search.Auditor;
import depot.search.Deadline;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;

/// The drops at pinned versions. Every answer that comes out of here covers all of them, once.
///
/// @param clock ends at the question's [RefusalDeadline]
public record Cut(DropSource drops, Coverage coverage, Deadline clock, double patienceSeconds)
    implements Auditor {
  /// Some partitions did not answer in time.
  public static final class UnreachableException extends RuntimeException {
    public final List<Integer> partitions;

    UnreachableException(List<Integer> partitions) {
      super("partitions %s did not answer".formatted(partitions));
      this.partitions = partitions;
    }
  }

  /// The partitions that a complete plan covers and this cut does not.
  public List<Integer> missing() {
    return absent(drops.partitions(), coverage);
  }

  public <R> R ask(PartitionQuery<R> survey) {
    CoveredResult<R> covered =
        drops.ask(coverage, survey, new RefusalDeadline(clock).allow(patienceSeconds));
    covered
        .coverage()
        .firstNotIn(coverage)
        .ifPresent(stray -> {
          throw new IllegalStateException(
              "a survey covered %s, which is not in its cut".formatted(stray));
        });
    List<Integer> silent = absent(coverage.partitions(), covered.coverage());
    if (!silent.isEmpty()) {
      throw new UnreachableException(silent);
    }
    return covered.result();
  }

  /// Whether every drop of an earlier cut is a drop of this one.
  public boolean descendsFrom(Coverage earlier) {
    return !ancestors(List.of(earlier)).isEmpty();
  }

  /// Those of some earlier cuts whose drops are all in this one. Only the partitions that have
  /// changed since are asked.
  List<Coverage> ancestors(List<Coverage> earlier) {
    List<Coverage> candidates = earlier.stream().distinct().filter(coverage::isNotBehind).toList();
    List<Coverage> doubts = candidates.stream().map(cut -> cut.unlike(coverage)).toList();
    var changed = new HashSet<Integer>();
    doubts.forEach(doubt -> changed.addAll(doubt.partitions()));
    if (changed.isEmpty()) {
      return candidates;
    }
    BitSet broken = restrictedTo(changed).ask(new AncestryQuery(drops.space(), doubts));
    broken.flip(0, candidates.size());
    return broken.stream().mapToObj(candidates::get).toList();
  }

  Cut restrictedTo(Set<Integer> partitions) {
    return new Cut(drops, coverage.restrictedTo(partitions), clock, patienceSeconds);
  }

  /// The coverage, counting only the drops in the question's area.
  public Coverage inArea() {
    boolean clipped = drops instanceof ScopedDrops scoped && scoped.area() != null;
    return clipped ? ask(new CountQuery(drops.space())) : coverage;
  }

  /// Audits new sites together with some fixed depots.
  public Auditor beside(Points fixed) {
    return fixed.isEmpty() ? this : new ConcurrentQuery(this, fixed);
  }

  private record ConcurrentQuery(Cut cut, Points fixed) implements Auditor {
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
    return ask(new NearestDropsQuery(points, within)).worst(drops.space());
  }

  public AuditResult tally(Points sites) {
    return ask(new AuditQuery(AuditRequest.tally(sites)));
  }

  @Override
  public AuditFindings audit(Points sites, double beyond) {
    AuditResult verdict = ask(new AuditQuery(AuditRequest.beyond(sites, beyond)));
    return new AuditFindings(Math.max(beyond, verdict.radius()), verdict.worst(drops.space()));
  }

  private static List<Integer> absent(SortedSet<Integer> expected, Coverage found) {
    SortedSet<Integer> present = found.partitions();
    return expected.stream().filter(partition -> !present.contains(partition)).toList();
  }
}
