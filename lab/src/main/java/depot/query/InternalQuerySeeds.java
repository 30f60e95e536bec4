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
        new AreaQuery<>(area, new CountQuery(space)),
        new AreaQuery<>(area, new NetQuery(space, NestedGrid.FINEST, 9)),
        new AreaQuery<>(area, new AuditQuery(AuditRequest.counting(FuzzSeeds.drops(space, 2)))));
  }
}
