package depot.audit;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/// What an audit found in some partitions, in order of site and then of sector. Sites that found
/// nothing take no room, so a regional partition's result is small.
///
/// @param sample in a counting audit, the distances of some drops to their sites, ascending
public record AuditResult(List<Finding> findings, double[] sample) {
  public static final AuditResult NONE = new AuditResult(List.of());

  /// Ties go to the lower partition, so that the result does not depend on the order of merging.
  private static final Comparator<Finding> BY_DISTANCE =
      Comparator.comparingDouble(Finding::distance)
          .thenComparingInt(finding -> -finding.partition());

  /// A site's farthest drop in one direction.
  ///
  /// @param drops in a counting audit, which has one sector, all the drops nearest to the site;
  ///   otherwise 0
  /// @param weight of those, in thousandths
  /// @param nearest the distance to the nearest of those
  public record Finding(
      int site,
      int sector,
      double distance,
      double[] drop,
      int partition,
      long drops,
      long weight,
      double nearest) {
    /// A finding that counts no drops.
    Finding(int site, int sector, double distance, double[] drop, int partition) {
      this(site, sector, distance, drop, partition, 0, 0, 0);
    }

    Finding withSite(int other) {
      return new Finding(other, sector, distance, drop, partition, drops, weight, nearest);
    }

    /// Orders findings; there are at most 256 sectors.
    public long slot() {
      return (long) site << 8 | sector;
    }
  }

  public AuditResult(List<Finding> findings) {
    this(findings, new double[0]);
  }

  public AuditResult merge(AuditResult other) {
    var merged = new ArrayList<Finding>(Math.max(findings.size(), other.findings.size()));
    int mine = 0;
    int theirs = 0;
    while (mine < findings.size() && theirs < other.findings.size()) {
      Finding a = findings.get(mine);
      Finding b = other.findings.get(theirs);
      merged.add(a.slot() < b.slot() ? a : b.slot() < a.slot() ? b : combine(a, b));
      mine += a.slot() <= b.slot() ? 1 : 0;
      theirs += b.slot() <= a.slot() ? 1 : 0;
    }
    merged.addAll(findings.subList(mine, findings.size()));
    merged.addAll(other.findings.subList(theirs, other.findings.size()));
    double[] both = Arrays.copyOf(sample, sample.length + other.sample.length);
    System.arraycopy(other.sample, 0, both, sample.length, other.sample.length);
    Arrays.sort(both);
    return new AuditResult(merged, both);
  }

  public Optional<Finding> farthest() {
    return findings.stream().max(BY_DISTANCE);
  }

  /// The distance of the farthest drop found, not yet rounded; 0 if there was none.
  public double radius() {
    return farthest().map(Finding::distance).orElse(0.0);
  }

  public Points drops(Space space) {
    var drops = new Points.Builder(space, findings.size());
    findings.forEach(finding -> drops.add(finding.drop(), 0));
    return drops.build();
  }

  private static Finding combine(Finding a, Finding b) {
    Finding far = BY_DISTANCE.compare(a, b) >= 0 ? a : b;
    return new Finding(
        far.site(),
        far.sector(),
        far.distance(),
        far.drop(),
        far.partition(),
        a.drops() + b.drops(),
        a.weight() + b.weight(),
        Math.min(a.nearest(), b.nearest()));
  }
}
