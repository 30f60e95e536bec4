package depot.cli.drops;

import static depot.load.LoadManifest.SHARE_PREFIX;

import depot.client.RowHasher;
import depot.files.DropFiles;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.load.LoadManifest;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/// The [fingerprints][LoadManifest#fingerprints] of one reading of a file: the ids of its places
/// rounded to floats, both as they were read and as they were before any conversion, and that of
/// their [PlaceSketch]. Parsers, writers, projections and processors differ in the digits that
/// these leave out. It takes the file's chunks in order.
final class Fingerprints {
  /// No more are all within a float's rounding of another file's by chance.
  private static final int MAX_FEW_COORDINATES = 32;

  private static final int MAX_DECIMALS = 8;

  private final List<Double> firstCoordinates = new ArrayList<>();
  private final RowHasher asRead = new RowHasher();
  private final RowHasher unconverted = new RowHasher();
  private final PlaceSketch sketch = new PlaceSketch();
  private final Map<Integer, PlaceSketch> sketchesOfShares = new HashMap<>();

  void add(DropFiles.Chunk chunk, SortedMap<Integer, Drops> byPartition) {
    asRead.add(asFloats(chunk.drops().places()));
    Arrays.stream(chunk.drops().places().coordinates())
        .limit(MAX_FEW_COORDINATES + 1L - firstCoordinates.size())
        .forEach(firstCoordinates::add);
    unconverted.add(asFloats(chunk.unconverted()));
    sketch.add(chunk.drops().places());
    byPartition.forEach((partition, rows) ->
        sketchesOfShares.computeIfAbsent(partition, _ -> new PlaceSketch()).add(rows.places()));
  }

  /// By partition. Each also has the sketch of its own share, which may be sent again by itself,
  /// unless that is a single row. Call it once, after the last chunk.
  Map<Integer, List<String>> finish() {
    var ofFile = new ArrayList<>(List.of(withDecimals(idOf(asRead))));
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
      byPartition.put(partition, all);
    });
    return byPartition;
  }

  /// See [LoadManifest#DECIMALS_PREFIX].
  private String withDecimals(String ofFloats) {
    int decimals =
        firstCoordinates.stream()
            .map(it -> BigDecimal.valueOf(it).stripTrailingZeros().scale())
            .reduce(0, Math::max);
    boolean mayBeFloats =
        firstCoordinates.stream()
            .allMatch(it -> Math.abs(it - it.floatValue()) <= Math.pow(10, -decimals) * 0.51);
    if (firstCoordinates.size() > MAX_FEW_COORDINATES || decimals > MAX_DECIMALS || mayBeFloats) {
      return ofFloats;
    }
    String tag = LoadManifest.DECIMALS_PREFIX + decimals;
    return tag + ofFloats.substring(tag.length());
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
