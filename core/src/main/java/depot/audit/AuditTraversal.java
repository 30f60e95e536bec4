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
/// some place under it. A node is left unopened if no place in it can be the farthest so far and,
/// in a counting audit, one candidate is nearest to them all. So only leaves on the border between
/// sites, or near the radius of one, are ever read.
///
/// Where a segment's drops are sparser than the sites, filtering stops paying, and each drop looks
/// its site up in a tree of them all.
final class AuditTraversal {
  /// A k-d tree query costs about as much as trying this many candidates.
  private static final int MAX_CANDIDATES_TO_SCAN = 256;

  /// With more candidates than this per drop, k-d tree queries are cheaper than filtering a
  /// subtree.
  private static final int MAX_CANDIDATES_PER_DROP = 4;

  private final AuditRequest audit;
  private final Points sites;
  private final Space space;
  private final double[] vectors;
  private final int components;
  private final boolean counts;
  private final FarthestDrops farthest;
  private final double[] place;
  private final double[] squaredChords;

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
    this.squaredChords = new double[sites.size()];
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
    if ((!counts || to - from == 1) && !mayHoldFartherDrop(ball, from, to)) {
      farthest.count(nearest, node.drops());
    } else if (to - from > MAX_CANDIDATES_TO_SCAN
        && (node.isLeaf() || to - from > MAX_CANDIDATES_PER_DROP * node.drops())) {
      lookUp(reader, node, from, to);
    } else if (node.isLeaf()) {
      scan(reader.places(node), from, to);
    } else {
      SegmentNode left = reader.left(node);
      SegmentNode right = reader.right(node);
      BoundingBall leftBall = BoundingBall.around(left, space);
      BoundingBall rightBall = BoundingBall.around(right, space);
      // The farther half goes first, as its far drops may let the other half be skipped.
      if (squaredChord(nearest, leftBall.centre()) > squaredChord(nearest, rightBall.centre())) {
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
      squaredChords[i] = squaredChord(candidates[from + i], ball.centre());
      best = squaredChords[i] < squaredChords[best] ? i : best;
    }
    int nearest = candidates[from + best];
    int end = to;
    candidates[end++] = nearest;
    for (int i = 0; i < to - from; i++) {
      int site = candidates[from + i];
      if (i != best
          && !isBehindBisector(ball, site, squaredChords[i], nearest, squaredChords[best])) {
        candidates[end++] = site;
      }
    }
    return end;
  }

  /// Whether the whole ball is on the nearest site's side of the plane midway to another site. The
  /// centre is (a² − b²) / 2|ab| from that plane; the 1e-12 outweighs the rounding of the squares.
  private boolean isBehindBisector(
      BoundingBall ball, int site, double square, int nearest, double minSquared) {
    double apart =
        Math.sqrt(
            Vectors.squaredChord(
                vectors, site * components, vectors, nearest * components, components));
    double embeddingMargin = 4 * space.embeddingError() * (Math.sqrt(square) + ball.chord());
    return square * (1 - 1e-12) - minSquared > 2 * ball.chord() * apart + embeddingMargin;
  }

  /// The farthest drop of any sector is within the site's radius, so that radius is exact whichever
  /// sector the ball is compared with.
  private boolean mayHoldFartherDrop(BoundingBall ball, int from, int to) {
    double maxChord =
        Math.sqrt(squaredChord(candidates[from], ball.centre())) * (1 + 1e-12) + ball.chord();
    for (int i = from; i < to; i++) {
      if (maxChord * maxChord > farthest.farthestSoFar(candidates[i], ball.middle(), 0)) {
        return true;
      }
    }
    return false;
  }

  private void scan(SegmentLeaf leaf, int from, int to) {
    double[] places = leaf.coordinates();
    double threshold = farthest.threshold();
    int site = candidates[from];
    for (int index = 0, offset = 0; index < leaf.size(); index++, offset += space.axes()) {
      space.embed(places, offset, place, 0);
      // Neighbours in Z-order mostly share a site, and any site within the threshold ends the
      // search.
      double minSquared = squaredChord(site, place);
      for (int i = from; i < to && minSquared > threshold; i++) {
        double square = squaredChord(candidates[i], place);
        if (square < minSquared) {
          minSquared = square;
          site = candidates[i];
        }
      }
      offer(leaf, index, site, minSquared, from, to);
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
      int site = tree.nearEnough(place, 0, farthest.threshold());
      offer(leaf, index, site, squaredChord(site, place), from, to);
    }
  }

  /// Records the current place. `site` is the nearest by chords, which is checked if they are
  /// short.
  private void offer(SegmentLeaf leaf, int index, int site, double minSquared, int from, int to) {
    double[] places = leaf.coordinates();
    int offset = index * space.axes();
    if (space.isTooShortForChords(minSquared)) {
      site = nearestByDistance(places, offset, from, to);
      minSquared =
          space.accurateSquaredChord(
              minSquared, places, offset, sites.coordinates(), sites.offset(site));
    }
    if (minSquared > farthest.threshold()) {
      farthest.offer(site, minSquared, places, offset);
      farthest.count(site, leaf.count(index));
    }
  }

  private int nearestByDistance(double[] places, int offset, int from, int to) {
    int nearest = candidates[from];
    double minSquared = Double.POSITIVE_INFINITY;
    for (int i = from; i < to; i++) {
      int site = candidates[i];
      double square =
          space.accurateSquaredChord(
              squaredChord(site, place), places, offset, sites.coordinates(), sites.offset(site));
      if (square < minSquared) {
        minSquared = square;
        nearest = site;
      }
    }
    return nearest;
  }

  private double squaredChord(int site, double[] vector) {
    return Vectors.squaredChord(vectors, site * components, vector, 0, components);
  }
}
