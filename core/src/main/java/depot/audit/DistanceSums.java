package depot.audit;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.index.SegmentReader;
import depot.spatial.Slack;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Adds up weight × distance over the drops that are nearest to each site. It reads every place
/// that counts.
///
/// Apart from rounding, a sum is never too low, and at most 2·[#MAX_PLANE_ERROR] too high.
public final class DistanceSums {
  /// A leaf of one site is measured on its [TangentPlane] if that errs by less than this share.
  private static final double MAX_PLANE_ERROR = 2e-4;

  /// Up to this chord, two terms of the series give an arc to 5e-9 of itself.
  private static final double MAX_SERIES_CHORD_METRES = 200_000;

  private static final double ARC_CUBIC = 1 / (24 * Sphere.RADIUS_METRES * Sphere.RADIUS_METRES);

  private final Points sites;
  private final Vectors vectors;
  private final Space space;
  private final SegmentReader reader;
  private final double[] sums;
  private final double[] vector;

  private final double beyond;
  private final double within;

  private DistanceSums(
      Points sites, Vectors vectors, Segment segment, double[] sums, double beyond, double within) {
    this.beyond = beyond;
    this.within = within;
    this.sites = sites;
    this.vectors = vectors;
    this.space = sites.space();
    this.reader = segment.reader();
    this.sums = sums;
    this.vector = new double[space.components()];
  }

  /// For each site, in thousandths of a weight times the unit of length; and then the thousandths
  /// that counted.
  ///
  /// @param beyond only the drops that are farther than this count
  /// @param within and no farther than this
  public static double[] of(
      Points sites, Iterable<Segment> segments, double beyond, double within) {
    var sums = new double[sites.size() + 1];
    Vectors vectors = Vectors.of(sites);
    int[] all = IntStream.range(0, sites.size()).toArray();
    for (Segment segment : segments) {
      var walk = new DistanceSums(sites, vectors, segment, sums, beyond, within);
      walk.reader.root().ifPresent(root -> walk.visit(root, all));
    }
    return sums;
  }

  /// @param inherited has the nearest site of every place under the node, in the sites' order
  private void visit(SegmentNode node, int[] inherited) {
    BoundingBall ball = BoundingBall.around(node, space);
    int[] near = inherited.length == 1 ? inherited : mayBeNearest(ball, inherited);
    double square = Double.POSITIVE_INFINITY;
    for (int site : near) {
      square = Math.min(square, vectors.squaredChord(site, ball.centre(), 0));
    }
    double chord = Math.sqrt(square);
    double slack = ball.chord() + Slack.CHECKABLE * chord;
    double least = space.toDistance(Math.max(0, chord - slack));
    double most = space.toDistance(chord + slack);
    if (most <= beyond || least > within) {
      return;
    }
    if (!node.isLeaf()) {
      visit(reader.left(node), near);
      visit(reader.right(node), near);
    } else if (near.length > 1
        || space != Space.GEO
        || least <= beyond
        || most > within
        || !addOnPlane(node, ball, near[0])) {
      addExactly(reader.placesInAnyOrder(node), near);
    }
  }

  /// Leaves out the sites for which the whole ball is beyond their bisector with the one that is
  /// nearest to its centre.
  private int[] mayBeNearest(BoundingBall ball, int[] inherited) {
    int nearest = inherited[0];
    double least = Double.POSITIVE_INFINITY;
    for (int site : inherited) {
      double square = vectors.squaredChord(site, ball.centre(), 0);
      nearest = square < least ? site : nearest;
      least = Math.min(least, square);
    }
    double reach = Slack.widen(space, ball.chord(), Slack.CHORD_SUM);
    var near = new int[inherited.length];
    int count = 0;
    for (int site : inherited) {
      double gap = Math.sqrt(vectors.squaredChord(site, vectors.values(), vectors.offset(nearest)));
      if (vectors.squaredChord(site, ball.centre(), 0)
          <= (least + 2 * reach * gap + reach * reach) * Slack.CHORD_SUM) {
        near[count++] = site;
      }
    }
    return count == near.length ? inherited : Arrays.copyOf(near, count);
  }

  private boolean addOnPlane(SegmentNode node, BoundingBall ball, int site) {
    var plane = new TangentPlane(node, ball);
    double chord = Math.sqrt(vectors.squaredChord(site, ball.centre(), 0));
    if (chord + ball.chord() > MAX_SERIES_CHORD_METRES
        || plane.error() > MAX_PLANE_ERROR * (chord - ball.chord())) {
      return false;
    }
    SegmentLeaf leaf = reader.placesInAnyOrder(node);
    double sum = 0;
    for (int place = 0; place < leaf.size(); place++) {
      plane.embed(leaf.coordinates(), 2 * place, vector);
      double square = vectors.squaredChord(site, vector, 0);
      sum += leaf.weight(place) * Math.sqrt(square) * (1 + ARC_CUBIC * square);
    }
    sums[site] += sum + node.weight() * plane.error();
    sums[sites.size()] += (double) node.weight();
    return true;
  }

  private void addExactly(SegmentLeaf leaf, int[] near) {
    double[] places = leaf.coordinates();
    for (int place = 0; place < leaf.size(); place++) {
      int at = place * space.axes();
      space.embed(places, at, vector, 0);
      int nearest = near[0];
      double least = vectors.squaredChord(nearest, vector, 0);
      for (int i = 1; i < near.length; i++) {
        double square = vectors.squaredChord(near[i], vector, 0);
        if (square < least) {
          least = square;
          nearest = near[i];
        }
      }
      double distance = Math.sqrt(least);
      if (space.isTooShortForChords(least)) {
        distance = Double.POSITIVE_INFINITY;
        for (int site : near) {
          double exact = space.distance(places, at, sites.coordinates(), sites.offset(site));
          nearest = exact < distance ? site : nearest;
          distance = Math.min(distance, exact);
        }
      } else if (space == Space.GEO) {
        distance =
            distance > MAX_SERIES_CHORD_METRES
                ? space.toDistance(distance)
                : distance * (1 + ARC_CUBIC * least);
      }
      if (distance > beyond && distance <= within) {
        sums[nearest] += leaf.weight(place) * distance;
        sums[sites.size()] += (double) leaf.weight(place);
      }
    }
  }
}
