package depot.load;

import depot.geometry.Days;
import java.util.Optional;

/// What a sender states about a load, beside its rows.
///
/// @param name its id. Only a partition's first load may have none
/// @param period the days that it owns; by default those from its first row's to its last
/// @param late whether it may have rows from before the period. With no period it then owns no days
public record LoadTerms(Optional<String> name, Optional<LoadPeriod> period, boolean late) {
  public static final LoadTerms UNNAMED = new LoadTerms(Optional.empty(), Optional.empty(), false);

  public LoadTerms {
    name.ifPresent(LoadManifest::requireValidId);
  }

  public static LoadTerms named(String name) {
    return new LoadTerms(Optional.of(name), Optional.empty(), false);
  }

  /// The days that its rows may have, if not all.
  public Optional<LoadPeriod> allowedDays() {
    return period.map(days -> late ? new LoadPeriod(Days.FIRST, days.last()) : days);
  }

  /// @param daysOfRows from the first to the last, if any row has a date
  public LoadManifest manifest(
      long rows, int batchRows, String sha256, Optional<LoadPeriod> daysOfRows) {
    return new LoadManifest(
        name.orElse(LoadManifest.UNNAMED),
        rows,
        batchRows,
        sha256,
        false,
        period.or(() -> daysOfRows.filter(_ -> !late)),
        late && period.isPresent());
  }

  /// The manifest that resumes a load which its partition has. That keeps the days that it owns, so
  /// only a period that was stated is compared with them.
  public LoadManifest resuming(LoadManifest manifest) {
    return period.isPresent() ? manifest : manifest.withoutPeriod();
  }
}
