package depot.cli.plans;

import depot.cli.plans.ServiceReport.Side;
import depot.geometry.Days;
import depot.plan.SiteLabel;
import depot.planner.DailyCapacities;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/// Each depot's busiest day under a capacity per day, which limits only its average.
record BusiestDays(Side side, List<Depot> depots) {
  static final List<String> COLUMNS =
      List.of("plan", "site", "code", "name", "dailyCapacity", "busiestDay", "demand", "daysOver");

  /// Weights are in thousandths.
  ///
  /// @param day empty if it serves no drop with a date
  record Depot(int site, long capacity, String day, long demand, long daysOver) {}

  /// Empty unless the plan has a capacity per day, and some drops had dates.
  static Optional<BusiestDays> of(Side side) {
    if (!DailyCapacities.areIn(side.plan().question())) {
      return Optional.empty();
    }
    long[] capacities = DailyCapacities.of(side.plan());
    return Optional.of(
            new BusiestDays(
                side,
                IntStream.range(0, capacities.length)
                    .mapToObj(
                        site -> depot(site, capacities[site], side.trips().ofSite(site).days()))
                    .toList()))
        .filter(it -> it.depots.stream().anyMatch(depot -> depot.demand > 0));
  }

  private static Depot depot(int site, long capacity, DayLoads loads) {
    Optional<Integer> day = loads.busiest();
    return new Depot(
        site,
        capacity,
        day.map(Days::text).orElse(""),
        day.map(loads::on).orElse(0L),
        loads.daysOver(capacity));
  }

  ReportTable table(boolean namesPlan) {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("Depot", "Capacity a day", "Busiest day", "Its demand", "Days over"));
    depots.stream()
        .sorted(Comparator.comparingDouble(it -> -(double) it.demand / (double) it.capacity))
        .forEach(it ->
            rows.add(
                List.of(
                    ServiceReport.describe(side.plan(), it.site),
                    ServiceReport.weight(it.capacity),
                    it.day,
                    ServiceReport.weight(it.demand),
                    Long.toString(it.daysOver))));
    return new ReportTable(
        "Depots over their daily capacity on some day%s: %,d of %,d. The fullest first"
            .formatted(
                namesPlan ? ", in " + side.name() : "",
                depots.stream().filter(it -> it.daysOver > 0).count(),
                depots.size()),
        rows);
  }

  /// With the [#COLUMNS].
  List<List<String>> rows() {
    return depots.stream()
        .map(it -> {
          SiteLabel label = side.plan().labels().get(it.site);
          return List.of(
              side.name(),
              Long.toString(label.id()),
              label.code(),
              label.columns().getOrDefault("name", ""),
              ServiceReport.decimal(it.capacity),
              it.day,
              ServiceReport.decimal(it.demand),
              Long.toString(it.daysOver));
        })
        .toList();
  }
}
