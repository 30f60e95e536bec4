package depot.solver.table;

import static depot.solver.table.TripTable.client;
import static depot.solver.table.TripTable.length;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/// Serves all that one site at each column of a table can, within their capacities and a radius,
/// and by about the shortest trips. Sinkhorn's iteration finds a price for each full site, clients
/// take the cheapest room, and a maximum flow serves what that leaves.
public final class ShortAssignment {
  /// In radii. The temperature halves from stage to stage.
  private static final double FIRST_TEMPERATURE = 0.25;

  private static final int STAGES = 7;
  private static final int ITERATIONS_PER_STAGE = 24;

  /// While prices are sought, a client that is left out costs so many radii.
  private static final double LEFT_OUT_RADII = 6;

  /// @param weight in thousandths
  public record Row(int client, int column, long weight, int length) {}

  private final TripTable table;
  private final OpenSites open;
  private final TableFlow flow;
  private final double[] prices;

  private ShortAssignment(TripTable table, int radius) {
    this.table = table;
    open = new OpenSites(table, radius);
    open.reset(IntStream.range(table.fixed(), table.columns()).toArray(), radius);
    flow = Objects.requireNonNull(open.flow);
    prices = new double[table.columns()];
  }

  /// By client.
  public static List<Row> of(TripTable table, int radius) {
    return new ShortAssignment(table, radius).rows();
  }

  private List<Row> rows() {
    double unit = Math.max(1, open.radius());
    for (int stage = 0; stage < STAGES; stage++) {
      raisePrices(Math.scalb(FIRST_TEMPERATURE * unit, -stage), LEFT_OUT_RADII * unit);
    }
    fillCheapestFirst();
    flow.maximise();
    var rows = new ArrayList<Row>();
    ClientLinks links = open.links;
    for (int client = 0; client < table.clients(); client++) {
      takeNearerRoom(client);
      for (int link = 0; link < links.count(client); link++) {
        int column = links.column(client, link);
        long weight = flow.flows(column)[links.rank(client, link)];
        if (weight > 0) {
          rows.add(new Row(client, column, weight, links.length(client, link)));
        }
      }
    }
    return rows;
  }

  /// For each client, its least length plus price.
  private double[] cheapest(double leftOut) {
    var least = new double[table.clients()];
    Arrays.fill(least, leftOut);
    for (int column = 0; column < prices.length; column++) {
      for (int rank = 0; rank < open.reached(column); rank++) {
        long trip = table.trips()[column][rank];
        least[client(trip)] = Math.min(least[client(trip)], length(trip) + prices[column]);
      }
    }
    return least;
  }

  private void raisePrices(double temperature, double leftOut) {
    double[] least = cheapest(leftOut);
    var kernels = new double[prices.length][];
    for (int column = 0; column < prices.length; column++) {
      long[] trips = table.trips()[column];
      double price = prices[column];
      kernels[column] = new double[open.reached(column)];
      Arrays.setAll(
          kernels[column],
          rank ->
              StrictMath.exp(
                  (least[client(trips[rank])] - length(trips[rank]) - price) / temperature));
    }
    double[] outside =
        Arrays.stream(least).map(it -> StrictMath.exp((it - leftOut) / temperature)).toArray();
    var scales = new double[prices.length];
    Arrays.fill(scales, 1);
    for (int iteration = 0; iteration < ITERATIONS_PER_STAGE; iteration++) {
      double[] sums = outside.clone();
      for (int column = 0; column < prices.length; column++) {
        for (int rank = 0; rank < kernels[column].length; rank++) {
          sums[client(table.trips()[column][rank])] += scales[column] * kernels[column][rank];
        }
      }
      for (int column = 0; column < prices.length; column++) {
        double load = 0;
        for (int rank = 0; rank < kernels[column].length; rank++) {
          int client = client(table.trips()[column][rank]);
          load += table.weights()[client] * scales[column] * kernels[column][rank] / sums[client];
        }
        double wanted = scales[column] * Math.clamp(table.capacities()[column] / load, 0.1, 10);
        scales[column] = Math.min(wanted, StrictMath.exp(prices[column] / temperature));
      }
    }
    Arrays.setAll(prices, column -> prices[column] - temperature * StrictMath.log(scales[column]));
  }

  /// The clients that would lose most by their second choice go first.
  private void fillCheapestFirst() {
    for (int column = 0; column < prices.length; column++) {
      for (int rank = 0; rank < open.reached(column); rank++) {
        flow.send(column, rank, -flow.flows(column)[rank]);
      }
    }
    ClientLinks links = open.links;
    var order = new long[table.clients()];
    Arrays.setAll(order, client -> TripTable.trip(-regret(client), client));
    Arrays.sort(order);
    for (long entry : order) {
      int client = client(entry);
      while (flow.left(client) > 0) {
        int best = -1;
        for (int link = 0; link < links.count(client); link++) {
          if (flow.room(links.column(client, link)) > 0
              && (best < 0 || cost(client, link) < cost(client, best))) {
            best = link;
          }
        }
        if (best < 0) {
          break;
        }
        int column = links.column(client, best);
        flow.send(column, links.rank(client, best), Math.min(flow.left(client), flow.room(column)));
      }
    }
  }

  private int regret(int client) {
    double first = Double.MAX_VALUE;
    double second = Double.POSITIVE_INFINITY;
    for (int link = 0; link < open.links.count(client); link++) {
      double cost = cost(client, link);
      second = Math.min(second, Math.max(first, cost));
      first = Math.min(first, cost);
    }
    return (int) (second - first);
  }

  private double cost(int client, int link) {
    return open.links.length(client, link) + prices[open.links.column(client, link)];
  }

  private void takeNearerRoom(int client) {
    ClientLinks links = open.links;
    for (int near = 0, far = links.count(client) - 1; near < far; ) {
      int to = links.column(client, near);
      int from = links.column(client, far);
      long moved = Math.min(flow.room(to), flow.flows(from)[links.rank(client, far)]);
      flow.send(from, links.rank(client, far), -moved);
      flow.send(to, links.rank(client, near), moved);
      if (flow.room(to) == 0) {
        near++;
      } else {
        far--;
      }
    }
  }
}
