package depot.cli.plans;

import static depot.formats.BadInputException.quote;

import depot.cli.common.ClusterOptions;
import depot.cli.common.FileOptions;
import depot.cli.common.Terminal;
import depot.cli.common.ThreadsOption;
import depot.cli.plans.QuestionFiles.SiteTable;
import depot.formats.PlanFiles;
import depot.plan.Goal;
import depot.plan.Question;
import depot.plan.Settings;
import depot.plan.SiteColumns;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `depot plan`.
@Command(
    name = "plan",
    description = "Chooses k sites, and proves how near to the best they are.",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    sortSynopsis = false)
public final class PlanCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "FILE",
      description = {
        "CSV or Parquet with the columns lat,lon or x,y[,z[,w]]; GeoParquet or GeoJSON points; a directory of such files; or - for stdin.",
        "Each is a partition: every 17.csv is partition 17, and others are numbered by position."
      })
  private List<Path> files = List.of();

  @ArgGroup(exclusive = false)
  private @Nullable ClusterOptions cluster;

  @Option(
      names = "-k",
      paramLabel = "K[,K...]",
      description =
          "How many sites. With up to eight values, such as 1000,2000,4000, each gets a plan of the same drops in DIR/K, and DIR/curve.csv and curve.svg compare them.")
  private List<String> kLists = List.of();

  @Option(
      names = "--radius",
      paramLabel = "LENGTH",
      description =
          "In place of -k: the fewest sites that reach this, such as 30km, 500m or 12mi. With --minimise or --depot-cost: the longest trip allowed.")
  private @Nullable String radius;

  @Option(
      names = "--fixed",
      paramLabel = "FILE",
      description =
          "The depots that exist already, in any format of drops. They stay, and the sites are added.")
  private @Nullable Path fixed;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description =
          "The directory for plan.json, certificate.csv, sites.csv, map.html and, for geo, sites.geojson.")
  private Path out;

  @Option(
      names = "--sites",
      paramLabel = "anywhere|drops|FILE",
      description = {
        "Where a site may stand (default: anywhere).",
        "A file lists up to a million candidates; the guaranteed factor is then 3+epsilon."
      })
  private String sites = "anywhere";

  @Mixin private CostOptions costs;

  @Mixin private SettingOptions settings = new SettingOptions(_ -> true);

  @Option(
      names = "--base-plan",
      paramLabel = "ID|DIR",
      description =
          "Start from this plan of another question, and move few of its sites, which keep their ids (default: on a cluster, the question's own last plan, or else the schedule's).")
  private @Nullable String basePlan;

  @Mixin private ServiceOptions service;

  @Mixin private ReportOptions reported;

  @Mixin private FileOptions reading;

  @Mixin private ThreadsOption threads;

  @Override
  public Integer call() throws IOException {
    List<Integer> ks = kLists.stream().flatMap(PlanCommand::valuesOfK).toList();
    boolean onlyCloses =
        costs.isEmpty() && ks.isEmpty() && radius == null && settings.has(Settings.CLOSE);
    if (costs.isEmpty() && ks.isEmpty() == (radius == null) && !onlyCloses) {
      throw new IllegalArgumentException("give either -k=K or --radius=LENGTH");
    }
    if (ks.contains(0)) {
      throw new IllegalArgumentException(
          "k must be from 1 to %s, not 0; 'depot score' adds no sites"
              .formatted(Question.MAX_SITES));
    }
    Question goal =
        costs
            .goal(ks)
            .<Goal>map(it -> radius == null ? it : it.within(service.length("radius", radius)))
            .map(Question::of)
            .orElseGet(() ->
                radius == null
                    ? Question.sites(onlyCloses ? List.of(1) : ks)
                    : Question.fewestSites(service.length("radius", radius)));
    reading.readFor(files, cluster);
    Optional<SiteTable> candidates = QuestionFiles.candidates(sites, reading);
    Optional<SiteTable> depots = Optional.ofNullable(fixed).map(this::readSites);
    Settings given = settings.over(goal.settings(), reading);
    Optional<BasePlanOption> base = Optional.ofNullable(basePlan).map(BasePlanOption::new);
    if (cluster == null && base.isEmpty()) {
      requireNoStartNeeded(given);
    }
    Question general =
        goal.withSiting(QuestionFiles.siting(sites, candidates))
            .withFixed(depots.map(SiteTable::points).orElse(null))
            .withSettings(given)
            .withThreads(threads.asked())
            .withColumns(
                new SiteColumns.Given(
                    service.columnsOf(depots),
                    service.columnsOf(candidates.map(it -> it.withCostsFor(goal.goal()))),
                    service.columnsOf(settings.table(Settings.FROM))));
    Question ruled = service.applyTo(general, reading.polygons());
    Question question = onlyCloses ? ruled.withK(0) : ruled;
    base.ifPresent(_ -> question.requireBaseAllowed());
    List<Path> directories =
        PlanOutput.directories(out, question.forEachK().stream().map(Question::k).toList());
    PlanOutput.requireWritable(spec, out, directories);
    PlanFiles.requireRoomFor(question, out);
    try (Terminal terminal = Terminal.of(spec);
        var pass = new ReportPass(reported, service, reading, question, cluster);
        PlanSource source = pass.source(files, threads.here(), terminal)) {
      PlanSource.Answer answer =
          base.isPresent()
              ? source.answerFrom(base.get(), question, pass::requireIn)
              : source.answer(question, pass::requireIn);
      ServiceReport report = pass.reportOn(answer, out.toString(), source, threads.here());
      int exitCode = PlanOutput.deliver(answer, report, out, terminal);
      for (Path directory : directories) {
        reading.saveColumns(files, directory);
      }
      return exitCode;
    }
  }

  private static void requireNoStartNeeded(Settings given) {
    if (given.has(Settings.CLOSE)) {
      throw new IllegalArgumentException("over files, --close needs --base-plan=DIR");
    } else if (given.has(Settings.MAX_MOVED) && !given.has(Settings.FROM)) {
      throw new IllegalArgumentException(
          "over files, --max-moved needs --from=DIR or --base-plan=DIR");
    }
  }

  private static Stream<Integer> valuesOfK(String list) {
    // No k is written with a leading zero, so 10,000 is not 10 and 0.
    if (list.matches("\\d,\\d{3}|(.*,)?\\d+,0\\d\\d(,.*)?")) {
      throw new IllegalArgumentException(
          "-k %s is ambiguous, as a comma separates values of k; write a number without one, such as 1500, or give each value its own -k"
              .formatted(quote(list)));
    }
    try {
      return Stream.of(list.split(",", -1)).map(k -> Integer.valueOf(k.strip())).toList().stream();
    } catch (NumberFormatException _) {
      throw new IllegalArgumentException(
          "-k is a whole number or a list such as 10,20, not " + quote(list));
    }
  }

  private SiteTable readSites(Path file) {
    return QuestionFiles.sites(file, Question.MAX_SITES, reading);
  }
}
