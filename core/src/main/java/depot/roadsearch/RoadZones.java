package depot.roadsearch;

import depot.roads.SnappedPlaces;
import depot.roads.StopDemand;
import depot.search.IntList;
import depot.search.schedule.ParallelLoop;
import depot.solver.table.TripTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/// Runs of consecutive clients, which a [TripTable] takes as one. A *zone* is thus all the drops
/// between two, in the order of their stops and then of their legs.
public final class RoadZones {
  private static final int BISECTIONS = 18;
  private static final int OPERATIONS_PER_VERTEX = 60;

  /// To which of a zone's drops a trip goes.
  public enum Measure {
    /// The nearest that it could ever hold.
    NEAREST,
    /// The one in the middle of its weight.
    MIDDLE,
    FARTHEST
  }

  private final RoadNetwork network;
  private final StopDemand demand;

  /// The first client of each zone, and then the number of clients.
  private final int[] starts;

  private final long[] weights;

  private RoadZones(RoadNetwork network, StopDemand demand, int[] starts) {
    this.network = network;
    this.demand = demand;
    this.starts = starts;
    weights = new long[starts.length - 1];
    Arrays.setAll(
        weights, zone -> Arrays.stream(demand.weights(), starts[zone], starts[zone + 1]).sum());
  }

  /// About so many zones, or one for each client if those are no more.
  ///
  /// @param millis for each client, its trip from some sites. Neighbours on the curve may be far
  ///   apart by road, and those then mostly differ
  /// @param fineness for each client, how much smaller than others its zone should be; infinite if
  ///   one must begin there
  public static RoadZones of(
      RoadNetwork network,
      StopDemand demand,
      int budget,
      int[] millis,
      IntToDoubleFunction fineness) {
    if (demand.size() <= budget) {
      return new RoadZones(network, demand, IntStream.rangeClosed(0, demand.size()).toArray());
    }
    var gaps = new float[demand.size()];
    double high = 1;
    for (int client = 1; client < gaps.length; client++) {
      gaps[client] =
          (float)
              ((gapBefore(network, demand, client) + Math.abs(millis[client] - millis[client - 1]))
                  * fineness.applyAsDouble(client));
      high += Float.isFinite(gaps[client]) ? gaps[client] : 0;
    }
    gaps[0] = Float.POSITIVE_INFINITY;
    int wanted = budget + startsFor(gaps, high).size();
    double low = high * 0x1p-36;
    for (int step = 0; step < BISECTIONS && high > 1.1 * low; step++) {
      double middle = Math.sqrt(low * high);
      if (startsFor(gaps, middle).size() > wanted) {
        low = middle;
      } else {
        high = middle;
      }
    }
    IntList starts = startsFor(gaps, high);
    starts.add(gaps.length);
    return new RoadZones(network, demand, starts.toArray());
  }

  private static double gapBefore(RoadNetwork network, StopDemand demand, int client) {
    int[] legs = demand.legMillis();
    return 1
        + Math.abs(legs[client] - legs[client - 1])
        + network.position(demand.stops()[client])
        - network.position(demand.stops()[client - 1]);
  }

  private static IntList startsFor(float[] gaps, double maxExtent) {
    var starts = new IntList();
    double extent = 0;
    for (int client = 0; client < gaps.length; client++) {
      extent += gaps[client];
      if (extent > maxExtent) {
        starts.add(client);
        extent = 0;
      }
    }
    return starts;
  }

  public int size() {
    return weights.length;
  }

  /// Whether each is one client.
  public boolean areExact() {
    return size() == demand.size();
  }

  public long[] weights() {
    return weights;
  }

  public int first(int zone) {
    return starts[zone];
  }

  public int last(int zone) {
    return starts[zone + 1] - 1;
  }

  public int middle(int zone) {
    int client = starts[zone];
    for (long before = demand.weights()[client]; before < weights[zone] - before; ) {
      before += demand.weights()[++client];
    }
    return client;
  }

  public Trips trips(Measure measure) {
    return new Trips(measure);
  }

  /// Finds the trips from sites to these zones. A *piece* is the part of a zone at one stop.
  public final class Trips {
    private final Measure measure;
    private final int[] firstPieces = new int[network.graph().vertices() + 1];
    private final int[] piecesOfZone = new int[size()];
    private final IntList zones = new IntList();
    private final IntList legs = new IntList();

    private Trips(Measure measure) {
      this.measure = measure;
      int[] stops = demand.stops();
      BitSet isStop = network.graph().stops();
      for (int zone = 0; zone < size(); zone++) {
        switch (measure) {
          case NEAREST -> {
            add(zone, stops[first(zone)], demand.legMillis()[first(zone)]);
            for (int stop = stops[first(zone)] + 1; stop <= stops[last(zone)]; stop++) {
              if (isStop.get(stop)) {
                add(zone, stop, 0);
              }
            }
          }
          case MIDDLE -> add(zone, stops[middle(zone)], demand.legMillis()[middle(zone)]);
          case FARTHEST -> {
            for (int client = first(zone); client <= last(zone); client++) {
              if (client == last(zone) || stops[client + 1] != stops[client]) {
                add(zone, stops[client], demand.legMillis()[client]);
              }
            }
          }
        }
      }
      Arrays.parallelPrefix(firstPieces, Integer::sum);
    }

    private void add(int zone, int stop, int leg) {
      zones.add(zone);
      legs.add(leg);
      firstPieces[stop + 1]++;
      piecesOfZone[zone]++;
    }

    /// For each of some columns, its trips of at most a time.
    ///
    /// @param column the places of one, of which the nearest counts
    public long[][] from(
        int count, IntFunction<SnappedPlaces> column, int reach, ParallelLoop loop) {
      var trips = new long[count][];
      loop.forEach(
          count,
          Finder::new,
          (finder, at) -> trips[at] = finder.from(column.apply(at), reach, loop));
      return trips;
    }

    /// About what a column of some costs, in trips.
    public long costPerColumn(SnappedPlaces some, int reach, ParallelLoop loop) {
      int count = Math.min(some.size(), 4 * loop.threads() + 4);
      long cost =
          loop
              .forEach(
                  count,
                  Finder::new,
                  (finder, at) -> {
                    int[] place = {(int) ((long) at * some.size() / count)};
                    var _ = finder.from(some.select(place), reach, loop);
                  })
              .stream()
              .mapToLong(finder -> finder.cost)
              .sum();
      return 1 + cost / Math.max(1, count);
    }

    /// For one thread.
    public final class Finder {
      private final RoadNetwork.Search search = network.new Search();
      private final int[] lengths = new int[size()];
      private final int[] piecesSeen = new int[size()];
      private final IntList touched = new IntList();
      private long cost;

      public long[] from(SnappedPlaces places, int reach, ParallelLoop loop) {
        int vertices = search.run(places, reach, this::reach);
        var trips = new long[touched.size()];
        int size = 0;
        for (int at = 0; at < touched.size(); at++) {
          int zone = touched.get(at);
          if (lengths[zone] <= reach
              && (measure != Measure.FARTHEST || piecesSeen[zone] == piecesOfZone[zone])) {
            trips[size++] = TripTable.trip(lengths[zone], zone);
          }
          piecesSeen[zone] = 0;
        }
        touched.clear();
        trips = Arrays.copyOf(trips, size);
        Arrays.sort(trips);
        cost += size + vertices / 2;
        loop.countWork(OPERATIONS_PER_VERTEX * (1L + vertices + size));
        return trips;
      }

      private void reach(int vertex, int millis) {
        for (int piece = firstPieces[vertex]; piece < firstPieces[vertex + 1]; piece++) {
          int zone = zones.get(piece);
          int length = millis + legs.get(piece);
          if (piecesSeen[zone]++ == 0) {
            touched.add(zone);
            lengths[zone] = length;
          } else if (measure == Measure.FARTHEST
              ? length > lengths[zone]
              : length < lengths[zone]) {
            lengths[zone] = length;
          }
        }
      }
    }
  }
}
