package depot.load;

import depot.geometry.Points;
import java.util.List;

/// A few rows of a load that is being opened. A load that [has only a
/// hash][LoadManifest#lacksFingerprints] may be the same rows to other digits, and then only the
/// partition's drops show that. It is not stored.
///
/// @param rows how many the load has, and would have if it were read in other ways
public record LoadSample(List<Long> rows, Points places) {
  public static final int MAX_PLACES = 32;

  public LoadSample {
    rows = List.copyOf(rows);
    if (places.isEmpty() || places.size() > MAX_PLACES) {
      throw new IllegalArgumentException(
          "a sample has 1 to %s places, not %s".formatted(MAX_PLACES, places.size()));
    }
  }

  /// Whether a load has no fingerprints, and as many rows as some reading of these.
  public boolean mayBeOf(Load load) {
    return load.manifest().lacksFingerprints()
        && load.savedRows() > 0
        && rows.contains(load.manifest().rows());
  }
}
