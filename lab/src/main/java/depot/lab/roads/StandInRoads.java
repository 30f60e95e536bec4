package depot.lab.roads;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.RoadMaps;
import depot.geometry.Sphere;
import depot.roads.MinHeap;
import depot.search.IntList;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import depot.workload.Workload;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/// Invented roads between the real places of the United States: four classes of main road, town
/// grids with one-way streets, and country lanes, with rivers and hills but no sea. The whole
/// country has about 24 million vertices.
final class StandInRoads {
  private static final double STEP_METRES = 600;
  private static final double BLOCK_METRES = 140;
  private static final int VERTICES_PER_TASK = 1 << 14;

  private record Place(double latitude, double longitude, double population) {
    double[] at(double metres, double bearing) {
      double degrees = metres / Sphere.METRES_PER_DEGREE;
      return position(
          latitude + degrees * Math.cos(bearing),
          longitude + degrees * Math.sin(bearing) / Sphere.cos(latitude));
    }
  }

  private final RoadMaps.Builder map = new RoadMaps.Builder().minComponent(1_000);
  private final SplittableRandom random;
  private final long seed;
  private final double west;
  private final double east;
  private final BitSet stops = new BitSet();

  /// The vertices of one road or one grid are a group. Lanes join only different groups.
  private final IntList groups = new IntList();

  /// x, y and z of each vertex, in metres.
  private double[] positions = new double[3 << 10];

  private StandInRoads(double west, double east, long seed) {
    this.west = west;
    this.east = east;
    this.seed = seed;
    random = new SplittableRandom(seed);
  }

  /// The roads between two longitudes.
  static RoadMaps.Builder between(double west, double east, long seed) throws IOException {
    try (InputStream in =
        Objects.requireNonNull(Workload.class.getResourceAsStream("places-us.csv"))) {
      List<Place> places =
          new String(in.readAllBytes(), UTF_8)
              .lines()
              .skip(1)
              .map(line ->
                  Arrays.stream(line.split(",", -1)).mapToDouble(Double::parseDouble).toArray())
              .map(row -> new Place(row[0], row[1], row[2]))
              .filter(place -> place.longitude >= west && place.longitude <= east)
              .toList();
      return new StandInRoads(west, east, seed).build(places);
    }
  }

  private RoadMaps.Builder build(List<Place> places) {
    places.forEach(place -> addAlone(place.at(0, 0)));
    Neighbours towns = among(_ -> true);
    scatter(0.02, towns);
    Neighbours county = among(_ -> true);
    network(
        among(it -> it < places.size() && places.get(it).population > 80_000), 108, 900_000, 11, 1);
    network(
        among(it -> it < places.size() && places.get(it).population > 12_000), 88, 500_000, 1, 1);
    network(towns, 75, 300_000, 1, 0.5);
    network(county, 58, 60_000, 1, 0.1);
    int mainRoads = map.vertices();
    places.forEach(this::addTown);
    scatter(3.1, towns);
    addLanes(mainRoads);
    return map;
  }

  /// Adds junctions at random, fewer of them far from towns.
  private void scatter(double perSquareKilometre, Neighbours towns) {
    double south = Sphere.sin(18);
    double north = Sphere.sin(72);
    double area =
        (north - south) * Math.toRadians(east - west) * Math.pow(Sphere.RADIUS_METRES / 1000, 2);
    int tasks = (int) Math.ceil(area * perSquareKilometre / 1000);
    long base = random.nextLong();
    IntStream.range(0, tasks)
        .parallel()
        .mapToObj(task -> {
          var own = new SplittableRandom(base + task);
          var kept = new ArrayList<double[]>();
          for (int i = 0; i < 1000; i++) {
            double latitude =
                Math.toDegrees(
                    Math.asin(south + (north - south) * (task + own.nextDouble()) / tasks));
            double longitude = own.nextDouble(west, east);
            boolean abroad =
                longitude < -126 ? latitude > 23 && latitude < 52 : latitude > 50 || latitude < 24;
            double[] at = position(latitude, longitude);
            int[] near = abroad ? new int[0] : towns.nearest(at, 3, 20_000, 70_000);
            if (near.length > 0) {
              double kilometres =
                  (metres(at, near[0]) + (near.length < 3 ? 70_000 : metres(at, near[2]))) / 2000;
              if (own.nextDouble() * (1 + kilometres * kilometres / 400) < 1) {
                kept.add(at);
              }
            }
          }
          return kept;
        })
        .toList()
        .forEach(kept -> kept.forEach(this::addAlone));
  }

  /// Joins some vertices by their Gabriel graph.
  ///
  /// @param bridgeShare of the roads that would cross a river, those that are built
  private void network(
      Neighbours ends, double speed, double maxMetres, int exitEvery, double bridgeShare) {
    var joined = new HashSet<List<Integer>>();
    for (int from : ends.vertices) {
      double[] start = positionOf(from);
      int[] near = ends.nearest(start, 40, maxMetres / 8, maxMetres);
      for (int rank = 0; rank < near.length; rank++) {
        int to = near[rank];
        double[] end = positionOf(to);
        boolean open =
            to != from
                && Arrays.stream(near, 0, rank)
                    .allMatch(other ->
                        other == from
                            || Math.hypot(metres(start, other), metres(end, other))
                                >= metres(start, to));
        double share = bridgeShare < 1 && bank(start) == bank(end) ? 0.85 : bridgeShare;
        if (open
            && joined.add(List.of(Math.min(from, to), Math.max(from, to)))
            && random.nextDouble() < share) {
          addRoad(
              from,
              to,
              speed * random.nextDouble(0.9, 1.1) * (exitEvery > 1 ? 1 : flatness(start)),
              exitEvery);
        }
      }
    }
  }

  private void addRoad(int from, int to, double speed, int exitEvery) {
    double[] a = positionOf(from);
    double[] b = positionOf(to);
    double bow = random.nextDouble(-0.1, 0.1);
    double wave = random.nextDouble(-0.05, 0.05);
    int pieces = (int) Math.max(1, metres(a, to) / STEP_METRES);
    int group = map.vertices();
    int last = from;
    for (int piece = 1; piece < pieces; piece++) {
      double share = (double) piece / pieces;
      double aside =
          (bow * Math.sin(Math.PI * share) + wave * Math.sin(4 * Math.PI * share))
              / Sphere.RADIUS_METRES;
      var at = new double[3];
      Arrays.setAll(
          at,
          i ->
              a[i]
                  + share * (b[i] - a[i])
                  + aside * (a[(i + 1) % 3] * b[(i + 2) % 3] - a[(i + 2) % 3] * b[(i + 1) % 3]));
      double scale =
          Sphere.RADIUS_METRES / Math.sqrt(at[0] * at[0] + at[1] * at[1] + at[2] * at[2]);
      Arrays.setAll(at, i -> scale * at[i]);
      int next = add(at, group, piece % exitEvery == 0);
      link(last, next, speed, 0);
      last = next;
    }
    link(last, to, speed, 0);
  }

  /// A round grid with one-way streets in its centre, and suburbs around it.
  private void addTown(Place place) {
    int half = (int) Math.sqrt(place.population / 40 / Math.PI) + 1;
    double turn = random.nextDouble(Math.PI);
    int group = map.vertices();
    var grid = new int[2 * half + 1][2 * half + 1];
    for (int y = -half; y <= half; y++) {
      for (int x = -half; x <= half; x++) {
        if (Math.hypot(x, y) <= half) {
          int vertex =
              add(place.at(BLOCK_METRES * Math.hypot(x, y), turn + Math.atan2(y, x)), group, true);
          grid[y + half][x + half] = vertex;
          boolean central = 3 * Math.hypot(x, y) < half;
          if (Math.hypot(x - 1, y) <= half) {
            addStreet(grid[y + half][x + half - 1], vertex, y, central);
          }
          if (Math.hypot(x, y - 1) <= half) {
            addStreet(grid[y + half - 1][x + half], vertex, x, central);
          }
        }
      }
    }
    for (int i = 0; i < (int) (place.population / 80); i++) {
      double metres = BLOCK_METRES * half * (1 + 1.5 * random.nextDouble() * random.nextDouble());
      addAlone(place.at(metres, random.nextDouble(2 * Math.PI)));
    }
  }

  private void addStreet(int from, int to, int line, boolean central) {
    if (line % 8 == 0) {
      link(from, to, (line % 32 == 0 ? 55 : 42) + random.nextDouble(8), 0);
    } else if (central || random.nextDouble() < 0.72) {
      link(from, to, random.nextDouble(20, 30), central ? 2 * (line & 1) - 1 : 0);
    }
  }

  /// A thinned relative neighbourhood graph of all the stops.
  private void addLanes(int mainRoads) {
    Neighbours all = among(stops::get);
    long base = random.nextLong();
    List<int[]> lanes =
        IntStream.range(0, Math.ceilDiv(all.vertices.length, VERTICES_PER_TASK))
            .parallel()
            .mapToObj(task -> {
              var own = new SplittableRandom(base + task);
              var found = new IntList();
              int end = Math.min(all.vertices.length, (task + 1) * VERTICES_PER_TASK);
              for (int i = task * VERTICES_PER_TASK; i < end; i++) {
                findLanes(all.vertices[i], all, all.vertices[i] < mainRoads ? 1 : 0.92, own, found);
              }
              return found.toArray();
            })
            .toList();
    for (int[] some : lanes) {
      for (int at = 0; at < some.length; at += 3) {
        map.addArc(some[at], some[at + 1], some[at + 2])
            .addArc(some[at + 1], some[at], some[at + 2]);
      }
    }
  }

  /// Lists both ends and the time of each.
  private void findLanes(
      int from, Neighbours all, double share, SplittableRandom own, IntList found) {
    double[] start = positionOf(from);
    int[] near = all.nearest(start, 9, 500, 8_000);
    for (int rank = 0; rank < near.length; rank++) {
      int to = near[rank];
      double[] end = positionOf(to);
      boolean open = to < from && groups.get(to) != groups.get(from);
      for (int i = 0; open && i < rank; i++) {
        open = metres(end, near[i]) >= metres(start, to);
      }
      if (open && own.nextDouble() < share && bank(start) == bank(end)) {
        found.add(from);
        found.add(to);
        found.add(millis(from, to, own.nextDouble(28, 46) * flatness(start)));
      }
    }
  }

  /// @param way 1 or -1 for a one-way street, and 0 for a two-way one
  private void link(int from, int to, double speed, int way) {
    if (way >= 0) {
      map.addArc(from, to, millis(from, to, speed));
    }
    if (way <= 0) {
      map.addArc(to, from, millis(from, to, speed));
    }
  }

  private int millis(int from, int to, double kilometresAnHour) {
    return (int) Math.max(1, 3_600 * metres(positionOf(from), to) / kilometresAnHour);
  }

  private void addAlone(double[] at) {
    var _ = add(at, map.vertices(), true);
  }

  private int add(double[] at, int group, boolean stop) {
    int vertex =
        map.addVertex(
            Math.toDegrees(Math.asin(at[2] / Sphere.RADIUS_METRES)),
            Math.toDegrees(Math.atan2(at[1], at[0])),
            stop);
    if (3 * vertex == positions.length) {
      positions = Arrays.copyOf(positions, 2 * positions.length);
    }
    System.arraycopy(at, 0, positions, 3 * vertex, 3);
    groups.add(group);
    stops.set(vertex, stop);
    return vertex;
  }

  private static double[] position(double latitude, double longitude) {
    double fromAxis = Sphere.RADIUS_METRES * Sphere.cos(latitude);
    return new double[] {
      fromAxis * Sphere.cos(longitude),
      fromAxis * Sphere.sin(longitude),
      Sphere.RADIUS_METRES * Sphere.sin(latitude)
    };
  }

  private double[] positionOf(int vertex) {
    return Arrays.copyOfRange(positions, 3 * vertex, 3 * vertex + 3);
  }

  private double metres(double[] at, int vertex) {
    double square = 0;
    for (int axis = 0; axis < 3; axis++) {
      square += Math.pow(at[axis] - positions[3 * vertex + axis], 2);
    }
    return Math.sqrt(square);
  }

  /// A river runs where this changes.
  private boolean bank(double[] at) {
    return noise(at, 90_000) + 0.2 * noise(at, 17_000) > 0;
  }

  /// The share of its speed that a lesser road keeps among the hills.
  private double flatness(double[] at) {
    return 1 - 0.5 * Math.max(0, noise(at, 150_000));
  }

  /// Smooth value noise from -1 to 1, on a lattice of this spacing.
  private double noise(double[] at, int metres) {
    double sum = 0;
    for (int corner = 0; corner < 8; corner++) {
      double weight = 1;
      long hash = seed + metres;
      for (int axis = 0; axis < 3; axis++) {
        double cell = Math.floor(at[axis] / metres);
        double within = at[axis] / metres - cell;
        double eased = within * within * (3 - 2 * within);
        int upper = (corner >> axis) & 1;
        weight *= upper == 1 ? eased : 1 - eased;
        hash = 1_000_003 * hash + (long) cell + upper;
      }
      sum += weight * (2 * new SplittableRandom(hash).nextDouble() - 1);
    }
    return sum;
  }

  private Neighbours among(IntPredicate wanted) {
    return new Neighbours(IntStream.range(0, map.vertices()).filter(wanted).toArray());
  }

  private final class Neighbours {
    final int[] vertices;
    private final KdTree tree;

    Neighbours(int[] vertices) {
      this.vertices = vertices;
      var values = new double[3 * vertices.length];
      Arrays.parallelSetAll(values, at -> positions[3 * vertices[at / 3] + at % 3]);
      tree = ForkJoinPool.commonPool().submit(() -> new KdTree(new Vectors(3, values))).join();
    }

    /// The nearest first. It looks within `firstMetres`, and then ever farther.
    int[] nearest(double[] at, int count, double firstMetres, double maxMetres) {
      var found = new IntList();
      tree.within(at, 0, Math.min(firstMetres, maxMetres), found::add);
      if (found.size() < count && firstMetres < maxMetres) {
        return nearest(at, count, 2.5 * firstMetres, maxMetres);
      }
      var sorted = new long[found.size()];
      Arrays.setAll(
          sorted,
          i ->
              MinHeap.entry(
                  (int) (100 * metres(at, vertices[found.get(i)])), vertices[found.get(i)]));
      Arrays.sort(sorted);
      var near = new int[Math.min(count, sorted.length)];
      Arrays.setAll(near, i -> MinHeap.item(sorted[i]));
      return near;
    }
  }
}
