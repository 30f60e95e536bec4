package depot.audit;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.ArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The state of one audit in one partition: for each site and sector, the farthest drop so far.
/// Sectors are the orthants around a site, each halved again when there are two axes.
final class FarthestDrops {
  /// Beyond this many sites times sectors, neighbouring sectors are joined. A finding takes up to
  /// 57 bytes, and a whole result must fit in one message between nodes.
  private static final int MAX_FINDINGS = 1 << 19;

  /// Chords a and b tie if they differ by up to t, the embedding's error at their four ends. Then
  /// (a² − b²)² = (a − b)²(a + b)² is at most 2t²(a² + b²), which needs no root.
  private static final double TIE_SQUARE_METRES = 2 * Math.pow(4 * Space.GEO.embeddingError(), 2);

  private final Points sites;
  private final Space space;
  private final int axes;
  private final int sectors;

  /// A sector is made of two to this power of the finest ones.
  private final int joinedBits;

  /// The squared chord that a drop must exceed to be of interest.
  private final double threshold;

  /// For each site that has any: per sector, a squared chord and then the drop's coordinates.
  private final double[] @Nullable [] farthestBySite;

  private final long[] drops;
  private final long[] weights;

  FarthestDrops(AuditRequest audit) {
    sites = audit.sites();
    space = sites.space();
    axes = space.axes();
    sectors = sectors(audit);
    joinedBits = Integer.numberOfTrailingZeros(finestSectors(axes) / sectors);
    threshold = audit.counts() ? -1 : Math.pow(space.toChord(audit.beyond()), 2);
    farthestBySite = new double[sites.size()][];
    drops = new long[audit.counts() ? sites.size() : 0];
    weights = new long[drops.length];
  }

  static int sectors(AuditRequest audit) {
    Points sites = audit.sites();
    int finest = finestSectors(sites.space().axes());
    return audit.counts()
        ? 1
        : Integer.highestOneBit(Math.clamp(MAX_FINDINGS / sites.size(), 1, finest));
  }

  private static int finestSectors(int axes) {
    return Math.max(8, 1 << axes);
  }

  double threshold() {
    return threshold;
  }

  /// The squared chord to beat in the direction of a point.
  double farthestSoFar(int site, double[] point, int offset) {
    double[] ofSite = farthestBySite[site];
    return ofSite == null ? threshold : ofSite[sector(site, point, offset) * (1 + axes)];
  }

  void offer(int site, double squaredChord, double[] drop, int offset) {
    if (!isFarthest(site, squaredChord, drop, offset)) {
      return;
    }
    double[] ofSite = farthestBySite[site];
    if (ofSite == null) {
      ofSite = new double[sectors * (1 + axes)];
      Arrays.fill(ofSite, threshold);
      farthestBySite[site] = ofSite;
    }
    int at = sector(site, drop, offset) * (1 + axes);
    ofSite[at] = squaredChord;
    System.arraycopy(drop, offset, ofSite, at + 1, axes);
  }

  /// On the sphere, two chords that differ by less than their errors may be in the wrong order, and
  /// near an antipode their arcs can then be most of a metre apart. So true distances decide.
  private boolean isFarthest(int site, double squaredChord, double[] drop, int offset) {
    double[] ofSite = farthestBySite[site];
    if (ofSite == null) {
      return squaredChord > threshold;
    }
    int at = sector(site, drop, offset) * (1 + axes);
    double gain = squaredChord - ofSite[at];
    if (space != Space.GEO
        || gain * gain > TIE_SQUARE_METRES * (squaredChord + ofSite[at])
        || Math.min(squaredChord, ofSite[at]) <= threshold) {
      return gain > 0;
    }
    double[] centre = sites.coordinates();
    return space.distance(drop, offset, centre, sites.offset(site))
        > space.distance(ofSite, at + 1, centre, sites.offset(site));
  }

  void count(int site, long more, long weight) {
    if (drops.length > 0) {
      drops[site] += more;
      weights[site] += weight;
    }
  }

  AuditResult result(int partition, @Nullable DistanceSurvey survey) {
    var findings = new ArrayList<AuditResult.Finding>();
    for (int site = 0; site < farthestBySite.length; site++) {
      double[] ofSite = farthestBySite[site];
      for (int sector = 0; ofSite != null && sector < sectors; sector++) {
        int at = sector * (1 + axes);
        if (ofSite[at] > threshold) {
          double[] drop = Arrays.copyOfRange(ofSite, at + 1, at + 1 + axes);
          double distance = space.distance(drop, 0, sites.coordinates(), sites.offset(site));
          findings.add(
              new AuditResult.Finding(
                  site,
                  sector,
                  distance,
                  drop,
                  partition,
                  survey == null ? 0 : drops[site],
                  survey == null ? 0 : weights[site],
                  survey == null ? 0 : survey.nearest(site)));
        }
      }
    }
    return survey == null ? new AuditResult(findings) : new AuditResult(findings, survey.sample());
  }

  private int sector(int site, double[] point, int offset) {
    return sectors == 1 ? 0 : finestSector(site, point, offset) >> joinedBits;
  }

  /// Sectors only spread the findings around a site, so their edges need not be exact.
  private int finestSector(int site, double[] point, int offset) {
    double[] centre = sites.coordinates();
    int from = site * axes;
    if (axes == 2) {
      double first = point[offset] - centre[from];
      double second = point[offset + 1] - centre[from + 1];
      if (space == Space.GEO) {
        double squaredLatitude = centre[from] * centre[from];
        double roughCosine = (32_400 - 4 * squaredLatitude) / (32_400 + squaredLatitude);
        second = (second - 360 * Math.rint(second / 360)) * roughCosine;
      }
      return (first < 0 ? 4 : 0)
          + (second < 0 ? 2 : 0)
          + (Math.abs(first) < Math.abs(second) ? 1 : 0);
    }
    int orthant = 0;
    for (int axis = 0; axis < axes; axis++) {
      orthant = orthant << 1 | (point[offset + axis] < centre[from + axis] ? 1 : 0);
    }
    return orthant;
  }
}
