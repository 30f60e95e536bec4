package depot.solver.capacity;

import depot.search.IntList;
import depot.search.cells.Clamp;
import depot.spatial.Vectors;

/// The cells of a [SoftSupply] near one depot, and its shares of them. It spreads its capacity by
/// water-filling: the neediest first, down to one price for each unit of mass.
///
/// It keeps its own copy of those cells, in floats relative to an anchor, so that its loops are
/// vectorised. For one thread at a time.
final class Catchment {
  /// A square's half side, over its half diagonal.
  private static final float RIM_PER_REACH = 0.7f;

  /// A wide cell of strays counts as if they were near its middle.
  private static final double MAX_REACH_RADII = 0.3;

  /// Its list of cells reaches this much farther than it must, and so lasts for several rounds.
  private static final double SKIN_RADII = 0.08;

  private static final float MAX_INSET = 0.4f;
  private static final int MAX_FILLING_STEPS = 20;
  private static final double FILLING_TOLERANCE = 2e-4;

  /// Arrays that one thread uses for one catchment after another.
  static final class Scratch {
    private final IntList near = new IntList();
    private float[][] arrays = new float[RIM_CAP + 1][0];

    /// How many cells are on the rim.
    private int rim;

    private float[][] atLeast(int size) {
      if (size > arrays[0].length) {
        arrays = new float[arrays.length][2 * size];
      }
      return arrays;
    }
  }

  // Positions in a scratch's arrays: for all the cells, and then for those on the rim.
  private static final int NEED = 0;
  private static final int REACHED = 1;
  private static final int GIVE = 2;
  private static final int TERM = 3;
  private static final int DEPTH = 4;
  private static final int STIFFNESS = 5;
  private static final int RIM_X = 6;
  private static final int RIM_Y = 7;
  private static final int RIM_Z = 8;
  private static final int RIM_SLOPE = 9;
  private static final int RIM_NEED = 10;
  private static final int RIM_STIFFNESS = 11;
  private static final int RIM_CAP = 12;

  private final SoftSupply supply;
  private double[] anchor = new double[3];
  private double listedChord;
  private int[] cells = {};

  /// In units of the listed chord.
  private float[] xs = {};

  private float[] ys = {};
  private float[] zs = {};
  private float[] rims = {};
  private float[] masses = {};
  private float[] shares = {};
  private float[] given = {};
  private double price;

  /// Depots that share a town reach the same part of a cell on their rims, so each counts it as
  /// farther by this share of its width.
  private float inset;

  Catchment(SoftSupply supply) {
    this.supply = supply;
  }

  int size() {
    return cells.length;
  }

  /// What a further unit of capacity would save.
  double price() {
    return Math.max(0, price);
  }

  /// Gives the cells its shares, in place of what it gave them. Other threads never see them
  /// without.
  void supply() {
    for (int i = 0; i < cells.length; i++) {
      if (given[i] != shares[i]) {
        supply.needs[cells[i]] += given[i] - shares[i];
        given[i] = shares[i];
      }
    }
  }

  /// Takes back what it gave.
  void withdraw() {
    for (int i = 0; i < cells.length; i++) {
      supply.needs[cells[i]] += given[i];
      given[i] = 0;
    }
  }

  /// After a [SoftSupply#reset].
  void supplyAgain() {
    for (int i = 0; i < cells.length; i++) {
      supply.needs[cells[i]] -= given[i];
    }
  }

  /// Chooses its shares.
  ///
  /// @param values gets what they save, and then what they are worth at the margin, added
  void fill(double[] site, double capacity, Scratch scratch, double[] values) {
    float[][] arrays = measure(site, 0, scratch);
    float[] need = arrays[NEED];
    float[] reached = arrays[REACHED];
    float[] give = arrays[GIVE];
    float[] term = arrays[TERM];
    float[] stiffnesses = arrays[STIFFNESS];
    double inReach = dot(reached, masses, cells.length);
    inset = inReach <= capacity ? 0 : MAX_INSET * (float) (1 - capacity / inReach);
    if (inReach <= capacity) {
      price = 0;
      System.arraycopy(reached, 0, shares, 0, cells.length);
    } else {
      findPrice(need, reached, give, term, capacity);
    }
    SoftSupply.Terms terms = supply.terms();
    for (int i = 0; i < cells.length; i++) {
      float stiffness = stiffnesses[i];
      float cap = terms.maxPrice() * masses[i];
      float after = Math.max(0, need[i] - shares[i]);
      reached[i] = Math.max(0, need[i]) - after;
      give[i] = Math.min(stiffness * after, cap);
      term[i] = Math.min(stiffness * (after + reached[i] / 2), cap);
    }
    values[0] += dot(term, reached, cells.length);
    values[1] += dot(give, shares, cells.length);
  }

  /// Prepares [#cost] for sites within a chord of one.
  void gatherRim(double[] site, double move, float negligible, Scratch scratch) {
    float[][] arrays = measure(site, move, scratch);
    SoftSupply.Terms terms = supply.terms();
    float blur = (float) (terms.blur() * terms.radius() / listedChord);
    float band = (float) (move / listedChord) + blur;
    float paid = (float) price();
    int rim = 0;
    for (int i = 0; i < cells.length; i++) {
      float need = arrays[NEED][i] - paid * arrays[GIVE][i];
      float stiffness = arrays[STIFFNESS][i];
      if (Math.abs(arrays[DEPTH][i]) < band + rims[i]
          && stiffness * need * Math.abs(need) > negligible) {
        arrays[RIM_X][rim] = xs[i];
        arrays[RIM_Y][rim] = ys[i];
        arrays[RIM_Z][rim] = zs[i];
        arrays[RIM_SLOPE][rim] = 0.5f / (rims[i] + blur);
        arrays[RIM_NEED][rim] = need;
        arrays[RIM_STIFFNESS][rim] = stiffness;
        arrays[RIM_CAP][rim++] = Math.max(0, terms.maxPrice() - paid) * arrays[GIVE][i];
      }
    }
    scratch.rim = rim;
  }

  /// Marks the cells near its rim that it wants to supply.
  void markRim(double[] site, Scratch scratch, boolean[] marks) {
    float[][] arrays = measure(site, 0, scratch);
    float blur = (float) (supply.terms().blur() * supply.terms().radius() / listedChord);
    for (int i = 0; i < cells.length; i++) {
      if (Math.abs(arrays[DEPTH][i]) < 2 * rims[i] + blur
          && arrays[NEED][i] > price() * arrays[GIVE][i]) {
        marks[cells[i]] = true;
      }
    }
  }

  /// What the cells on the rim cost, if it supplies them from a site at its present price.
  double cost(double[] site, Scratch scratch) {
    float[][] arrays = scratch.arrays;
    float[] term = arrays[TERM];
    float[] slope = arrays[RIM_SLOPE];
    float[] need = arrays[RIM_NEED];
    float[] cap = arrays[RIM_CAP];
    float middle = 0.5f - inset;
    depths(site, arrays[RIM_X], arrays[RIM_Y], arrays[RIM_Z], term, scratch.rim);
    for (int i = 0; i < scratch.rim; i++) {
      float left = need[i] - Math.max(0, Math.min(middle + term[i] * slope[i], 1));
      float capped = Math.max(0, Math.min(left, cap[i]));
      term[i] = capped * (left - capped / 2);
    }
    return dot(term, arrays[RIM_STIFFNESS], scratch.rim);
  }

  /// Reads the needs of all the cells that it may reach after a move, and how much of each it
  /// reaches now.
  private float[][] measure(double[] site, double move, Scratch scratch) {
    SoftSupply.Terms terms = supply.terms();
    double needed = terms.radius() * (1 + terms.blur()) + move;
    double skin = SKIN_RADII * terms.radius();
    if (Math.sqrt(Vectors.squaredChord(site, 0, anchor, 0, 3)) + needed > listedChord
        || (move > 0 && needed + 2 * skin < listedChord)) {
      list(site, needed + skin, scratch.near);
    }
    float[][] arrays = scratch.atLeast(cells.length);
    float[] need = arrays[NEED];
    float[] depth = arrays[DEPTH];
    float[] stiffnesses = arrays[STIFFNESS];
    float[] reached = arrays[REACHED];
    float[] give = arrays[GIVE];
    for (int i = 0; i < cells.length; i++) {
      need[i] = supply.needs[cells[i]] + given[i];
      stiffnesses[i] = supply.stiffnesses[cells[i]];
    }
    depths(site, xs, ys, zs, depth, cells.length);
    float middle = 0.5f - inset;
    float blur = (float) (terms.blur() * terms.radius() / listedChord);
    for (int i = 0; i < cells.length; i++) {
      reached[i] = Math.max(0, Math.min(middle + 0.5f * depth[i] / (rims[i] + blur), 1));
      give[i] = masses[i] / stiffnesses[i];
    }
    return arrays;
  }

  /// How far inside a site's radius each of some cells is.
  private void depths(double[] site, float[] x, float[] y, float[] z, float[] depths, int count) {
    float atX = (float) ((site[0] - anchor[0]) / listedChord);
    float atY = (float) ((site[1] - anchor[1]) / listedChord);
    float atZ = (float) ((site[2] - anchor[2]) / listedChord);
    float radius = (float) (supply.terms().radius() / listedChord);
    for (int i = 0; i < count; i++) {
      float dx = x[i] - atX;
      float dy = y[i] - atY;
      float dz = z[i] - atZ;
      depths[i] = radius - (float) Math.sqrt(dx * dx + dy * dy + dz * dz);
    }
  }

  private void list(double[] site, double chord, IntList near) {
    double maxReach = MAX_REACH_RADII * supply.terms().radius();
    withdraw();
    anchor = site;
    listedChord = chord;
    supply.cells.near(site, chord, maxReach, near);
    cells = near.toArray();
    xs = new float[cells.length];
    ys = new float[cells.length];
    zs = new float[cells.length];
    rims = new float[cells.length];
    masses = new float[cells.length];
    shares = new float[cells.length];
    given = new float[cells.length];
    double scale = 1 / chord;
    for (int i = 0; i < cells.length; i++) {
      xs[i] = (float) ((supply.cells.centre(cells[i], 0) - site[0]) * scale);
      ys[i] = (float) ((supply.cells.centre(cells[i], 1) - site[1]) * scale);
      zs[i] = (float) ((supply.cells.centre(cells[i], 2) - site[2]) * scale);
      rims[i] =
          RIM_PER_REACH
              * (float) (Clamp.between(0, supply.cells.reach(cells[i]), maxReach) * scale);
      masses[i] = supply.masses[cells[i]];
    }
  }

  /// Finds the price at which its shares use its capacity, by Newton's method within a bracket. The
  /// price may be negative: supply that a cell does not need tells other depots that they can
  /// leave.
  private void findPrice(
      float[] need, float[] reached, float[] give, float[] term, double capacity) {
    double floor = -supply.terms().massStiffness();
    double low = Double.NEGATIVE_INFINITY;
    double high = Double.POSITIVE_INFINITY;
    double stride = -floor / 16;
    double load = 0;
    for (int step = 0; step < MAX_FILLING_STEPS; step++, stride *= 3) {
      load = loadAt((float) price, need, reached, give, shares);
      if (Math.abs(load - capacity) <= FILLING_TOLERANCE * capacity
          || (load < capacity && price <= floor)) {
        return;
      }
      double nudge = Math.copySign(floor / 512, load - capacity);
      double slope =
          Math.max(
              Double.MIN_NORMAL,
              (load - loadAt((float) (price + nudge), need, reached, give, term)) / nudge);
      low = load > capacity ? price : low;
      high = load > capacity ? high : price;
      double next =
          Math.max(floor, price + Clamp.between(-stride, (load - capacity) / slope, stride));
      price =
          (next <= low || next >= high) && Double.isFinite(high - low) ? (low + high) / 2 : next;
    }
    for (int i = 0; i < cells.length && load > capacity; i++) {
      shares[i] *= (float) (capacity / load);
    }
  }

  private double loadAt(float level, float[] need, float[] reached, float[] give, float[] taken) {
    for (int i = 0; i < cells.length; i++) {
      taken[i] = Math.max(0, Math.min(need[i] - level * give[i], reached[i]));
    }
    return dot(taken, masses, cells.length);
  }

  /// Four sums side by side, since the compiler may not reorder one.
  private static double dot(float[] a, float[] b, int count) {
    float first = 0;
    float second = 0;
    float third = 0;
    float fourth = 0;
    int i = 0;
    for (; i < count - 3; i += 4) {
      first += a[i] * b[i];
      second += a[i + 1] * b[i + 1];
      third += a[i + 2] * b[i + 2];
      fourth += a[i + 3] * b[i + 3];
    }
    for (; i < count; i++) {
      first += a[i] * b[i];
    }
    return first + second + third + fourth;
  }
}
