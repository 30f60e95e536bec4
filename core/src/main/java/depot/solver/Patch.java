package depot.solver;

import java.util.Arrays;

/// A few neighbouring sites and the drops of their cells, cut out so that the sites can be moved
/// while all others stand still. For one thread, which loads one patch after another.
///
/// A position is four components for each site, as offsets from the first site in units of the
/// radius. So floats are exact enough wherever the patch lies, and the loop that finds each drop's
/// nearest site is one that the compiler turns into vector instructions.
final class Patch {
  /// A distance and a site share one `int`, the site in these bits, so that one `min` finds both.
  private static final int SITE_BITS = 63;

  private static final int OUTSIDE = SITE_BITS;
  static final int MOST_SITES = OUTSIDE - 1;

  private float[] x = {};
  private float[] y = {};
  private float[] z = {};
  private float[] w = {};
  private int[] outside = {};
  private int[] nearest = {};
  private int[] costly = {};
  private int size;
  private double[] origin = {};
  private double unit;
  private boolean[] member = {};

  /// Cuts out the cells of these sites, and returns their position.
  ///
  /// @param nearest drops nearer to their site than this are left out, unless they are of the base
  double[] load(Cells cells, int[] sites, boolean baseOnly, double least) {
    origin = cells.site(sites[0]);
    unit = cells.unit();
    if (member.length < cells.count() + 1) {
      member = new boolean[cells.count() + 1];
    }
    int drops = 0;
    for (int site : sites) {
      member[site + 1] = true;
      drops += cells.cell(site).size;
    }
    reserve(drops);
    size = 0;
    var position = new double[4 * sites.length];
    for (int i = 0; i < sites.length; i++) {
      for (int component = 0; component < origin.length; component++) {
        position[4 * i + component] = (cells.site(sites[i])[component] - origin[component]) / unit;
      }
      append(cells.cell(sites[i]), position, 4 * i, baseOnly, (float) (least * least));
    }
    for (int site : sites) {
      member[site + 1] = false;
    }
    return position;
  }

  private void reserve(int drops) {
    if (x.length < drops) {
      x = new float[2 * drops];
      y = new float[2 * drops];
      z = new float[2 * drops];
      w = new float[2 * drops];
      outside = new int[2 * drops];
      nearest = new int[2 * drops];
      costly = new int[2 * drops];
    }
  }

  private void append(Cells.Cell cell, double[] position, int at, boolean baseOnly, float least) {
    float[] rows = cell.rows;
    for (int row = 0; row < cell.size * Cells.Cell.STRIDE; row += Cells.Cell.STRIDE) {
      x[size] = rows[row] + (float) position[at];
      y[size] = rows[row + 1] + (float) position[at + 1];
      z[size] = rows[row + 2] + (float) position[at + 2];
      w[size] = rows[row + 3] + (float) position[at + 3];
      float square = member[(int) rows[row + 6] + 1] ? Float.MAX_VALUE : rows[row + 5];
      outside[size] = Float.floatToRawIntBits(square) | OUTSIDE;
      size += rows[row + 4] >= least && (!baseOnly || rows[row + 7] > 0) ? 1 : 0;
    }
  }

  /// The vector of one site of a position.
  double[] vector(double[] position, int site) {
    return Arrows.plus(origin, unit, Arrays.copyOfRange(position, 4 * site, 4 * site + 4));
  }

  /// The total cost of the drops.
  ///
  /// @param gradient takes its slope
  /// @param stiffness takes an estimate of its curvature at each site
  double cost(double[] position, Penalty penalty, double[] gradient, double[] stiffness) {
    System.arraycopy(outside, 0, nearest, 0, size);
    for (int at = 0; at < position.length; at += 4) {
      approach(
          at / 4,
          (float) position[at],
          (float) position[at + 1],
          (float) position[at + 2],
          (float) position[at + 3]);
    }
    double free = penalty.free();
    double scale = penalty.scale();
    int freeBits = Float.floatToRawIntBits((float) free);
    int count = 0;
    for (int drop = 0; drop < size; drop++) {
      costly[count] = drop;
      count += freeBits - nearest[drop] >>> 31;
    }
    Arrays.fill(gradient, 0);
    Arrays.fill(stiffness, 0);
    double power = penalty.steepness() + 1;
    double cost = 0;
    for (int i = 0; i < count; i++) {
      int drop = costly[i];
      double excess = (Float.intBitsToFloat(nearest[drop] & ~SITE_BITS) - free) * scale;
      double wall = penalty.wall(excess);
      cost += excess * excess * (1 + wall);
      int site = nearest[drop] & SITE_BITS;
      if (site != OUTSIDE) {
        double pull = 4 * scale * excess * (1 + power * wall);
        gradient[4 * site] += pull * (position[4 * site] - x[drop]);
        gradient[4 * site + 1] += pull * (position[4 * site + 1] - y[drop]);
        gradient[4 * site + 2] += pull * (position[4 * site + 2] - z[drop]);
        gradient[4 * site + 3] += pull * (position[4 * site + 3] - w[drop]);
        stiffness[site] += 4 * scale * scale * (1 + power * (2 * power - 1) * wall);
      }
    }
    return cost;
  }

  private void approach(int site, float atX, float atY, float atZ, float atW) {
    float[] x = this.x, y = this.y, z = this.z, w = this.w;
    int[] nearest = this.nearest;
    for (int drop = 0, size = this.size; drop < size; drop++) {
      float dx = x[drop] - atX;
      float dy = y[drop] - atY;
      float dz = z[drop] - atZ;
      float dw = w[drop] - atW;
      int bits = Float.floatToRawIntBits(dx * dx + dy * dy + dz * dz + dw * dw);
      nearest[drop] = Math.min(nearest[drop], (bits & ~SITE_BITS) | site);
    }
  }
}
