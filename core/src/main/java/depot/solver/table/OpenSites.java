package depot.solver.table;

import static depot.solver.table.ClientLinks.NO_TRIP;
import static depot.solver.table.TripTable.client;
import static depot.solver.table.TripTable.length;

import depot.search.IntList;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Some sites at the columns of a table, and how they serve its clients within a radius. For one
/// thread.
final class OpenSites {
  static final int NONE = -1;

  /// The trip of a client that no site reaches counts as so many radii.
  private static final double UNREACHED_RADII = 1.5;

  final TripTable table;
  final ClientLinks links;
  final @Nullable TableFlow flow;

  /// The clients that no site reaches.
  final IndexSet unreached;

  /// The column of each new site.
  final IntList sites = new IntList();

  private final int[] counts;
  private final int[] reached;
  private final long totalWeight;

  /// What it costs to leave each client unreached: its weight, or more than may be left out.
  private final double[] penalties;

  private final int[] marks;
  private int mark;
  private int radius;
  private long unreachedWeight;
  private double penalty;
  private double tripCost;
  private long operations;

  /// What the last [#foresee] found.
  double penaltyChange;

  double tripCostChange;

  OpenSites(TripTable table, int radius) {
    this.table = table;
    this.radius = radius;
    links = new ClientLinks(table.clients());
    flow = table.hasCapacities() ? new TableFlow(table, links) : null;
    unreached = new IndexSet(table.clients());
    counts = new int[table.columns()];
    reached = new int[table.columns()];
    penalties = new double[table.clients()];
    marks = new int[table.clients()];
    totalWeight = table.totalWeight();
    unreachedWeight = totalWeight;
    IntStream.range(0, table.clients()).forEach(client -> unreached.set(client, true));
    reset(new int[0], radius);
  }

  /// Replaces the sites and the radius, and forgets raised penalties.
  void reset(int[] columns, int newRadius) {
    while (sites.size() > 0) {
      close(sites.size() - 1);
    }
    for (int depot = 0; depot < table.fixed(); depot++) {
      recount(depot, 0);
    }
    radius = newRadius;
    Arrays.setAll(penalties, this::firstPenalty);
    penalty = Arrays.stream(penalties).sum();
    tripCost = UNREACHED_RADII * radius * totalWeight;
    for (int depot = 0; depot < table.fixed(); depot++) {
      recount(depot, 1);
    }
    Arrays.stream(columns).forEach(this::open);
    operations += 10L * table.clients();
    settle();
  }

  private double firstPenalty(int client) {
    long weight = table.weights()[client];
    if (weight <= table.uncovered()) {
      return (double) weight;
    }
    return flow == null ? table.uncovered() + 1.0 : weight + (double) totalWeight / table.clients();
  }

  /// Makes the unreached clients that may not be left out dearer, as guided local search does.
  void raisePenalties(double share) {
    for (int at = 0; at < unreached.size(); at++) {
      int client = unreached.get(at);
      if (table.weights()[client] > table.uncovered()) {
        penalties[client] += share * firstPenalty(client);
        penalty += share * firstPenalty(client);
      }
    }
    operations += 2L * unreached.size();
  }

  int radius() {
    return radius;
  }

  int count(int column) {
    return counts[column];
  }

  /// How many of an open column's trips are within the radius.
  int reached(int column) {
    return reached[column];
  }

  boolean servesEnough() {
    return unreachedWeight + blockedWeight() <= table.uncovered();
  }

  /// What is in reach, and finds no room.
  long blockedWeight() {
    return flow == null ? 0 : flow.unserved() - unreachedWeight;
  }

  /// Of the unreached clients.
  double penalty() {
    return unreached.size() == 0 ? 0 : penalty;
  }

  /// Each client's weight times the trip from its nearest site, full or not.
  double tripCost() {
    return tripCost;
  }

  /// The work since the last call.
  long takeOperations() {
    long done = operations + (flow == null ? 0 : flow.takeOperations());
    operations = 0;
    return done;
  }

  void open(int column) {
    sites.add(column);
    recount(column, counts[column] + 1);
  }

  /// The last site takes its index.
  void close(int site) {
    int column = sites.get(site);
    sites.removeAt(site);
    recount(column, counts[column] - 1);
  }

  /// Takes back the last opening, and the closing before it, with the flow that was remembered
  /// then.
  void takeBack(int closed) {
    int opened = sites.get(sites.size() - 1);
    sites.removeAt(sites.size() - 1);
    sites.add(closed);
    relink(opened, counts[opened] - 1);
    relink(closed, counts[closed] + 1);
    Objects.requireNonNull(flow).goBack();
  }

  /// Brings the flow up to date with the sites.
  void settle() {
    if (flow != null) {
      flow.maximise();
    }
  }

  /// Works out what closing a site at one column and opening one at another would change, if there
  /// were no capacities. Either may be [#NONE].
  void foresee(int closed, int opened) {
    int lost = closed != NONE && counts[closed] == 1 ? closed : Integer.MIN_VALUE;
    penaltyChange = 0;
    tripCostChange = 0;
    mark++;
    if (opened != NONE && counts[opened] == 0) {
      long[] trips = table.trips()[opened];
      int end = table.within(opened, radius);
      for (int rank = 0; rank < end; rank++) {
        int client = client(trips[rank]);
        int length = length(trips[rank]);
        if (links.nearestColumn[client] == lost) {
          marks[client] = mark;
          foreseeTrip(client, Math.min(length, links.second[client]));
        } else if (length < links.nearest[client]) {
          foreseeTrip(client, length);
        }
      }
      operations += 40 + 3L * end;
    }
    if (lost >= 0) {
      long[] trips = table.trips()[lost];
      for (int rank = 0; rank < reached[lost]; rank++) {
        int client = client(trips[rank]);
        if (links.nearestColumn[client] == lost && marks[client] != mark) {
          foreseeTrip(client, links.second[client]);
        }
      }
      operations += 40 + 3L * reached[lost];
    }
  }

  private void foreseeTrip(int client, int length) {
    int before = links.nearest[client];
    tripCostChange += table.weights()[client] * (counted(length) - counted(before));
    if (before == NO_TRIP) {
      penaltyChange -= penalties[client];
    } else if (length == NO_TRIP) {
      penaltyChange += penalties[client];
    }
  }

  private double counted(int length) {
    return length == NO_TRIP ? UNREACHED_RADII * radius : length;
  }

  /// The least radius at which the nearest sites serve enough, if they do so now.
  int nearestRadius() {
    var trips = new long[table.clients()];
    Arrays.setAll(trips, client -> TripTable.trip(links.nearest[client], client));
    Arrays.sort(trips);
    operations += 40L * trips.length;
    long beyond = 0;
    for (int rank = trips.length - 1; rank >= 0; rank--) {
      beyond += table.weights()[client(trips[rank])];
      if (beyond > table.uncovered()) {
        return length(trips[rank]);
      }
    }
    return 0;
  }

  private void relink(int column, int count) {
    boolean opens = count > 0;
    if (opens != counts[column] > 0) {
      reached[column] = opens ? table.within(column, radius) : reached[column];
      for (int rank = 0; rank < reached[column]; rank++) {
        relink(column, rank, opens);
      }
      operations += 15L * reached[column];
    }
    counts[column] = count;
  }

  private void recount(int column, int count) {
    relink(column, count);
    boolean opens = count > 0;
    if (flow != null) {
      long each = table.capacities()[column];
      flow.resize(
          column,
          opens ? reached[column] : 0,
          opens && each > totalWeight / count ? totalWeight : each * count);
    }
  }

  private void relink(int column, int rank, boolean opens) {
    long trip = table.trips()[column][rank];
    int client = client(trip);
    int before = links.nearest[client];
    if (opens) {
      links.add(client, length(trip), column, rank);
    } else {
      links.remove(client, column);
    }
    int after = links.nearest[client];
    tripCost += table.weights()[client] * (counted(after) - counted(before));
    if ((before == NO_TRIP) != (after == NO_TRIP)) {
      int sign = opens ? -1 : 1;
      unreached.set(client, !opens);
      unreachedWeight += sign * table.weights()[client];
      penalty += sign * penalties[client];
    }
  }
}
