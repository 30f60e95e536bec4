package depot.audit;

import depot.coreset.BoxTraversal;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.spatial.CellBoxes;
import depot.spatial.Slack;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/// Counts the drops in each of some boxes, and finds for each site the farthest and the nearest
/// drop of the boxes that list it. Each box must hold a drop of the cut, so that the boxes alone
/// show how far and how near those are at least, and most subtrees stay unopened.
public final class TripAudit {
  /// @param boxes those that hold drops, ascending
  /// @param drops how many each holds
  /// @param trips for each site, its farthest drop and the distance of its nearest. Their counts
  ///   mean nothing
  @SuppressWarnings("ArrayRecordComponent")
  public record Result(int[] boxes, long[] drops, AuditResult trips) {
    public static final Result NONE = new Result(new int[0], new long[0], AuditResult.NONE);

    public Result merge(Result other) {
      var both = new int[boxes.length + other.boxes.length];
      var counts = new long[both.length];
      int size = 0;
      for (int a = 0, b = 0; a < boxes.length || b < other.boxes.length; size++) {
        int mine = a < boxes.length ? boxes[a] : Integer.MAX_VALUE;
        int theirs = b < other.boxes.length ? other.boxes[b] : Integer.MAX_VALUE;
        both[size] = Math.min(mine, theirs);
        counts[size] = (mine <= theirs ? drops[a++] : 0) + (theirs <= mine ? other.drops[b++] : 0);
      }
      return new Result(
          Arrays.copyOf(both, size), Arrays.copyOf(counts, size), trips.merge(other.trips));
    }
  }

  private final Points sites;
  private final Points corners;
  private final int[] boxStarts;
  private final int[] rowSites;
  private final Space space;
  private final Vectors vectors;

  /// For each site, a chord that its farthest drop reaches, and one that its nearest is within.
  private final double[] farAtLeast;

  private final double[] nearAtMost;

  /// The rows whose box may hold either.
  private final BitSet extreme = new BitSet();

  /// @param corners the least and the greatest of each box, ordered as [CellBoxes] are
  /// @param boxStarts the first row of each box, and then the number of rows
  /// @param rowSites the site of each row
  public TripAudit(Points sites, Points corners, int[] boxStarts, int[] rowSites) {
    int boxes = boxStarts.length - 1;
    if (sites.space().axes() != 2
        || corners.size() != 2 * boxes
        || !CellBoxes.areInOrder(corners.coordinates())
        || boxStarts[0] != 0
        || boxStarts[boxes] != rowSites.length
        || IntStream.range(0, boxes).anyMatch(box -> boxStarts[box] >= boxStarts[box + 1])
        || Arrays.stream(rowSites).anyMatch(site -> site < 0 || site >= sites.size())) {
      throw new IllegalArgumentException(
          "%s boxes with %s rows are out of order or malformed".formatted(boxes, rowSites.length));
    }
    this.sites = sites;
    this.corners = corners;
    this.boxStarts = boxStarts;
    this.rowSites = rowSites;
    this.space = sites.space();
    this.vectors = Vectors.of(sites);
    farAtLeast = new double[sites.size()];
    nearAtMost = new double[sites.size()];
    Arrays.fill(nearAtMost, Double.POSITIVE_INFINITY);
    findExtremeRows();
  }

  public Points sites() {
    return sites;
  }

  public Points corners() {
    return corners;
  }

  public int[] boxStarts() {
    return boxStarts;
  }

  public int[] rowSites() {
    return rowSites;
  }

  public Result run(int partition, List<Segment> segments) {
    return segments.stream()
        .map(segment -> new Walk(segment).result(partition))
        .reduce(Result.NONE, Result::merge);
  }

  private void findExtremeRows() {
    var least = new double[rowSites.length];
    var greatest = new double[rowSites.length];
    for (int box = 0; box + 1 < boxStarts.length; box++) {
      int at = CellBoxes.STRIDE * box;
      BoundingBall ball =
          BoundingBall.around(
              Arrays.copyOfRange(corners.coordinates(), at, at + CellBoxes.STRIDE), space);
      for (int row = boxStarts[box]; row < boxStarts[box + 1]; row++) {
        int site = rowSites[row];
        least[row] = leastChord(site, ball);
        greatest[row] = greatestChord(site, ball);
        farAtLeast[site] = Math.max(farAtLeast[site], least[row]);
        nearAtMost[site] = Math.min(nearAtMost[site], greatest[row]);
      }
    }
    for (int row = 0; row < rowSites.length; row++) {
      extreme.set(
          row,
          greatest[row] >= farAtLeast[rowSites[row]] || least[row] <= nearAtMost[rowSites[row]]);
    }
  }

  private double leastChord(int site, BoundingBall ball) {
    return chord(site, ball.centre()) / Slack.CHORD_SUM - ball.chord();
  }

  private double greatestChord(int site, BoundingBall ball) {
    return (chord(site, ball.centre()) + ball.chord()) * Slack.CHORD_SUM;
  }

  private double chord(int site, double[] vector) {
    return Math.sqrt(vectors.squaredChord(site, vector, 0));
  }

  /// One site's extremes so far. Only drops outside the two chords can change them.
  private final class Extremes {
    final int site;
    double farChord;
    double nearChord;
    double farthest = -1;
    double nearest = Double.POSITIVE_INFINITY;
    double[] farthestDrop = {};

    Extremes(int site) {
      this.site = site;
      farChord = farAtLeast[site];
      nearChord = nearAtMost[site];
    }

    void scan(SegmentLeaf leaf, int from, int to) {
      var vector = new double[space.components()];
      for (int place = from; place < to; place++) {
        space.embed(leaf.coordinates(), 2 * place, vector, 0);
        double chord = chord(site, vector);
        if (Slack.widen(space, chord, Slack.CHORD_SUM) >= farChord
            || chord <= Slack.widen(space, nearChord, Slack.CHORD_SUM)) {
          double distance =
              space.distance(
                  leaf.coordinates(), 2 * place, sites.coordinates(), sites.offset(site));
          if (distance > farthest) {
            farthest = distance;
            farthestDrop = Arrays.copyOfRange(leaf.coordinates(), 2 * place, 2 * place + 2);
          }
          nearest = Math.min(nearest, distance);
          farChord = Math.max(farChord, chord);
          nearChord = Math.min(nearChord, chord);
        }
      }
    }

    /// How far a ball reaches outside the two chords; negative if it lies between them.
    double promise(BoundingBall ball) {
      return Math.max(greatestChord(site, ball) - farChord, nearChord - leastChord(site, ball));
    }
  }

  private final class Walk extends BoxTraversal {

    private final SortedMap<Integer, Extremes> bySite = new TreeMap<>();
    private int[] found = new int[16];
    private long[] drops = new long[16];
    private int size;

    Walk(Segment segment) {
      super(corners.coordinates(), segment);
    }

    Result result(int partition) {
      run();
      List<AuditResult.Finding> trips =
          bySite.values().stream()
              .filter(it -> it.farthest >= 0)
              .map(it ->
                  new AuditResult.Finding(
                      it.site,
                      0,
                      it.farthest,
                      it.farthestDrop,
                      partition,
                      1,
                      Weights.UNIT,
                      it.nearest))
              .toList();
      return new Result(
          Arrays.copyOf(found, size), Arrays.copyOf(drops, size), new AuditResult(trips));
    }

    @Override
    protected void subtree(int box, SegmentNode node) {
      count(box, node.drops());
      forExtremeRows(box, extremes -> search(node, BoundingBall.around(node, space), extremes));
    }

    @Override
    protected void places(int box, SegmentLeaf leaf, int from, int to) {
      for (int place = from; place < to; place++) {
        count(box, leaf.count(place));
      }
      forExtremeRows(box, extremes -> extremes.scan(leaf, from, to));
    }

    private void count(int box, long more) {
      if (size == found.length) {
        found = Arrays.copyOf(found, 2 * size);
        drops = Arrays.copyOf(drops, 2 * size);
      }
      if (size == 0 || found[size - 1] != box) {
        found[size++] = box;
      }
      drops[size - 1] += more;
    }

    private void forExtremeRows(int box, Consumer<Extremes> task) {
      for (int row = boxStarts[box]; row < boxStarts[box + 1]; row++) {
        if (extreme.get(row)) {
          task.accept(bySite.computeIfAbsent(rowSites[row], Extremes::new));
        }
      }
    }

    /// Branch and bound, with the more promising child first.
    private void search(SegmentNode node, BoundingBall ball, Extremes extremes) {
      if (node.drops() == 0 || extremes.promise(ball) < 0) {
        return;
      }
      if (node.isLeaf()) {
        SegmentLeaf leaf = reader.places(node);
        extremes.scan(leaf, 0, leaf.size());
        return;
      }
      SegmentNode[] children = {reader.left(node), reader.right(node)};
      BoundingBall[] balls = {
        BoundingBall.around(children[0], space), BoundingBall.around(children[1], space)
      };
      int first = extremes.promise(balls[0]) >= extremes.promise(balls[1]) ? 0 : 1;
      search(children[first], balls[first], extremes);
      search(children[1 - first], balls[1 - first], extremes);
    }
  }
}
