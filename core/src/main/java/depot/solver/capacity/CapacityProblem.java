package depot.solver.capacity;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Auditor;
import depot.search.cells.Allowance;
import depot.search.cells.AllowedPlaces;
import depot.search.cells.CellRefiner;
import depot.search.cells.SiteCapacities;
import java.util.function.BooleanSupplier;

/// Serving counted cells from depots of limited capacity, on one cut.
///
/// @param places where a new site may stand
/// @param maxCells the most cells into which the drops may be split
public record CapacityProblem(
    Points fixed,
    AllowedPlaces places,
    SiteCapacities capacities,
    Allowance allowance,
    Auditor auditor,
    CellRefiner refiner,
    int maxCells,
    BooleanSupplier cancelled) {
  Space space() {
    return fixed.space();
  }

  /// That of a new site at the vector of an allowed place, in thousandths.
  long capacityAt(double[] site) {
    return capacities.at(site, places);
  }
}
