package depot.roadsearch;

import static depot.geometry.RoadGraph.UNREACHABLE;

import depot.roads.Hierarchy;
import depot.roads.SnappedPlaces;
import depot.roads.StopDemand;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The clients that are to be served on a map, where sites may stand, and which stand already.
public final class RoadProblem {
  private final Hierarchy hierarchy;
  private final StopDemand demand;
  private final DriveTimes times;
  private final SnappedPlaces allowed;
  private final SnappedPlaces fixed;

  /// For each node of the core, its vertex if a site may stand there, and otherwise -1.
  private final int[] coreSites;

  /// Null if a site may stand at every client.
  private final DriveTimes.@Nullable Nearest fromAllowed;

  private final int @Nullable [] fromFixed;
  private final int remotestClient;

  /// @param times for the stops of the demand
  /// @param allowed where a site may stand, by ascending stop, and each stop once
  /// @param allowsEveryStop whether those are all the stops
  public RoadProblem(
      StopDemand demand,
      DriveTimes times,
      SnappedPlaces allowed,
      boolean allowsEveryStop,
      SnappedPlaces fixed,
      ParallelLoop loop) {
    this.hierarchy = times.hierarchy();
    this.demand = demand;
    this.times = times;
    this.allowed = allowed;
    this.fixed = fixed;
    fromAllowed = allowsEveryStop ? null : times.from(allowed, loop);
    fromFixed = fixed.size() == 0 ? null : times.from(fixed, loop).millis();
    coreSites = new int[hierarchy.core()];
    Arrays.fill(coreSites, -1);
    for (int vertex : allowed.stops()) {
      if (hierarchy.nodes()[vertex] < coreSites.length) {
        coreSites[hierarchy.nodes()[vertex]] = vertex;
      }
    }
    int remotest = 0;
    for (int client = 0, most = 0; client < demand.size(); client++) {
      if (leastMillis(client) > most) {
        most = leastMillis(client);
        remotest = client;
      }
    }
    remotestClient = remotest;
  }

  /// The client with the greatest [#leastMillis].
  public int remotestClient() {
    return remotestClient;
  }

  /// A client's time if a site stood wherever one may.
  public int leastMillis(int client) {
    int drive = fromAllowed == null ? 0 : fromAllowed.millis()[client];
    return Math.min(drive + demand.legMillis()[client], millisFromFixed(client));
  }

  int millisFromFixed(int client) {
    return fromFixed == null
        ? UNREACHABLE
        : Math.min(UNREACHABLE, fromFixed[client] + demand.legMillis()[client]);
  }

  /// The vertex at which a new site serves a client best.
  int nearestAllowed(int client) {
    return fromAllowed == null
        ? demand.stops()[client]
        : allowed.stops()[fromAllowed.sites()[client]];
  }

  /// The vertex of a node, if it is in the core and a site may stand there; otherwise -1.
  int coreSite(int node) {
    return node < coreSites.length ? coreSites[node] : -1;
  }

  long coreSites() {
    return Arrays.stream(coreSites).filter(vertex -> vertex >= 0).count();
  }

  TripEnds newRows() {
    return new TripEnds(
        hierarchy.backward(),
        hierarchy.core(),
        client ->
            new TripEnd(
                client, hierarchy.nodes()[demand.stops()[client]], demand.legMillis()[client]));
  }

  TripEnds newColumns() {
    return new TripEnds(
        hierarchy.forward(),
        hierarchy.core(),
        vertex -> new TripEnd(vertex, hierarchy.nodes()[vertex], siteLegMillis(vertex)));
  }

  Hierarchy hierarchy() {
    return hierarchy;
  }

  StopDemand demand() {
    return demand;
  }

  DriveTimes times() {
    return times;
  }

  int[] allowed() {
    return allowed.stops();
  }

  /// For each of [#allowed].
  int[] allowedLegMillis() {
    return allowed.legMillis();
  }

  /// The leg of the site at an allowed vertex.
  int siteLegMillis(int vertex) {
    return fromAllowed == null
        ? 0
        : allowed.legMillis()[Arrays.binarySearch(allowed.stops(), vertex)];
  }

  /// The sites at some allowed vertices, and then the fixed depots.
  SnappedPlaces withFixed(int[] vertices) {
    return new SnappedPlaces(vertices, Arrays.stream(vertices).map(this::siteLegMillis).toArray())
        .concat(fixed);
  }

  SnappedPlaces fixed() {
    return fixed;
  }
}
