package depot.solver.table;

import static depot.solver.table.TripTable.client;

import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/// The linear programme of the fewest sites that serve enough of a table, solved with its dual by
/// the primal-dual hybrid gradient method. A column opens further while it earns over 1, and a
/// client's value rises while it is short of supply. A full column supplies only the clients above
/// its *level*, which is a price for each unit of weight.
///
/// Any values make a [TableProof], so nothing here need be exact.
public final class TableProgramme {
  private static final int ITERATIONS_PER_STEP_SIZE = 20;

  /// A solve passes over the clients with more supply, and the columns that earn less.
  private static final double AMPLE_SUPPLY = 1.6;

  private static final double POOR_EARNINGS = 0.7;

  /// Steps are in proportion to a variable plus about this much of a ball's sum, so that one at
  /// zero can grow.
  private static final double STEP_FLOOR = 0.3;

  /// A full column supplies in part the clients whose prices are within this share of its level.
  private static final double SOFTNESS = 0.06;

  private static final double MAX_VALUE = 1e3;
  private static final int CAP_ITERATIONS = 30;
  private static final double WHOLE_UNIT = 1 << 24;

  private final TripTable table;
  private final long[] weights;

  /// Of the clients, and how far each column is open.
  private final double[] values;

  private final double[] shares;
  private final double[] levels;
  private final double[] earnings;
  private final long uncovered;
  private final double usualPrice;

  /// @param prices for each client, of a unit of its weight, to start from
  /// @param shares likewise for each column
  public TableProgramme(TripTable table, double[] prices, double[] shares) {
    this.table = table;
    this.weights = table.weights();
    this.shares = shares;
    values = new double[table.clients()];
    Arrays.setAll(values, client -> prices[client] * weights[client]);
    levels = new double[table.columns()];
    earnings = new double[table.columns()];
    Arrays.fill(shares, 0, table.fixed(), 1);
    uncovered =
        table.uncovered()
            - (table.hasCapacities() ? 0 : table.uncovered() % TableProof.gcd(weights));
    usualPrice = 1.0 / Arrays.stream(table.capacities()).max().orElse(1);
  }

  /// Of a unit of a client's weight.
  public double price(int client) {
    return values[client] / weights[client];
  }

  public double share(int column) {
    return shares[column];
  }

  /// As of the last solve.
  public double earnings(int column) {
    return earnings[column];
  }

  /// Goes on at a radius, and proves what it can there.
  public TableProof solve(int radius, int iterations, ParallelLoop loop) {
    int[] reached =
        IntStream.range(0, table.columns()).map(it -> table.within(it, radius)).toArray();
    var settled = new boolean[table.clients()];
    for (int depot = 0; !table.hasCapacities() && depot < table.fixed(); depot++) {
      for (int rank = 0; rank < reached[depot]; rank++) {
        settled[client(table.trips()[depot][rank])] = true;
        values[client(table.trips()[depot][rank])] = 0;
      }
    }
    measure(values, reached, loop);
    new Solve(reached, settled, loop).run(iterations);
    measure(values, reached, loop);
    TableProof plain = proof(values, reached, radius, loop);
    TableProof scaled = proof(scaledDown(reached), reached, radius, loop);
    return plain.sitesAllowing(uncovered) > scaled.sitesAllowing(uncovered) ? plain : scaled;
  }

  private void measure(double[] at, int[] reached, ParallelLoop loop) {
    earningsAt(at, reached, earnings, levels, loop);
  }

  /// Whatever the level, a site earns no more than its capacity at that, and all that is above it.
  private void earningsAt(
      double[] at, int[] reached, double[] earned, double[] levelsFound, ParallelLoop loop) {
    double[] prices = new double[at.length];
    Arrays.setAll(prices, client -> at[client] / weights[client]);
    loop.forEach(
        table.columns(),
        () -> new int[table.hasCapacities() ? table.clients() : 0],
        (scratch, column) -> {
          long[] trips = table.trips()[column];
          double level =
              table.hasCapacities() ? levelOf(column, reached[column], prices, scratch) : 0;
          double sum = level == 0 ? 0 : level * table.capacities()[column];
          for (int rank = 0; rank < reached[column]; rank++) {
            int client = client(trips[rank]);
            double above = at[client] - level * weights[client];
            sum += above > 0 ? above : 0;
          }
          earned[column] = sum;
          levelsFound[column] = level;
          loop.countWork(20 + (table.hasCapacities() ? 12L : 2L) * reached[column]);
        });
  }

  /// The price at which a column is full, by quickselect; 0 if it never is.
  private double levelOf(int column, int reached, double[] prices, int[] clients) {
    int size = 0;
    for (int rank = 0; rank < reached; rank++) {
      clients[size] = client(table.trips()[column][rank]);
      size += prices[clients[size]] > 0 ? 1 : 0;
    }
    long room = table.capacities()[column];
    while (size > 0) {
      double pivot = prices[clients[size / 2]];
      long above = 0;
      long equal = 0;
      for (int at = 0; at < size; at++) {
        above += prices[clients[at]] > pivot ? weights[clients[at]] : 0;
        equal += prices[clients[at]] == pivot ? weights[clients[at]] : 0;
      }
      if (above <= room && above + equal >= room) {
        return pivot;
      }
      boolean isHigher = above > room;
      room -= isHigher ? 0 : above + equal;
      int kept = 0;
      for (int at = 0; at < size; at++) {
        clients[kept] = clients[at];
        kept += (isHigher ? prices[clients[at]] > pivot : prices[clients[at]] < pivot) ? 1 : 0;
      }
      size = kept;
    }
    return 0;
  }

  /// Each value over the greatest earnings of a column that reaches it, and could open further.
  private double[] scaledDown(int[] reached) {
    var greatest = new double[values.length];
    Arrays.fill(greatest, 1);
    for (int column = table.fixed(); column < table.columns(); column++) {
      boolean counts = earnings[column] > 1 && shares[column] < 0.9 * limit(column);
      for (int rank = 0; counts && rank < reached[column]; rank++) {
        int client = client(table.trips()[column][rank]);
        greatest[client] = Math.max(greatest[client], earnings[column]);
      }
    }
    Arrays.setAll(greatest, client -> values[client] / greatest[client]);
    return greatest;
  }

  private int limit(int column) {
    return table.hasCapacities() ? table.openings()[column] : Integer.MAX_VALUE;
  }

  private TableProof proof(double[] some, int[] reached, int radius, ParallelLoop loop) {
    double[] whole = Arrays.stream(some).map(value -> Math.floor(WHOLE_UNIT * value)).toArray();
    var earned = new double[table.columns()];
    earningsAt(whole, reached, earned, new double[earned.length], loop);
    int[] clients = IntStream.range(0, whole.length).filter(client -> whole[client] > 0).toArray();
    int[] richestFirst =
        IntStream.range(table.fixed(), earned.length)
            .boxed()
            .sorted(Comparator.comparingDouble(column -> -earned[column]))
            .mapToInt(column -> column)
            .toArray();
    loop.countWork(200L * (clients.length + richestFirst.length));
    return new TableProof(
        radius,
        clients,
        IntStream.of(clients).mapToLong(client -> weights[client]).toArray(),
        IntStream.of(clients).mapToDouble(client -> whole[client]).toArray(),
        !table.hasCapacities(),
        Arrays.stream(earned, 0, table.fixed()).sum(),
        IntStream.of(richestFirst).mapToDouble(column -> earned[column]).toArray(),
        IntStream.of(richestFirst).map(this::limit).toArray());
  }

  /// Some iterations on the clients and columns that matter at their start.
  private final class Solve {
    private final ParallelLoop loop;
    private final int[] rows;
    private final int[] columns;

    /// For each of the columns, its rows.
    private final int[][] rowsOf;

    private final double[] rowWeights;
    private final double[] rowValues;
    private final double[] prices;
    private final double[] rowSteps;
    private final double[] columnSteps;

    /// For each row, the highest level of a column that reaches it.
    private final double[] ceilings;

    private final long entries;

    Solve(int[] reached, boolean[] settled, ParallelLoop loop) {
      this.loop = loop;
      var supply = new double[table.clients()];
      var bestColumn = new int[table.clients()];
      Arrays.fill(bestColumn, -1);
      for (int column = 0; column < table.columns(); column++) {
        for (int rank = 0; rank < reached[column]; rank++) {
          int client = client(table.trips()[column][rank]);
          supply[client] += levels[column] == 0 ? shares[column] : 0;
          if (column >= table.fixed()
              && (bestColumn[client] < 0 || earnings[column] > earnings[bestColumn[client]])) {
            bestColumn[client] = column;
          }
        }
        loop.countWork(3L * reached[column]);
      }
      rows =
          IntStream.range(0, supply.length)
              .filter(client ->
                  !settled[client] && (values[client] > 0 || supply[client] < AMPLE_SUPPLY))
              .toArray();
      var isWanted = new boolean[table.columns()];
      var rowOf = new int[supply.length];
      Arrays.fill(rowOf, -1);
      for (int row = 0; row < rows.length; row++) {
        rowOf[rows[row]] = row;
        if (bestColumn[rows[row]] >= 0) {
          isWanted[bestColumn[rows[row]]] = true;
        }
      }
      boolean isCold = Arrays.stream(shares, table.fixed(), shares.length).sum() == 0;
      columns =
          IntStream.range(table.hasCapacities() ? 0 : table.fixed(), table.columns())
              .filter(
                  it -> isCold || isWanted[it] || shares[it] > 0 || earnings[it] > POOR_EARNINGS)
              .toArray();
      rowsOf = new int[columns.length][];
      loop.forEach(
          columns.length,
          at ->
              rowsOf[at] =
                  Arrays.stream(table.trips()[columns[at]], 0, reached[columns[at]])
                      .mapToInt(trip -> rowOf[client(trip)])
                      .filter(row -> row >= 0)
                      .toArray());
      entries = Arrays.stream(rowsOf).mapToLong(own -> own.length).sum();
      rowWeights = IntStream.of(rows).mapToDouble(client -> (double) weights[client]).toArray();
      rowValues = IntStream.of(rows).mapToDouble(client -> values[client]).toArray();
      prices = new double[rows.length];
      rowSteps = new double[rows.length];
      columnSteps = new double[columns.length];
      ceilings = new double[rows.length];
    }

    /// Leaves the means of the later iterations.
    void run(int iterations) {
      var meanValues = new double[rows.length];
      var meanShares = new double[columns.length];
      int counted = Math.ceilDiv(iterations, 2);
      for (int iteration = 0; iteration < iterations; iteration++) {
        if (iteration % ITERATIONS_PER_STEP_SIZE == 0) {
          setSteps();
        }
        Arrays.setAll(prices, row -> rowValues[row] / rowWeights[row]);
        List<double[]> supplies =
            loop.forEach(columns.length, () -> new double[rows.length], this::advanceColumn);
        advanceRows(supplies);
        loop.countWork((table.hasCapacities() ? 4 : 2) * entries + 30L * rows.length);
        if (iteration >= iterations - counted) {
          Arrays.setAll(meanValues, row -> meanValues[row] + rowValues[row] / counted);
          Arrays.setAll(meanShares, at -> meanShares[at] + shares[columns[at]] / counted);
        }
      }
      IntStream.range(0, rows.length).forEach(row -> values[rows[row]] = meanValues[row]);
      IntStream.range(0, columns.length).forEach(at -> shares[columns[at]] = meanShares[at]);
    }

    private void setSteps() {
      double rowFloor = STEP_FLOOR * columns.length / Math.max(1, entries);
      double columnFloor = STEP_FLOOR * rows.length / Math.max(1, entries);
      var met = new double[rows.length];
      Arrays.fill(ceilings, 0);
      for (int at = 0; at < columns.length; at++) {
        int column = columns[at];
        double sum = 0;
        for (int row : rowsOf[at]) {
          if (rowValues[row] >= (1 - 2 * SOFTNESS) * levels[column] * rowWeights[row]) {
            sum += rowValues[row] + (levels[column] > 0 ? 0 : rowFloor);
            met[row] += shares[column] + columnFloor;
          }
          ceilings[row] = Math.max(ceilings[row], levels[column]);
        }
        columnSteps[at] =
            column < table.fixed() ? 0 : (shares[column] + columnFloor) / Math.max(1, sum);
      }
      Arrays.setAll(rowSteps, row -> (rowValues[row] + rowFloor) / Math.max(1, met[row]));
      loop.countWork(4 * entries);
    }

    private void advanceColumn(double[] supply, int at) {
      int column = columns[at];
      int[] own = rowsOf[at];
      if (table.hasCapacities()) {
        advanceWithCapacity(supply, at);
        return;
      }
      double earned = 0;
      for (int row : own) {
        earned += rowValues[row];
      }
      double ahead = open(at, column, earned);
      for (int i = 0; ahead != 0 && i < own.length; i++) {
        supply[own[i]] += ahead;
      }
    }

    /// Returns the column's share one step on.
    private double open(int at, int column, double earned) {
      double before = shares[column];
      shares[column] =
          column < table.fixed()
              ? 1
              : Math.clamp(before + columnSteps[at] * (earned - 1), 0, limit(column));
      return 2 * shares[column] - before;
    }

    /// One step of Newton's method for the level. Supply rises from none at the level to all at a
    /// price a little above it.
    private void advanceWithCapacity(double[] supply, int at) {
      int column = columns[at];
      double capacity = (double) table.capacities()[column];
      double level = levels[column];
      double width = SOFTNESS * Math.max(level, usualPrice);
      double floor = level - width * (level > width ? 0.5 : 1 - level / width / 2);
      double load = 0;
      double soft = 0;
      double earned = level * capacity;
      for (int row : rowsOf[at]) {
        double part = (prices[row] - floor) / width;
        load += rowWeights[row] * (part > 1 ? 1 : part > 0 ? part : 0);
        soft += part > 0 && part <= 1 ? rowWeights[row] : 0;
        earned += prices[row] > level ? rowWeights[row] * (prices[row] - level) : 0;
      }
      double shift = Math.clamp((load - capacity) / Math.max(soft, capacity / 4), -1, 1);
      levels[column] = Math.max(0, level + width * shift);
      double ahead = open(at, column, earned) * Math.min(1, capacity / load);
      floor += levels[column] - level;
      for (int i = 0; ahead != 0 && i < rowsOf[at].length; i++) {
        int row = rowsOf[at][i];
        double part = (prices[row] - floor) / width;
        supply[row] += ahead * (part > 1 ? 1 : part > 0 ? part : 0);
      }
    }

    private void advanceRows(List<double[]> supplies) {
      var steps = new double[rows.length];
      for (int row = 0; row < rows.length; row++) {
        double shortfall = 1;
        for (double[] supply : supplies) {
          shortfall -= supply[row];
        }
        steps[row] = table.hasCapacities() ? Math.min(rowSteps[row], softStep(row)) : rowSteps[row];
        rowValues[row] = Math.clamp(rowValues[row] + steps[row] * shortfall, 0, MAX_VALUE);
      }
      if (uncovered > 0) {
        capPrices(steps);
      }
    }

    /// Near the level of a column, a small change of price changes the supply by much.
    private double softStep(int row) {
      double width = SOFTNESS * Math.max(ceilings[row], usualPrice);
      return rowWeights[row] * (width / 2 + 0.3 * Math.max(0, prices[row] - ceilings[row] - width));
    }

    /// The proximal step for what is left out: no price exceeds a cap, at which the weight that
    /// would have risen above it is just what may be left out. Newton's method finds that from
    /// below.
    private void capPrices(double[] steps) {
      double cap = 0;
      for (int iteration = 0; iteration < CAP_ITERATIONS; iteration++) {
        double above = 0;
        double slope = 0;
        for (int row = 0; row < rows.length; row++) {
          double excess = rowValues[row] - cap * rowWeights[row];
          if (excess > 0 && mayBeLeftOut(row)) {
            above += rowWeights[row] * excess / steps[row];
            slope += rowWeights[row] * rowWeights[row] / steps[row];
          }
        }
        loop.countWork(3L * rows.length);
        if (above <= 1.001 * uncovered) {
          break;
        }
        cap += (above - uncovered) / slope;
      }
      for (int row = 0; row < rows.length; row++) {
        if (mayBeLeftOut(row)) {
          rowValues[row] = Math.min(rowValues[row], cap * rowWeights[row]);
        }
      }
    }

    private boolean mayBeLeftOut(int row) {
      return table.hasCapacities() || rowWeights[row] <= uncovered;
    }
  }
}
