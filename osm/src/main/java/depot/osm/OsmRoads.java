package depot.osm;

import com.graphhopper.GraphHopper;
import com.graphhopper.config.Profile;
import com.graphhopper.routing.ev.BooleanEncodedValue;
import com.graphhopper.routing.ev.DefaultImportRegistry;
import com.graphhopper.routing.ev.EnumEncodedValue;
import com.graphhopper.routing.ev.ImportRegistry;
import com.graphhopper.routing.ev.ImportUnit;
import com.graphhopper.routing.ev.IntEncodedValue;
import com.graphhopper.routing.ev.RoadClass;
import com.graphhopper.routing.ev.RoadEnvironment;
import com.graphhopper.routing.ev.VehicleAccess;
import com.graphhopper.routing.util.AllEdgesIterator;
import com.graphhopper.routing.weighting.Weighting;
import com.graphhopper.storage.BaseGraph;
import com.graphhopper.storage.NodeAccess;
import com.graphhopper.util.DistanceCalcEarth;
import com.graphhopper.util.EdgeIteratorState;
import com.graphhopper.util.FetchMode;
import com.graphhopper.util.GHUtility;
import com.graphhopper.util.PMap;
import com.graphhopper.util.PointList;
import depot.RoadMaps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Optional;

/// The roads that a car may use, by [VanAccessParser], with the speeds of GraphHopper's profile for
/// cars. Motorways, bridges, tunnels and ferries have no stops along them.
public final class OsmRoads {
  public static final String CREDIT = "© OpenStreetMap contributors (ODbL)";

  /// Longer roads get stops between their junctions. With none, radii were up to 5.5% higher.
  private static final double MAX_PIECE_METRES = 250;

  private final RoadMaps.Builder map;
  private final BaseGraph graph;
  private final Weighting weighting;
  private final IntEncodedValue ferryMillis;
  private final BooleanEncodedValue beginsAtBarrier;
  private final EnumEncodedValue<RoadClass> classes;
  private final EnumEncodedValue<RoadEnvironment> environments;

  private OsmRoads(GraphHopper hopper, Profile car, RoadMaps.Builder map) {
    this.map = map;
    graph = hopper.getBaseGraph();
    weighting = hopper.createWeighting(car, new PMap());
    ferryMillis = hopper.getEncodingManager().getIntEncodedValue(FerryTimes.KEY);
    beginsAtBarrier = hopper.getEncodingManager().getBooleanEncodedValue(BarrierEnds.KEY);
    classes = hopper.getEncodingManager().getEnumEncodedValue(RoadClass.KEY, RoadClass.class);
    environments =
        hopper.getEncodingManager().getEnumEncodedValue(RoadEnvironment.KEY, RoadEnvironment.class);
  }

  /// Adds the roads and shores of an `.osm.pbf` file to a map, and credits them.
  ///
  /// @throws IllegalArgumentException if the file is damaged or of another format
  public static void read(Path file, RoadMaps.Builder map) throws IOException {
    PbfFraming.requireWhole(file);
    Profile car = new Profile("car").setCustomModel(GHUtility.loadCustomModelFromJar("car.json"));
    // GraphHopper wants a directory, though it is told to store nothing.
    Path unused = Files.createTempDirectory("depot-roads");
    var hopper = new OsmImport();
    try {
      hopper
          .setStoreOnFlush(false)
          .setImportRegistry(parsers())
          .setOSMFile(file.toString())
          .setGraphHopperLocation(unused.toString())
          .setEncodedValuesString(
              "car_access, car_average_speed, road_access, road_environment, road_class, max_speed, ferry_speed, "
                  + FerryTimes.KEY
                  + ", "
                  + BarrierEnds.KEY)
          .setProfiles(car)
          .setMinNetworkSize(0);
      load(hopper, file);
      MissingWaysCheck.requireAllWays(file);
      new OsmRoads(hopper, car, map.credit(CREDIT)).addAll();
      OsmWater.read(file, map);
    } finally {
      hopper.close();
      Files.deleteIfExists(unused);
    }
  }

  private static ImportRegistry parsers() {
    var usual = new DefaultImportRegistry();
    return name ->
        switch (name) {
          case FerryTimes.KEY -> FerryTimes.importUnit();
          case BarrierEnds.KEY -> BarrierEnds.importUnit();
          case "car_access" ->
              ImportUnit.create(name, _ -> VehicleAccess.create("car"), VanAccessParser::new);
          default -> usual.createImportUnit(name);
        };
  }

  private static void load(GraphHopper hopper, Path file) {
    Optional<String> repeated;
    boolean lacksNodes;
    try {
      repeated = RepeatedObjects.find(file);
      lacksNodes = LocationsOnWays.replaceNodes(file);
      if (repeated.isEmpty() && !lacksNodes) {
        hopper.importOrLoad();
      }
    } catch (IOException | RuntimeException failure) {
      Throwable cause = failure;
      for (Throwable deeper = failure; deeper != null; deeper = deeper.getCause()) {
        cause = deeper;
      }
      if (cause instanceof Error error) {
        throw error;
      }
      throw new IllegalArgumentException(
          "%s: no roads can be read from it (%s). If it is damaged, download it again. An editor's file needs 'osmium renumber', one with history 'osmium time-filter', and one with LZ4 blocks 'osmium cat'"
              .formatted(file, cause.getMessage()),
          failure);
    }
    if (lacksNodes) {
      throw new IllegalArgumentException(
          file
              + ": it has its locations on ways, and lacks their nodes. Use the extract that it was made from, or give 'osmium add-locations-to-ways' --keep-untagged-nodes");
    }
    if (repeated.isPresent()) {
      throw new IllegalArgumentException(
          "%s: it has %s more than once, as when extracts of different days are merged. Merge extracts of one day with 'osmium merge', or keep each object's newest version with 'osmium sort' and then 'osmium time-filter'"
              .formatted(file, repeated.get()));
    }
  }

  private void addAll() {
    var used = new BitSet();
    var stops = new BitSet();
    for (AllEdgesIterator edge = graph.getAllEdges(); edge.next(); ) {
      if (isOpen(edge, false) || isOpen(edge, true)) {
        BitSet ends = hasStops(edge) ? stops : used;
        ends.set(edge.getBaseNode());
        ends.set(edge.getAdjNode());
      }
    }
    used.or(stops);
    NodeAccess places = graph.getNodeAccess();
    var vertices = new int[graph.getNodes()];
    used.stream()
        .forEach(node ->
            vertices[node] =
                map.addVertex(places.getLat(node), places.getLon(node), stops.get(node)));
    var barriersReached = new BitSet();
    for (AllEdgesIterator edge = graph.getAllEdges(); edge.next(); ) {
      if (isOpen(edge, false) || isOpen(edge, true)) {
        addInPieces(
            edge,
            vertexAtStart(edge, vertices, barriersReached),
            vertexAtStart(edge.detach(true), vertices, barriersReached));
      }
    }
  }

  /// Each road that meets at a closed barrier ends at a vertex of its own.
  private int vertexAtStart(EdgeIteratorState edge, int[] vertices, BitSet barriersReached) {
    int node = edge.getBaseNode();
    if (barriersReached.get(node)) {
      NodeAccess places = graph.getNodeAccess();
      return map.addVertex(places.getLat(node), places.getLon(node), hasStops(edge));
    }
    barriersReached.set(node, edge.get(beginsAtBarrier));
    return vertices[node];
  }

  private void addInPieces(EdgeIteratorState edge, int start, int end) {
    int pieces =
        hasStops(edge) ? Math.max(1, (int) Math.ceil(edge.getDistance() / MAX_PIECE_METRES)) : 1;
    var along = new int[pieces + 1];
    along[0] = start;
    along[pieces] = end;
    if (pieces > 1) {
      addStopsBetween(edge.fetchWayGeometry(FetchMode.ALL), along);
    }
    for (int back = 0; back <= 1; back++) {
      if (isOpen(edge, back == 1)) {
        long millis = Math.max(weighting.calcEdgeMillis(edge, back == 1), edge.get(ferryMillis));
        for (int piece = 0; piece < pieces; piece++) {
          long share = millis * (piece + 1) / pieces - millis * piece / pieces;
          map.addArc(along[piece + back], along[piece + 1 - back], Math.max(1, share));
        }
      }
    }
  }

  /// Fills all but the ends of `along` with new stops, evenly spaced on a line.
  private void addStopsBetween(PointList line, int[] along) {
    var metres = new double[line.size()];
    for (int i = 1; i < metres.length; i++) {
      metres[i] =
          metres[i - 1]
              + DistanceCalcEarth.DIST_EARTH.calcDist(
                  line.getLat(i - 1), line.getLon(i - 1), line.getLat(i), line.getLon(i));
    }
    for (int stop = 1, i = 1; stop < along.length - 1; stop++) {
      double at = metres[metres.length - 1] * stop / (along.length - 1);
      while (metres[i] < at) {
        i++;
      }
      double share = (at - metres[i - 1]) / Math.max(1e-9, metres[i] - metres[i - 1]);
      // A road may cross the date line.
      double east = Math.IEEEremainder(line.getLon(i) - line.getLon(i - 1), 360);
      along[stop] =
          map.addVertex(
              line.getLat(i - 1) + share * (line.getLat(i) - line.getLat(i - 1)),
              Math.IEEEremainder(line.getLon(i - 1) + share * east, 360),
              true);
    }
  }

  private boolean isOpen(EdgeIteratorState edge, boolean backwards) {
    return Double.isFinite(weighting.calcEdgeWeight(edge, backwards));
  }

  private boolean hasStops(EdgeIteratorState edge) {
    RoadEnvironment environment = edge.get(environments);
    return edge.get(classes) != RoadClass.MOTORWAY
        && environment != RoadEnvironment.FERRY
        && environment != RoadEnvironment.TUNNEL
        && environment != RoadEnvironment.BRIDGE;
  }
}
