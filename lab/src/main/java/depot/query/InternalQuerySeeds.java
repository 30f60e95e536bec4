package depot.query;

import depot.audit.AuditRequest;
import depot.geometry.Space;
import depot.lab.fuzz.FuzzSeeds;
import depot.spatial.Area;
import depot.spatial.NestedGrid;
import java.util.List;

/// Seeds for fuzzing, of the queries that only the planner makes.
public final class InternalQuerySeeds {
  private InternalQuerySeeds() {}

  public static List<PartitionQuery<?>> of(Space space, Area area) {
    return List.of(
        new UncoveredArrivalsQuery(
            FuzzSeeds.drops(space, 2), 1, new NetQuery(space, NestedGrid.FINEST, 9)),
        new AreaFilter(area).around(new CountQuery(space)),
        new AreaFilter(area).around(new NetQuery(space, NestedGrid.FINEST, 9)),
        new AreaFilter(area)
            .around(new AuditQuery(AuditRequest.counting(FuzzSeeds.drops(space, 2)))));
  }
}
