package depot.formats;

import java.util.function.BooleanSupplier;

/// How rows become drops, in any format.
///
/// @param keepRejects whether a bad row is recorded as a reject, instead of being an error
/// @param literal whether numbers are taken as they stand: no reference system is converted, no
///   geometry is compared with columns, and no count has groups. That suits depot's own files. It
///   is also how release 0.1 read, and so gives the rows of a load that it saved
/// @param planar whether the drops are for a Euclidean cluster or plan, which takes a projected
///   geometry in its own units. It is asked only if that matters
public record RowRules(
    boolean keepRejects, boolean literal, BooleanSupplier planar, Reprojection.Catalog systems) {
  static final RowRules OWN_FILES =
      new RowRules(false, true, () -> false, Reprojection.Catalog.WGS84_ONLY);
}
