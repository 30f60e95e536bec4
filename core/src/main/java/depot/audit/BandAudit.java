package depot.audit;

import depot.geometry.Points;
import depot.index.Segment;
import depot.spatial.KdTree;
import depot.spatial.NearestNeighbourIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/// Finds the drops whose distance to the nearest site is in a closed band, as a histogram or one by
/// one, and counts those beyond it by site.
public final class BandAudit {
  public static final int BINS = 4_096;

  private final Points sites;
  private final double low;
  private final double high;
  private final KdTree tree;
  private final NearestNeighbourIndex nearest;
  private final AuditRequest tally;

  public BandAudit(Points sites, double low, double high) {
    if (sites.isEmpty() || !(low >= 0 && low <= high && Double.isFinite(high))) {
      throw new IllegalArgumentException(
          "an audit of %s sites from %s to %s".formatted(sites.size(), low, high));
    }
    this.sites = sites;
    this.low = low;
    this.high = high;
    this.tally = AuditRequest.beyond(sites, high);
    this.tree = new KdTree(tally.vectors());
    this.nearest = new NearestNeighbourIndex(sites, tree);
  }

  public Points sites() {
    return sites;
  }

  public double low() {
    return low;
  }

  public double high() {
    return high;
  }

  public DistanceBins run(List<Segment> segments) {
    var bins = new DistanceBins.Bin[BINS + sites.size()];
    BandTraversal.Sink inBand =
        (distance, _, drops, weight) -> {
          int key =
              distance == high ? BINS - 1 : (int) ((distance - low) / (high - low) * (BINS - 1));
          var bin = new DistanceBins.Bin(key, drops, weight, distance, distance);
          bins[key] = bins[key] == null ? bin : bins[key].plus(bin);
        };
    new BandTraversal(this, inBand)
        .run(
            segments,
            (_, site, drops, weight) ->
                bins[BINS + site] = new DistanceBins.Bin(BINS + site, drops, weight, 0, 0));
    return new DistanceBins(Arrays.stream(bins).filter(Objects::nonNull).toList());
  }

  /// For a band that is known to hold few drops.
  public BandDrops list(List<Segment> segments) {
    var found = new ArrayList<BandDrops.Group>();
    BandTraversal.Sink add =
        (distance, site, drops, weight) ->
            found.add(new BandDrops.Group(distance, site, drops, weight));
    new BandTraversal(this, add).run(segments, add);
    return BandDrops.of(found);
  }

  KdTree tree() {
    return tree;
  }

  NearestNeighbourIndex nearest() {
    return nearest;
  }

  /// A drop that ties counts for the same site as in this.
  AuditRequest tally() {
    return tally;
  }
}
