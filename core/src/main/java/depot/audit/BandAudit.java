package depot.audit;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.index.SegmentReader;
import depot.spatial.KdTree;
import depot.spatial.NearestNeighbourIndex;
import depot.spatial.Slack;
import depot.spatial.Vectors;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/// Makes a histogram of the drops whose distance to the nearest site is in a closed band, and
/// counts those beyond it by site. Subtrees that are nearer than the band stay unopened, and so do
/// those beyond it that have one nearest site.
public final class BandAudit {
  public static final int BINS = 4_096;

  private final Points sites;
  private final Space space;
  private final double low;
  private final double high;
  private final Vectors vectors;
  private final KdTree tree;
  private final NearestNeighbourIndex nearest;

  /// A drop that ties counts for the same site as in this.
  private final AuditRequest tally;

  /// A drop with a shorter chord than the first is surely below the band, and one with a longer
  /// chord than the second is surely beyond it.
  private final double innerChord;

  private final double outerChord;

  public BandAudit(Points sites, double low, double high) {
    if (sites.isEmpty() || !(low >= 0 && low <= high && Double.isFinite(high))) {
      throw new IllegalArgumentException(
          "an audit of %s sites from %s to %s".formatted(sites.size(), low, high));
    }
    this.sites = sites;
    this.space = sites.space();
    this.low = low;
    this.high = high;
    this.tally = AuditRequest.beyond(sites, high);
    this.vectors = tally.vectors();
    this.tree = new KdTree(vectors);
    this.nearest = new NearestNeighbourIndex(sites, tree);
    this.innerChord = space.toChord(low) / Slack.CHORD_SUM - 4 * space.embeddingError();
    this.outerChord = Slack.widen(space, space.toChord(high), Slack.CHORD_SUM);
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
    var bins = new TreeMap<Integer, DistanceBins.Bin>();
    Consumer<DistanceBins.Bin> found = bin -> bins.merge(bin.key(), bin, DistanceBins.Bin::plus);
    for (Segment segment : segments) {
      SegmentReader reader = segment.reader();
      reader.root().ifPresent(root -> visit(reader, root, found));
    }
    return new DistanceBins(List.copyOf(bins.values()));
  }

  private void visit(SegmentReader reader, SegmentNode node, Consumer<DistanceBins.Bin> found) {
    if (node.drops() == 0) {
      return;
    }
    BoundingBall ball = BoundingBall.around(node, space);
    int site = tree.nearest(ball.centre(), 0);
    double chord = chord(site, ball.centre());
    if (chord + ball.chord() < innerChord) {
      return;
    }
    if (chord / Slack.CHORD_SUM - ball.chord() > outerChord && isNearestToAll(site, chord, ball)) {
      found.accept(new DistanceBins.Bin(BINS + site, node.drops(), node.weight(), 0, 0));
    } else if (node.isLeaf()) {
      scan(reader.places(node), site, found);
    } else {
      visit(reader, reader.left(node), found);
      visit(reader, reader.right(node), found);
    }
  }

  private boolean isNearestToAll(int site, double chord, BoundingBall ball) {
    int second = tree.nearestExcept(ball.centre(), 0, site);
    return second < 0
        || chord(second, ball.centre())
            > Slack.widen(space, chord + 2 * ball.chord(), Slack.CHORD_SUM);
  }

  /// @param site a guess at the first place's site
  private void scan(SegmentLeaf leaf, int site, Consumer<DistanceBins.Bin> found) {
    var places = new Points(space, leaf.coordinates());
    var vector = new double[space.components()];
    for (int place = 0; place < leaf.size(); place++) {
      space.embed(leaf.coordinates(), places.offset(place), vector, 0);
      if (chord(site, vector) < innerChord) {
        continue;
      }
      site = tree.nearest(vector, 0);
      double chord = chord(site, vector);
      if (chord < innerChord) {
        continue;
      }
      double distance = Double.POSITIVE_INFINITY;
      if (chord <= outerChord || space.isTooShortForChords(chord * chord)) {
        site = nearest.to(places, place);
        distance = places.distance(place, sites, site);
      }
      if (distance > high) {
        found.accept(
            new DistanceBins.Bin(
                BINS + tally.siteOf(places, place, site),
                leaf.count(place),
                leaf.weight(place),
                0,
                0));
      } else if (distance >= low) {
        int bin =
            distance == high ? BINS - 1 : (int) ((distance - low) / (high - low) * (BINS - 1));
        found.accept(
            new DistanceBins.Bin(bin, leaf.count(place), leaf.weight(place), distance, distance));
      }
    }
  }

  private double chord(int site, double[] vector) {
    return Math.sqrt(vectors.squaredChord(site, vector, 0));
  }
}
