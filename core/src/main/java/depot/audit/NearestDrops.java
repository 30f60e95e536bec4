package depot.audit;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.index.SegmentReader;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/// Finds the nearest drop in each orthant around some points, within a given distance. Those are
/// the drops that a site could stand at instead of the point.
///
/// A finding's distance is the limit minus its true distance, both as chords. So
/// [AuditResult#merge], which keeps the greatest, keeps the nearest.
public final class NearestDrops {
  private final Points points;
  private final Space space;
  private final Vectors vectors;
  private final double maxChord;
  private final int axes;
  private final double[] place;

  /// For each point and orthant: the squared chord to beat, and the drop that set it.
  private final double[] squaredChords;

  private final double[] drops;

  private NearestDrops(Points points, double maxChord) {
    this.points = points;
    this.space = points.space();
    this.vectors = Vectors.of(points);
    this.maxChord = maxChord;
    this.axes = space.axes();
    this.place = new double[space.components()];
    this.squaredChords = new double[points.size() << axes];
    this.drops = new double[squaredChords.length * axes];
    Arrays.fill(squaredChords, maxChord * maxChord);
  }

  public static AuditResult of(
      Points points, double within, int partition, List<Segment> segments) {
    var nearest = new NearestDrops(points, points.space().toChord(within));
    int[] all = IntStream.range(0, points.size()).toArray();
    for (Segment segment : segments) {
      SegmentReader reader = segment.reader();
      reader.root().ifPresent(root -> nearest.visit(reader, root, all));
    }
    return nearest.result(partition);
  }

  private void visit(SegmentReader reader, SegmentNode node, int[] inherited) {
    int[] near = near(BoundingBall.around(node, space), inherited);
    if (near.length == 0) {
      return;
    }
    if (node.isLeaf()) {
      scan(reader.places(node), near);
    } else {
      visit(reader, reader.left(node), near);
      visit(reader, reader.right(node), near);
    }
  }

  private int[] near(BoundingBall ball, int[] inherited) {
    double limit = (maxChord + ball.chord()) * (maxChord + ball.chord());
    var near = new int[inherited.length];
    int count = 0;
    for (int point : inherited) {
      near[count] = point;
      count += vectors.squaredChord(point, ball.centre(), 0) <= limit ? 1 : 0;
    }
    return Arrays.copyOf(near, count);
  }

  private void scan(SegmentLeaf leaf, int[] near) {
    double[] places = leaf.coordinates();
    for (int offset = 0; offset < leaf.size() * axes; offset += axes) {
      space.embed(places, offset, place, 0);
      for (int point : near) {
        double square = vectors.squaredChord(point, place, 0);
        if (square < maxChord * maxChord) {
          offer(point, square, places, offset);
        }
      }
    }
  }

  private void offer(int point, double square, double[] places, int offset) {
    int slot = point;
    for (int axis = 0; axis < axes; axis++) {
      slot = slot << 1 | (places[offset + axis] < points.coordinate(point, axis) ? 1 : 0);
    }
    if (square < squaredChords[slot]) {
      squaredChords[slot] = square;
      System.arraycopy(places, offset, drops, slot * axes, axes);
    }
  }

  private AuditResult result(int partition) {
    var findings = new ArrayList<AuditResult.Finding>();
    for (int slot = 0; slot < squaredChords.length; slot++) {
      if (squaredChords[slot] < maxChord * maxChord) {
        double depth = Math.max(0, maxChord - Math.sqrt(squaredChords[slot]));
        double[] drop = Arrays.copyOfRange(drops, slot * axes, (slot + 1) * axes);
        int orthant = slot & ((1 << axes) - 1);
        findings.add(new AuditResult.Finding(slot >> axes, orthant, depth, drop, partition));
      }
    }
    return new AuditResult(findings);
  }
}
