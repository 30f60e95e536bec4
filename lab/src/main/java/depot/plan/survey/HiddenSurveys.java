package depot.plan.survey;

import depot.audit.Audit;
import depot.geometry.Area;
import depot.geometry.Grid;
import depot.geometry.Space;
import depot.lab.fuzz.Samples;
import java.util.List;

/// Seeds for fuzzing, of the surveys that only the planner makes.
public final class HiddenSurveys {
  private HiddenSurveys() {}

  public static List<Survey<?>> of(Space space, Area area) {
    return List.of(
        new AreaSurvey<>(area, new CensusSurvey(space)),
        new AreaSurvey<>(area, new NetSurvey(space, Grid.FINEST, 9)),
        new AreaSurvey<>(area, new AuditSurvey(Audit.tally(Samples.drops(space, 2)))));
  }
}
