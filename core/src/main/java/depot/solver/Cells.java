package depot.solver;

import depot.geometry.KdTree;
import java.util.Arrays;

/// The Voronoi cells of some sites, each with a sample of its known drops that is dense where the
/// drops are far from the site, and sparse where they could not matter.
final class Cells {
  private final double[][] sites;
  private final double unit;
  private final KdTree tree;
  private final Cell[] cells;

  /// Which drops to take. Lengths are chords.
  ///
  /// @param base every drop with this spacing is taken
  /// @param rim the spacing at the radius and beyond
  /// @param slope how fast the spacing grows from there towards the site
  record Grading(double radius, double base, double rim, double slope) {
    double spacingAt(double distance) {
      double spacing = rim + slope * (distance < radius ? radius - distance : 0);
      return spacing < base ? spacing : base;
    }
  }

  Cells(WorkingSet known, double[][] sites, Grading grading, Crew crew) {
    this.sites = sites;
    unit = grading.radius();
    tree = new KdTree(Arrows.pack(sites));
    cells = new Cell[sites.length];
    Arrays.setAll(cells, _ -> new Cell());
    crew.forEach(known.bucketCount(), bucket -> sortOut(known.bucket(bucket), grading));
  }

  private void sortOut(Bucket bucket, Grading grading) {
    double farthest = bucket.farthestFrom(sites[tree.nearest(bucket.centre(), 0)]);
    double least = grading.spacingAt(farthest);
    var near = new Ints();
    tree.within(bucket.centre(), 0, Math.max(farthest, 1.15 * unit) + bucket.reach(), near::add);
    for (int drop = 0; drop < bucket.size(); drop++) {
      if (bucket.spacing()[drop] < least) {
        continue;
      }
      int first = -1;
      int second = -1;
      double firstSquare = Double.POSITIVE_INFINITY;
      double secondSquare = Double.POSITIVE_INFINITY;
      for (int i = 0; i < near.size(); i++) {
        double square = bucket.squaredChord(drop, sites[near.get(i)]);
        if (square < firstSquare) {
          second = first;
          secondSquare = firstSquare;
          first = near.get(i);
          firstSquare = square;
        } else if (square < secondSquare) {
          second = near.get(i);
          secondSquare = square;
        }
      }
      if (bucket.spacing()[drop] >= grading.spacingAt(Math.sqrt(firstSquare))) {
        cells[first].add(
            bucket,
            drop,
            sites[first],
            unit,
            firstSquare,
            second,
            secondSquare,
            bucket.spacing()[drop] >= grading.base());
      }
    }
  }

  /// The length that offsets are measured in.
  double unit() {
    return unit;
  }

  int count() {
    return sites.length;
  }

  double[] site(int site) {
    return sites[site];
  }

  Cell cell(int site) {
    return cells[site];
  }

  int drops() {
    return Arrays.stream(cells).mapToInt(cell -> cell.size).sum();
  }

  /// The cells' radii, from the least up.
  double[] radii() {
    return Arrays.stream(cells).mapToDouble(cell -> Math.sqrt(cell.square)).sorted().toArray();
  }

  /// Up to `most` sites round one, nearest first, which is that site itself.
  int[] around(int site, int most, int axes, java.util.function.IntPredicate allowed) {
    var near = new Ints();
    double chord = unit * (1 + Math.pow(most, 1.0 / axes));
    tree.within(
        sites[site],
        0,
        chord,
        other -> {
          if (other != site && allowed.test(other)) near.add(other);
        });
    var keys = new long[near.size() + 1];
    keys[near.size()] = Long.MIN_VALUE | site;
    for (int i = 0; i < near.size(); i++) {
      double square = Arrows.squaredChord(sites[site], sites[near.get(i)]);
      keys[i] = Double.doubleToRawLongBits(square) >>> 32 << 32 | near.get(i);
    }
    Arrays.sort(keys);
    var nearest = new int[Math.min(most, keys.length)];
    Arrays.setAll(nearest, i -> (int) keys[i]);
    return nearest;
  }

  /// The drops nearest to one site. Each is a row: four components of its offset from the site, its
  /// squared distance, then that of the second nearest site, and that site's index.
  static final class Cell {
    static final int STRIDE = 8;

    float[] rows = new float[32 * STRIDE];
    int size;
    int farthest;
    double square;

    synchronized void add(
        Bucket bucket,
        int drop,
        double[] site,
        double unit,
        double own,
        int second,
        double its,
        boolean base) {
      if (size * STRIDE == rows.length) {
        rows = Arrays.copyOf(rows, 2 * rows.length);
      }
      int at = size * STRIDE;
      double scale = 1 / unit;
      for (int component = 0; component < site.length; component++) {
        double offset = bucket.vectors().values()[drop * site.length + component] - site[component];
        rows[at + component] = (float) (offset * scale);
      }
      rows[at + 4] = (float) (own * scale * scale);
      rows[at + 5] = (float) (its * scale * scale);
      rows[at + 6] = second;
      rows[at + 7] = base ? 1 : 0;
      if (own > square) {
        square = own;
        farthest = size;
      }
      size++;
    }
  }
}
