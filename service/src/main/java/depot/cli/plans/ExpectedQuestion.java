package depot.cli.plans;

import depot.cli.common.FileOptions;
import depot.cli.common.PlanSummaryText;
import depot.formats.RuleJson;
import depot.geometry.Points;
import depot.plan.Capacity;
import depot.plan.DateWindow;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.ServiceRules;
import depot.plan.SiteColumns;
import depot.plan.Siting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// The options by which the user of `depot verify` states what the plan was asked. A plan repeats
/// its own question, and a trimmed list of candidates or a smaller area would verify just as well.
final class ExpectedQuestion {
  @Option(
      names = "--sites",
      paramLabel = "anywhere|drops|FILE",
      description =
          "This and the next four are as for 'depot plan'. The plan is rejected unless it was asked with the same.")
  private @Nullable String sites;

  @Option(names = "--fixed", paramLabel = "FILE", description = "The depots that exist already.")
  private @Nullable Path fixed;

  @Mixin private ServiceOptions service = new ServiceOptions();

  private Scope ownScope = Scope.EVERYTHING;
  private @Nullable Siting ownSiting;
  private @Nullable Points ownFixed;
  private Optional<QuestionFiles.SiteTable> candidates = Optional.empty();
  private Optional<QuestionFiles.SiteTable> depots = Optional.empty();

  /// Call it first.
  void readFiles(FileOptions reading) {
    ownScope = service.scope().scope(reading.polygons());
    candidates = Optional.ofNullable(sites).flatMap(it -> QuestionFiles.candidates(it, reading));
    depots =
        Optional.ofNullable(fixed).map(it -> QuestionFiles.sites(it, Question.MAX_SITES, reading));
    ownSiting = sites == null ? null : QuestionFiles.siting(sites, candidates);
    ownFixed = depots.map(QuestionFiles.SiteTable::points).orElse(null);
  }

  /// Takes a plan's road map from the cluster, unless its file was given.
  void fetchRoads(Plan plan, @Nullable PlanSource source) throws IOException {
    if (source instanceof ClusterPlanSource cluster) {
      service.roads().fetchFor(plan, cluster.connection());
    }
  }

  /// How a plan's question differs from the options that were given. Order and repeats are ignored.
  /// The partitions and polygons go together: with any of them, the others count as empty. So do
  /// the options of a window.
  List<String> differencesFrom(Plan plan) {
    Question asked = plan.question();
    var faults = new ArrayList<String>();
    Siting siting = ownSiting == null ? asked.siting() : ownSiting;
    if (siting instanceof Siting.Among own && asked.siting() instanceof Siting.Among stated) {
      compare("candidate sites", "--sites", stated.candidates(), own.candidates(), faults);
    } else if (!siting.equals(asked.siting())) {
      faults.add("the plan was not asked with --sites " + sites);
    }
    if (ownFixed != null) {
      compare("fixed depots", "--fixed", asked.fixedIn(ownFixed.space()), ownFixed, faults);
    }
    asked
        .rules()
        .find(Capacity.class)
        .ifPresent(stated -> compareCapacities(stated, asked, faults));
    Scope own = ownScope;
    if (!own.window().equals(DateWindow.ALL_TIME) && !mayHaveBecome(own.window(), plan)) {
      faults.add("the plan's window is %s, not %s".formatted(asked.scope().window(), own.window()));
    }
    if (!service.scope().isEmpty()) {
      compare("partitions", "--only", asked.scope().only(), own.only(), faults);
      compare("polygons", "--within", asked.scope().within(), own.within(), faults);
      compare("polygons", "--exclude", asked.scope().exclude(), own.exclude(), faults);
    }
    ServiceRules rules = service.rules(asked.rules());
    if (!rules.equals(ServiceRules.DEFAULT) && !rules.equals(asked.rules())) {
      faults.add("the plan was not asked with exactly the rules " + RuleJson.text(rules));
    }
    if (service.limitsCandidatesUnlike(plan)) {
      faults.add("the plan does not state a limit on the depots at a candidate");
    }
    return faults;
  }

  private static SiteColumns capacitiesOf(Optional<QuestionFiles.SiteTable> table) {
    return table.map(QuestionFiles.SiteTable::withPlainCapacities).orElse(SiteColumns.NONE);
  }

  private void compareCapacities(Capacity stated, Question asked, List<String> faults) {
    Capacity own =
        Capacity.parse(stated.text())
            .withColumns(
                new SiteColumns.Given(
                    capacitiesOf(depots), capacitiesOf(candidates), SiteColumns.NONE));
    if (ownFixed != null) {
      compare(
          "capacities",
          "--fixed",
          withCapacities(asked.fixedIn(ownFixed.space()), stated.fixed()),
          withCapacities(ownFixed, own.fixed()),
          faults);
    }
    if (ownSiting instanceof Siting.Among among && asked.siting() instanceof Siting.Among theirs) {
      compare(
          "capacities",
          "--sites",
          withCapacities(theirs.candidates(), stated.candidates()),
          withCapacities(among.candidates(), own.candidates()),
          faults);
    }
  }

  /// Each place, with the own capacities of all the depots there.
  private static List<Map.Entry<Points, List<Long>>> withCapacities(
      Points places, List<Long> capacities) {
    var byPlace = new HashMap<Points, List<Long>>();
    for (int site = 0; site < places.size(); site++) {
      byPlace
          .computeIfAbsent(places.select(site), _ -> new ArrayList<>())
          .add(site < capacities.size() ? capacities.get(site) : 0);
    }
    byPlace.values().forEach(Collections::sort);
    return List.copyOf(byPlace.entrySet());
  }

  /// The plan with any road map that was given. Call it once there are no differences.
  Plan withRoads(Plan plan) {
    return service.roads().attachTo(plan);
  }

  /// `--last` became a date on the day of the question, in some time zone.
  private static boolean mayHaveBecome(DateWindow own, Plan plan) {
    LocalDate issued = LocalDate.ofInstant(plan.issuedAt(), ZoneOffset.UTC);
    return issued
        .minusDays(1)
        .datesUntil(issued.plusDays(2))
        .map(own::askedOn)
        .anyMatch(plan.question().scope().window()::equals);
  }

  /// The options that would check the parts of a question that were taken from the plan itself.
  List<String> missingFor(Question asked) {
    var options = new ArrayList<String>();
    if (sites == null && !(asked.siting() instanceof Siting.Anywhere)) {
      options.add("--sites");
    }
    if (fixed == null && asked.fixed() != null) {
      options.add("--fixed");
    }
    if (service.scope().isEmpty() && !asked.scope().within().isEmpty()) {
      options.add("--within");
    }
    if (service.scope().isEmpty() && !asked.scope().exclude().isEmpty()) {
      options.add("--exclude");
    }
    if (ownScope.window().equals(DateWindow.ALL_TIME) && asked.scope().window().filters()) {
      options.add("the options of its window");
    }
    if (service.rules(asked.rules()).equals(ServiceRules.DEFAULT)
        && !asked.rules().equals(ServiceRules.DEFAULT)) {
      options.add("the options for " + RuleJson.text(asked.rules()));
    }
    return options;
  }

  private static void compare(
      String what, String option, Points stated, Points own, List<String> faults) {
    if (!stated.equals(own)) {
      compare(what, option, singly(stated), singly(own), faults);
    }
  }

  private static <T> void compare(
      String what, String option, List<T> stated, List<T> own, List<String> faults) {
    Set<T> statedSet = new HashSet<>(stated);
    Set<T> ownSet = new HashSet<>(own);
    long lacking = ownSet.stream().filter(item -> !statedSet.contains(item)).count();
    long others = statedSet.stream().filter(item -> !ownSet.contains(item)).count();
    if (lacking + others > 0) {
      faults.add(
          "the plan's %s lack %s of the %s given by %s, and include %s"
              .formatted(
                  what, lacking, ownSet.size(), option, PlanSummaryText.count(others, "other")));
    }
  }

  private static List<Points> singly(Points points) {
    var list = new ArrayList<Points>(points.size());
    for (int point = 0; point < points.size(); point++) {
      list.add(points.select(point));
    }
    return list;
  }
}
