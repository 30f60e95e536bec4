package depot.audit;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.index.SegmentReader;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.Arrays;

/// The filtering algorithm of Kanungo and others, turned to finding the farthest drops.
///
/// Going down a segment's tree, each node keeps only the *candidates*: sites that may be nearest to
/// some place under it. A node is left unopened if no place in it can set a record and, in a tally,
/// one candidate has them all. So only leaves on the border between sites, or on the rim of one,
/// are ever read.
///
/// Where a segment's drops are sparser than the sites, filtering stops paying, and each drop looks
/// its site up in a tree of them all.
final class AuditTraversal {
  /// A look-up costs about as much as trying so many candidates.
  private static final int MANY_CANDIDATES = 256;

  /// With more for each of its drops, filtering down a subtree would cost more still.
  private static final int CANDIDATES_FOR_A_DROP = 4;

  private final AuditRequest audit;
  private final Points sites;
  private final Space space;
  private final double[] vectors;
  private final int components;
  private final boolean counts;
  private final FarthestDrops farthest;
  private final double[] place;
  private final double[] squares;

  /// The candidates of every node on the current path, each node's after its parent's.
  private int[] candidates;

  AuditTraversal(AuditRequest audit, FarthestDrops farthest) {
    this.audit = audit;
    this.sites = audit.sites();
    this.space = sites.space();
    this.vectors = audit.vectors().values();
    this.components = space.components();
    this.counts = audit.counts();
    this.farthest = farthest;
    this.place = new double[components];
    this.squares = new double[sites.size()];
    this.candidates = new int[2 * sites.size()];
    Arrays.setAll(candidates, site -> site);
  }

  void visit(Segment segment) {
    SegmentReader reader = segment.reader();
    reader
        .root()
        .ifPresent(root -> visit(reader, root, BoundingBall.around(root, space), 0, sites.size()));
  }

  private void visit(
      SegmentReader reader, SegmentNode node, BoundingBall ball, int inheritedFrom, int from) {
    int to = filter(ball, inheritedFrom, from);
    int nearest = candidates[from];
    if ((!counts || to - from == 1) && !maySetRecord(ball, from, to)) {
      farthest.count(nearest, node.drops());
    } else if (to - from > MANY_CANDIDATES
        && (node.isLeaf() || to - from > CANDIDATES_FOR_A_DROP * node.drops())) {
      lookUp(reader, node, from, to);
    } else if (node.isLeaf()) {
      scan(reader.places(node), from, to);
    } else {
      SegmentNode left = reader.left(node);
      SegmentNode right = reader.right(node);
      BoundingBall leftBall = BoundingBall.around(left, space);
      BoundingBall rightBall = BoundingBall.around(right, space);
      // The farther half goes first, as its records may spare the other.
      if (square(nearest, leftBall.centre()) > square(nearest, rightBall.centre())) {
        visit(reader, left, leftBall, from, to);
        visit(reader, right, rightBall, from, to);
      } else {
        visit(reader, right, rightBall, from, to);
        visit(reader, left, leftBall, from, to);
      }
    }
  }

  /// Appends those of the candidates in `[from, to)` that matter in the ball, the one nearest its
  /// centre first, and returns where they end.
  private int filter(BoundingBall ball, int from, int to) {
    if (2 * to - from > candidates.length) {
      candidates = Arrays.copyOf(candidates, 2 * (2 * to - from));
    }
    int best = 0;
    for (int i = 0; i < to - from; i++) {
      squares[i] = square(candidates[from + i], ball.centre());
      best = squares[i] < squares[best] ? i : best;
    }
    int nearest = candidates[from + best];
    int end = to;
    candidates[end++] = nearest;
    for (int i = 0; i < to - from; i++) {
      int site = candidates[from + i];
      if (i != best && !isBehindBisector(ball, site, squares[i], nearest, squares[best])) {
        candidates[end++] = site;
      }
    }
    return end;
  }

  /// Whether the whole ball is on the nearest site's side of the plane midway to another site. The
  /// centre is (a² − b²) / 2|ab| from that plane; the 1e-12 outweighs the rounding of the squares.
  private boolean isBehindBisector(
      BoundingBall ball, int site, double square, int nearest, double least) {
    double apart =
        Math.sqrt(
            Vectors.squaredChord(
                vectors, site * components, vectors, nearest * components, components));
    double blur = 4 * space.embeddingError() * (Math.sqrt(square) + ball.chord());
    return square * (1 - 1e-12) - least > 2 * ball.chord() * apart + blur;
  }

  /// A record in any sector is at most the site's radius, so that radius is exact whichever sector
  /// the ball is held against.
  private boolean maySetRecord(BoundingBall ball, int from, int to) {
    double reach = Math.sqrt(square(candidates[from], ball.centre())) * (1 + 1e-12) + ball.chord();
    for (int i = from; i < to; i++) {
      if (reach * reach > farthest.record(candidates[i], ball.middle(), 0)) {
        return true;
      }
    }
    return false;
  }

  private void scan(SegmentLeaf leaf, int from, int to) {
    double[] places = leaf.coordinates();
    double floor = farthest.floor();
    int site = candidates[from];
    for (int index = 0, offset = 0; index < leaf.size(); index++, offset += space.axes()) {
      space.embed(places, offset, place, 0);
      // Neighbours in Z-order mostly share a site, and any site within the floor ends the search.
      double least = square(site, place);
      for (int i = from; i < to && least > floor; i++) {
        double square = square(candidates[i], place);
        if (square < least) {
          least = square;
          site = candidates[i];
        }
      }
      note(leaf, index, site, least, from, to);
    }
  }

  private void lookUp(SegmentReader reader, SegmentNode node, int from, int to) {
    if (!node.isLeaf()) {
      lookUp(reader, reader.left(node), from, to);
      lookUp(reader, reader.right(node), from, to);
      return;
    }
    KdTree tree = audit.tree();
    SegmentLeaf leaf = reader.places(node);
    for (int index = 0; index < leaf.size(); index++) {
      space.embed(leaf.coordinates(), index * space.axes(), place, 0);
      int site = tree.nearEnough(place, 0, farthest.floor());
      note(leaf, index, site, square(site, place), from, to);
    }
  }

  /// Takes the place in hand, with the site that chords make the nearest.
  private void note(SegmentLeaf leaf, int index, int site, double least, int from, int to) {
    double[] places = leaf.coordinates();
    int offset = index * space.axes();
    if (space.isBlurred(least)) {
      site = nearestByDistance(places, offset, from, to);
      least = space.sharpen(least, places, offset, sites.coordinates(), sites.offset(site));
    }
    if (least > farthest.floor()) {
      farthest.offer(site, least, places, offset);
      farthest.count(site, leaf.count(index));
    }
  }

  private int nearestByDistance(double[] places, int offset, int from, int to) {
    int nearest = candidates[from];
    double least = Double.POSITIVE_INFINITY;
    for (int i = from; i < to; i++) {
      int site = candidates[i];
      double square =
          space.sharpen(
              square(site, place), places, offset, sites.coordinates(), sites.offset(site));
      if (square < least) {
        least = square;
        nearest = site;
      }
    }
    return nearest;
  }

  private double square(int site, double[] vector) {
    return Vectors.squaredChord(vectors, site * components, vector, 0, components);
  }
}
