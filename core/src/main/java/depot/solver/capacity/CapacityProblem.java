package depot.solver.capacity;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Siting;
import depot.search.Auditor;
import depot.search.cells.Allowance;
import depot.search.cells.AllowedPlaces;
import depot.search.cells.CellRefiner;
import depot.search.cells.Openings;
import depot.search.cells.SiteCapacities;
import java.util.function.BooleanSupplier;

/// Serving counted cells from depots of limited capacity, on one cut.
///
/// @param places where a new site may stand
/// @param maxCells the most cells into which the drops may be split
public record CapacityProblem(
    Points fixed,
    Siting siting,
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

  /// With none taken yet.
  Openings openings() {
    return new Openings(siting, capacities);
  }

  boolean hasCandidates() {
    return siting instanceof Siting.Among;
  }

  /// The allowed place nearest to a vector.
  Points placeNear(double[] vector) {
    return places.locate(new double[][] {vector});
  }
}
