package depot.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.spatial.NearestNeighbourIndex;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.GZIPInputStream;

/// The world's towns of 5,000 people or more, from GeoNames. They are read on first use.
public final class Gazetteer {
  /// A town with its state or country, such as `Reno (US-NV)`, and its distance in metres.
  public record NearestTown(String name, double distance) {}

  private static final class Loaded {
    static final Gazetteer WORLD = new Gazetteer();
  }

  private final List<String> names = new ArrayList<>();
  private final Points places;
  private final NearestNeighbourIndex index;

  private Gazetteer() {
    var builder = new Points.Builder(Space.GEO);
    try (var table =
        new BufferedReader(new InputStreamReader(new GZIPInputStream(gzippedTable()), UTF_8))) {
      table.readLine();
      for (String line; (line = table.readLine()) != null; ) {
        String[] row = line.split("\t", -1);
        builder.add(new double[] {Double.parseDouble(row[0]), Double.parseDouble(row[1])}, 0);
        names.add(row[3] + " (" + row[4] + ")");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    places = builder.build();
    index = new NearestNeighbourIndex(places);
  }

  /// Tab-separated `lat`, `lon`, `population`, `name` and `region`, the most populous first.
  public static InputStream gzippedTable() {
    return Objects.requireNonNull(Gazetteer.class.getResourceAsStream("towns.tsv.gz"));
  }

  /// Reads the towns now, so that a plan need not wait for that.
  public static void load() {
    var _ = nearest(Points.of(Space.GEO, 0, 0), 0);
  }

  /// @param points of the space `geo`
  public static NearestTown nearest(Points points, int point) {
    Gazetteer world = Loaded.WORLD;
    int town = world.index.to(points, point);
    return new NearestTown(world.names.get(town), points.distance(point, world.places, town));
  }
}
