package depot.cli.plans;

import depot.files.DropFile;
import depot.files.DropFiles;
import depot.formats.BadInputException;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.plan.DateWindow;
import depot.plan.Plan;
import depot.plan.Scope;
import depot.query.DayFilter;
import depot.spatial.Area;

/// Which rows a plan's question is about, also among rows that the plan never saw.
record PlanScope(Scope scope, Area area, DayFilter days) {
  static PlanScope of(Plan plan) {
    Scope scope = plan.question().scope();
    return new PlanScope(
        scope,
        new Area(plan.space(), scope.within(), scope.exclude()),
        DayFilter.of(plan.space(), scope.window()));
  }

  /// A file's position says nothing of the partition that it was for the plan.
  static void requireKnownPartitions(DropFiles files) {
    if (files.columns().partition().isPresent()) {
      return;
    }
    for (DropFile file : files.byPartition().values()) {
      if (file.partitionInName().isEmpty()) {
        throw new BadInputException(
            file.toString(),
            "the plan covers only some partitions, and this file is not named for one, as 17.csv is; rename it, or give --partition-column");
      }
    }
  }

  /// A row without a date may be a new order, and counts unless the plan excluded such.
  boolean includes(int partition, Drops rows, int row) {
    int day = rows.day(row);
    return scope.includes(partition)
        && area.contains(rows.places().coordinates(), rows.places().offset(row))
        && (day == Days.NONE
            ? scope.window().undated() != DateWindow.Undated.EXCLUDE
            : days.passes(day));
  }
}
