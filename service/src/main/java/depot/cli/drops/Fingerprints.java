package depot.cli.drops;

import static depot.load.LoadManifest.SHARE_PREFIX;

import depot.client.RowHasher;
import depot.files.DropFiles;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.load.Decimals;
import depot.load.LoadManifest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The [fingerprints][LoadManifest#fingerprints] of one reading of a file: the ids of its places
/// rounded to floats, both as they were read and as they were before any conversion, and that of
/// their [PlaceSketch]. Parsers, writers, projections and processors differ in the digits that
/// these leave out. It takes the file's chunks in order.
final class Fingerprints {
  /// No more are all within a float's rounding of another file's by chance.
  private static final int MAX_FEW_COORDINATES = 32;

  private static final int MAX_DECIMALS = 8;
  private static final int MAX_ROUND_DECIMALS = 2;

  /// It agrees with the floats of a whole load, but not with itself: two files may have a share in
  /// common, as with a standing order.
  private static final String FLOATS_OF_SHARE = LoadManifest.DECIMALS_PREFIX + "f";

  /// The rows, for as long as they are few.
  private @Nullable Points few;

  private final RowHasher asRead = new RowHasher();
  private final RowHasher unconverted = new RowHasher();
  private final PlaceSketch sketch = new PlaceSketch();
  private final Map<Integer, PlaceSketch> sketchesOfShares = new HashMap<>();
  private final Map<Integer, RowHasher> floatsOfShares = new HashMap<>();

  void add(DropFiles.Chunk chunk, SortedMap<Integer, Drops> byPartition) {
    asRead.add(asFloats(chunk.drops().places()));
    Points places = chunk.drops().places();
    if (asRead.rows() * places.space().axes() <= MAX_FEW_COORDINATES) {
      few = few == null ? places : few.concat(places);
    }
    unconverted.add(asFloats(chunk.unconverted()));
    sketch.add(chunk.drops().places());
    byPartition.forEach((partition, rows) -> {
      sketchesOfShares.computeIfAbsent(partition, _ -> new PlaceSketch()).add(rows.places());
      floatsOfShares.computeIfAbsent(partition, _ -> new RowHasher()).add(asFloats(rows.places()));
    });
  }

  /// By partition. Each also has the sketch and floats of its share, which may be sent again alone,
  /// unless that is a single row. Call it once, after the last chunk.
  Map<Integer, List<String>> finish() {
    var ofFile = new ArrayList<>(ofFloats());
    if (unconverted.rows() > 0) {
      ofFile.add(idOf(unconverted));
    }
    var byPartition = new HashMap<Integer, List<String>>();
    sketchesOfShares.forEach((partition, share) -> {
      var all = new ArrayList<>(ofFile);
      if (sketchesOfShares.size() > 1) {
        all.add(idOf(sketch.finish()));
      }
      if (sketchesOfShares.size() == 1 || share.rows() > 1) {
        all.add(SHARE_PREFIX + idOf(share.finish()).substring(SHARE_PREFIX.length()));
      }
      if (sketchesOfShares.size() > 1 && share.rows() > 1) {
        String floats = idOf(Objects.requireNonNull(floatsOfShares.get(partition)));
        all.add(FLOATS_OF_SHARE + floats.substring(FLOATS_OF_SHARE.length()));
      }
      byPartition.put(partition, all);
    });
    return byPartition;
  }

  /// See [LoadManifest#DECIMALS_PREFIX]. Such a fingerprint does not agree with itself, so the id
  /// of the exact rows goes with it.
  private List<String> ofFloats() {
    String id = idOf(asRead);
    if (few == null || asRead.rows() > few.size()) {
      return List.of(id);
    }
    int decimals = Arrays.stream(few.coordinates()).mapToInt(Decimals::of).reduce(0, Math::max);
    if (decimals > MAX_DECIMALS || mayHaveBeenFloats(few)) {
      return List.of(id);
    }
    var exact = new RowHasher();
    exact.add(few);
    String tag = LoadManifest.DECIMALS_PREFIX + decimals;
    return List.of(tag + id.substring(tag.length()), idOf(exact));
  }

  /// All its columns may have been, or one that has more than round numbers.
  private static boolean mayHaveBeenFloats(Points places) {
    return Arrays.stream(places.coordinates()).allMatch(Decimals::isPrintedFloat)
        || IntStream.range(0, places.space().axes())
            .mapToObj(axis ->
                IntStream.range(0, places.size())
                    .mapToObj(row -> places.coordinate(row, axis))
                    .toList())
            .anyMatch(column ->
                column.stream().allMatch(Decimals::isPrintedFloat)
                    && column.stream().anyMatch(it -> Decimals.of(it) > MAX_ROUND_DECIMALS));
  }

  private static String idOf(RowHasher hasher) {
    return hasher.finish().substring(0, LoadManifest.PLACES_HEX_DIGITS);
  }

  private static Points asFloats(Points places) {
    double[] exact = places.coordinates();
    var rounded = new double[exact.length];
    Arrays.setAll(rounded, i -> (float) exact[i]);
    return new Points(places.space(), rounded);
  }
}
