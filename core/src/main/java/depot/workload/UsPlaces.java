package depot.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.geometry.Sphere;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;

/// The places of the United States, laid end to end on [0, 1) in order of region and then of
/// longitude, each as long as its share of the drops. So a region, a run of regions and a part of
/// one are all just intervals.
final class UsPlaces {
  static final int REGIONS = 600;
  private static final List<Place> PLACES = readPlaces("places-us.csv");
  private static final double MAX_KILOMETRES = 25;
  private static final double KILOMETRES_PER_DEGREE = 111.195;
  private static final int LOOKUP_SIZE = 1 << 16;

  private record Place(double latitude, double longitude, double population, int region) {}

  private final double townShare;
  private final Place[] places;
  private final double[] placeStart;
  private final double[] regionStart = new double[REGIONS + 1];

  /// The place at each multiple of 1/LOOKUP_SIZE, from which the one at any position is a step or
  /// two.
  private final int[] placeLookup = new int[LOOKUP_SIZE + 1];

  /// @param townShare of the drops, placed by population; the rest scatter round every place alike
  UsPlaces(double townShare) {
    this.townShare = townShare;
    places = PLACES.toArray(Place[]::new);
    placeStart = new double[places.length + 1];
    double population = PLACES.stream().mapToLong(place -> (long) place.population).sum();
    for (int i = 0; i < places.length; i++) {
      double share = townShare * places[i].population / population + ruralShareOfAPlace();
      placeStart[i + 1] = i + 1 == places.length ? 1 : placeStart[i] + share;
      regionStart[places[i].region + 1] = placeStart[i + 1];
    }
    for (int i = 1; i <= LOOKUP_SIZE; i++) {
      placeLookup[i] = placeAt((double) i / LOOKUP_SIZE, placeLookup[i - 1]);
    }
  }

  /// Where a region begins; that of [#REGIONS] is 1.
  double regionStart(int region) {
    return regionStart[region];
  }

  /// Writes a drop near the place at this position.
  void draw(double position, SplittableRandom random, double[] coordinates, int offset) {
    int index = placeAt(position, placeLookup[(int) (position * LOOKUP_SIZE)]);
    Place place = places[index];
    double share = placeStart[index + 1] - placeStart[index];
    boolean rural = random.nextDouble() * share < ruralShareOfAPlace();
    double u = random.nextDouble();
    double kilometres =
        rural
            ? MAX_KILOMETRES * u * u
            : u * Math.min(MAX_KILOMETRES, 0.02 * Math.sqrt(place.population));
    double degrees = kilometres / KILOMETRES_PER_DEGREE;
    double bearing = 360 * random.nextDouble() - 180;
    double east = degrees * Sphere.sin(bearing) / Sphere.cos(place.latitude);
    coordinates[offset] = toSevenDecimals(place.latitude + degrees * Sphere.cos(bearing));
    coordinates[offset + 1] = toSevenDecimals(place.longitude + east);
  }

  private double ruralShareOfAPlace() {
    return (1 - townShare) / places.length;
  }

  private int placeAt(double position, int from) {
    int index = from;
    while (index + 1 < places.length && placeStart[index + 1] <= position) {
      index++;
    }
    return index;
  }

  private static double toSevenDecimals(double degrees) {
    return Math.rint(degrees * 1e7) / 1e7;
  }

  private static List<Place> readPlaces(String resource) {
    try (InputStream in = Objects.requireNonNull(UsPlaces.class.getResourceAsStream(resource))) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .skip(1)
          .map(line -> line.split(",", -1))
          .map(fields ->
              new Place(
                  Double.parseDouble(fields[0]),
                  Double.parseDouble(fields[1]),
                  Double.parseDouble(fields[2]),
                  Integer.parseInt(fields[3])))
          .sorted(Comparator.comparingInt(Place::region).thenComparingDouble(Place::longitude))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
