package depot.audit;

import depot.geometry.Space;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.index.SegmentReader;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;

/// Follows a counting audit, and finds each site's nearest drop and a stratified sample of the
/// distances from drops to their sites. Of each run of `stride` drops that the audit counts, one is
/// sampled at random.
final class DistanceSurvey {
  /// A subtree whose drops are all one site's, and none of them nearer to it than `minChord`.
  private record Subtree(SegmentNode node, int site, double minChord) {}

  private final AuditRequest audit;
  private final Space space;
  private final long stride;
  private final SplittableRandom random;
  private final DoubleStream.Builder sample = DoubleStream.builder();
  private final double[] nearest;
  private final double[] nearestChords;
  private final List<Subtree> unopened = new ArrayList<>();
  private long counted;
  private long stratum;
  private long nextSampled;

  DistanceSurvey(AuditRequest audit, long seed) {
    this.audit = audit;
    this.space = audit.sites().space();
    this.stride = audit.sampleStride();
    this.random = new SplittableRandom(seed);
    this.nextSampled = random.nextLong(stride);
    this.nearest = new double[audit.sites().size()];
    Arrays.fill(nearest, Double.POSITIVE_INFINITY);
    this.nearestChords = nearest.clone();
  }

  /// The drops at one place, which a site serves.
  ///
  /// @param minChord the place is no nearer to the site
  void add(int site, SegmentLeaf leaf, int index, double minChord) {
    if (minChord <= nearestChords[site]) {
      offer(site, leaf, index);
    }
    for (counted += leaf.count(index); nextSampled < counted; advance()) {
      sample.add(distance(site, leaf, index));
    }
  }

  /// The drops of a subtree, all of which one site serves.
  void add(int site, SegmentReader reader, SegmentNode node, BoundingBall ball) {
    Subtree subtree = subtree(site, node, ball);
    if (mayBeNearer(subtree)) {
      unopened.add(subtree);
    }
    long first = counted;
    for (counted += node.drops(); nextSampled < counted; advance()) {
      sample.add(distanceAtRank(site, reader, node, nextSampled - first));
    }
  }

  /// Searches the segment's unopened subtrees, the nearest first, so that most stay unopened.
  void finishSegment(SegmentReader reader) {
    unopened.removeIf(subtree -> !mayBeNearer(subtree));
    unopened.sort(Comparator.comparingDouble(Subtree::minChord));
    for (Subtree subtree : unopened) {
      search(reader, subtree);
    }
    unopened.clear();
  }

  double nearest(int site) {
    return nearest[site];
  }

  /// In ascending order.
  double[] sample() {
    return sample.build().sorted().toArray();
  }

  private void advance() {
    nextSampled = ++stratum * stride + random.nextLong(stride);
  }

  private void search(SegmentReader reader, Subtree subtree) {
    if (!mayBeNearer(subtree)) {
      return;
    }
    if (subtree.node.isLeaf()) {
      SegmentLeaf leaf = reader.places(subtree.node);
      for (int index = 0; index < leaf.size(); index++) {
        offer(subtree.site, leaf, index);
      }
      return;
    }
    SegmentNode leftNode = reader.left(subtree.node);
    SegmentNode rightNode = reader.right(subtree.node);
    Subtree left = subtree(subtree.site, leftNode, BoundingBall.around(leftNode, space));
    Subtree right = subtree(subtree.site, rightNode, BoundingBall.around(rightNode, space));
    search(reader, left.minChord <= right.minChord ? left : right);
    search(reader, left.minChord <= right.minChord ? right : left);
  }

  private Subtree subtree(int site, SegmentNode node, BoundingBall ball) {
    Vectors sites = audit.vectors();
    double toCentre = Math.sqrt(sites.squaredChord(site, ball.centre(), 0));
    return new Subtree(node, site, toCentre * (1 - 1e-12) - ball.chord());
  }

  private boolean mayBeNearer(Subtree subtree) {
    return subtree.minChord <= nearestChords[subtree.site];
  }

  private void offer(int site, SegmentLeaf leaf, int index) {
    double chord = nearestChords[site];
    if (audit.minSquaredChord(site, leaf.coordinates(), index * space.axes()) <= chord * chord) {
      double distance = distance(site, leaf, index);
      if (distance < nearest[site]) {
        nearest[site] = distance;
        nearestChords[site] = space.toChord(distance);
      }
    }
  }

  private double distanceAtRank(int site, SegmentReader reader, SegmentNode node, long rank) {
    while (!node.isLeaf()) {
      SegmentNode left = reader.left(node);
      node = rank < left.drops() ? left : reader.right(node);
      rank -= rank < left.drops() ? 0 : left.drops();
    }
    SegmentLeaf leaf = reader.places(node);
    int index = 0;
    for (; rank >= leaf.count(index); index++) {
      rank -= leaf.count(index);
    }
    return distance(site, leaf, index);
  }

  private double distance(int site, SegmentLeaf leaf, int index) {
    return space.distance(
        leaf.coordinates(),
        index * space.axes(),
        audit.sites().coordinates(),
        audit.sites().offset(site));
  }
}
