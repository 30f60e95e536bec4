import depot.spatial.KdTree;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.spatial.Vectors;
import depot.spatial.ZOrder;
import depot.solver.greedy.FarthestFirst;
import depot.workload.Workload;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.duckdb.DuckDBConnection;

/// What an analyst would do with all the drops in DuckDB's memory: keep one drop of each 5 km cell,
/// run farthest-first on those, and find the exact radius in a second pass.
///
/// The peer gets every help that we could think of: depot's own farthest-first, and a second pass
/// that measures only the drops of cells on the rim, against only the sites that can be nearest.
public final class DuckDbPeer {
  private static final int PARTITIONS = 96;
  private static final int RUNS = 3;
  private static final double CELL_METRES = 5_000;

  /// Cells are as wide as they are high at this latitude.
  private static final double MIDDLE_LATITUDE = 38;

  private static final double HEIGHT = CELL_METRES / Sphere.METRES_PER_DEGREE;
  private static final double WIDTH = HEIGHT / Sphere.cos(MIDDLE_LATITUDE);
  private static final double LONGEST_DIAGONAL = Math.hypot(HEIGHT, WIDTH) * Sphere.METRES_PER_DEGREE;
  private static final String CELL =
      "(floor(lat * %s)::INT * 65536 + floor(lon * %s)::INT)".formatted(1 / HEIGHT, 1 / WIDTH);

  public static void main(String[] arguments) throws SQLException {
    long drops = arguments.length > 0 ? Long.parseLong(arguments[0]) : 100_000_000;
    long seed = arguments.length > 1 ? Long.parseLong(arguments[1]) : 1;
    int k = arguments.length > 2 ? Integer.parseInt(arguments[2]) : 2_000;
    try (var database = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = database.createStatement()) {
      sql.execute("SET threads = " + Runtime.getRuntime().availableProcessors());
      sql.execute("CREATE TABLE drops (lat DOUBLE, lon DOUBLE)");
      var workload = Workload.named("courier", drops, PARTITIONS, seed);
      IntStream.range(0, PARTITIONS).parallel().forEach(p -> load(database, workload, p));
      for (int run = 0; run < RUNS; run++) {
        plan(database, sql, k);
      }
    }
  }

  private static void load(DuckDBConnection database, Workload workload, int partition) {
    try (var own = database.duplicate();
        var rows = own.createAppender("drops")) {
      for (int index = 0; index < workload.chunkCount(partition); index++) {
        Points chunk = workload.chunk(partition, index);
        for (int drop = 0; drop < chunk.size(); drop++) {
          rows.beginRow().append(chunk.coordinate(drop, 0)).append(chunk.coordinate(drop, 1)).endRow();
        }
      }
    } catch (SQLException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private static void plan(DuckDBConnection database, Statement sql, int k) throws SQLException {
    long start = System.nanoTime();
    Points net = grid(sql);
    long gridded = System.nanoTime();
    Points sites = FarthestFirst.traverse(net, k);
    long solved = System.nanoTime();
    listRim(database, sql, net, sites);
    double radius = radius(sql);
    long end = System.nanoTime();
    System.out.printf(
        "%.3f s (grid of %d cells %.3f, farthest-first %.3f, radius %.3f): radius %.1f m%n",
        (end - start) / 1e9,
        net.size(),
        (gridded - start) / 1e9,
        (solved - gridded) / 1e9,
        (end - solved) / 1e9,
        radius);
  }

  private static Points grid(Statement sql) throws SQLException {
    var net = new Points.Builder(Space.GEO);
    try (ResultSet cells = sql.executeQuery("SELECT first(lat), first(lon) FROM drops GROUP BY " + CELL)) {
      while (cells.next()) {
        net.add(new double[] {cells.getDouble(1), cells.getDouble(2)}, 0);
      }
    }
    Points cells = net.build();
    return cells.select(ZOrder.of(cells));
  }

  /// The cells that may hold the farthest drop, each with the sites that may be nearest in it.
  private static void listRim(DuckDBConnection database, Statement sql, Points net, Points sites)
      throws SQLException {
    var tree = new KdTree(Vectors.of(sites));
    Vectors vectors = Vectors.of(net);
    double[] distances =
        IntStream.range(0, net.size())
            .mapToDouble(cell -> net.distance(cell, sites, tree.nearest(vectors.values(), vectors.offset(cell))))
            .toArray();
    double least = Arrays.stream(distances).max().orElseThrow() - LONGEST_DIAGONAL;
    sql.execute("CREATE OR REPLACE TABLE rim (lat DOUBLE, lon DOUBLE, site_lat DOUBLE, site_lon DOUBLE)");
    try (var rows = database.createAppender("rim")) {
      for (int cell = 0; cell < net.size(); cell++) {
        var near = new ArrayList<Integer>();
        if (distances[cell] >= least) {
          tree.within(vectors.values(), vectors.offset(cell), distances[cell] + 2 * LONGEST_DIAGONAL, near::add);
        }
        for (int site : near) {
          rows.beginRow().append(net.coordinate(cell, 0)).append(net.coordinate(cell, 1));
          rows.append(sites.coordinate(site, 0)).append(sites.coordinate(site, 1)).endRow();
        }
      }
    }
  }

  private static double radius(Statement sql) throws SQLException {
    String query =
        """
        SELECT 2 * %s * asin(sqrt(max(haversine))) FROM (
          SELECT min(sin(radians(lat - site_lat) / 2) ^ 2
              + cos(radians(lat)) * cos(radians(site_lat)) * sin(radians(lon - site_lon) / 2) ^ 2) AS haversine
          FROM (SELECT lat, lon, %s AS cell FROM drops)
          JOIN (SELECT site_lat, site_lon, %s AS cell FROM rim) USING (cell)
          GROUP BY lat, lon)
        """
            .formatted(Sphere.RADIUS_METRES, CELL, CELL);
    try (ResultSet result = sql.executeQuery(query)) {
      result.next();
      return result.getDouble(1);
    }
  }
}
