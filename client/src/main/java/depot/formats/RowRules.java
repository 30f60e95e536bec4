package depot.formats;

import depot.geometry.Days;
import java.time.InstantSource;
import java.util.function.BooleanSupplier;

/// How rows become drops, in any format.
///
/// @param keepRejects whether a bad row is recorded as a reject, instead of being an error
/// @param planar whether the drops are for a Euclidean cluster or plan, which takes a projected
///   geometry in its own units. It is asked only if that matters
/// @param lastDay a row with a later [day][Days] is bad
public record RowRules(
    boolean keepRejects,
    Edition edition,
    BooleanSupplier planar,
    Reprojection.Catalog systems,
    int lastDay) {
  /// Whose rules apply. A batch is known by the rows that were saved, so it is recognized and
  /// retracted by the rules of the release that saved it.
  public enum Edition {
    /// Numbers are taken as they stand: no reference system is converted, no geometry is compared
    /// with columns, and no count has groups. That suits depot's own files, and is how release 0.1
    /// read.
    LITERAL,
    RELEASE_0_2,
    CURRENT
  }

  static final RowRules OWN_FILES =
      new RowRules(false, Edition.LITERAL, () -> false, Reprojection.Catalog.WGS84_ONLY);

  /// The rules as of today.
  public RowRules(
      boolean keepRejects, Edition edition, BooleanSupplier planar, Reprojection.Catalog systems) {
    this(
        keepRejects,
        edition,
        planar,
        systems,
        edition == Edition.CURRENT ? Days.lastPlausible(InstantSource.system()) : Days.LAST);
  }

  public boolean literal() {
    return edition == Edition.LITERAL;
  }

  /// Whether the rules that release 0.2 lacked apply.
  public boolean current() {
    return edition == Edition.CURRENT;
  }
}
