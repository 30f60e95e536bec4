package depot.cli.plans;

import static depot.formats.BadInputException.quote;

import depot.cli.common.ClusterOptions;
import depot.cli.common.FileOptions;
import depot.cli.common.Terminal;
import depot.cli.common.ThreadsOption;
import depot.cli.plans.QuestionFiles.SiteTable;
import depot.formats.PlanFiles;
import depot.plan.Question;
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
      description = "In place of -k: the fewest sites that reach this, such as 30km, 500m or 12mi.")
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
      names = "--seconds",
      description =
          "The time limit, after any files are read; 0 for the first plan within a factor of 2+epsilon (default: 10).")
  private double seconds = Question.DEFAULT_SECONDS;

  @Option(names = "--factor", description = "Stop as soon as this factor is proved.")
  private double factor = 1;

  @Option(
      names = "--epsilon",
      description =
          "Every plan is within a factor of 2+epsilon of the best (default: ${DEFAULT-VALUE}).")
  private double epsilon = Question.DEFAULT_EPSILON;

  @Option(
      names = "--sites",
      paramLabel = "anywhere|drops|FILE",
      description = {
        "Where a site may stand (default: anywhere).",
        "A file lists up to a million candidates; the guaranteed factor is then 3+epsilon."
      })
  private String sites = "anywhere";

  @Mixin private ServiceOptions service;

  // Gains a plan while some partitions are unavailable; how often that helps was not measured. Off,
  // because such a plan ignores their drops. Turn it on when a plan for the rest is better than
  // none. See journal/bugs/healthy-partitions-named-as-missing.md.
  @Option(
      names = "--allow-partial",
      description = "Accept a plan that lists the partitions it could not reach; exit code 3.")
  private boolean allowPartial;

  // Gains a search that owes nothing to earlier plans: ten fresh seconds ended 0.3 to 0.6% below
  // one warm second. Off, because the sites then move and get new ids. Turn it on to compare runs,
  // or when the earlier plan cannot be read. See journal/decisions/warm-plans.md.
  @Option(names = "--fresh", description = "Do not start from any of the cluster's earlier plans.")
  private boolean fresh;

  @Option(
      names = "--from",
      paramLabel = "DIR",
      description = "Start from the sites of this plan, or of a file in any format of drops.")
  private @Nullable Path from;

  @Option(
      names = "--max-moved",
      paramLabel = "N",
      description =
          "Move at most N sites by over a tenth of the radius, from those of --from or of the cluster's last plan. If the guaranteed factor needs more, there is no plan.")
  private int maxMoved = Question.MAX_SITES;

  // Gains the classic algorithm, with one exchange and no audit. No gain in time was found: on 100
  // million drops it took 0.54 s against 0.10. Off, because its radius is only a bound, and it
  // refused uniform data at the default epsilon. Turn it on to compare with the literature. See
  // journal/decisions/rounds.md.
  @Option(
      names = "--one-round",
      description =
          "Use only the merged coreset, with no audit; the radius is then only an upper bound.")
  private boolean oneRound;

  @Option(
      names = "--name",
      description =
          "A cluster keeps named plans until they are deleted. Its schedule's name is reserved.")
  private @Nullable String name;

  @Mixin private FileOptions reading;

  @Mixin private ThreadsOption threads;

  @Override
  public Integer call() throws IOException {
    List<Integer> ks = kLists.stream().flatMap(PlanCommand::valuesOfK).toList();
    if (ks.isEmpty() == (radius == null)) {
      throw new IllegalArgumentException("give either -k=K or --radius=LENGTH");
    }
    if (ks.contains(0)) {
      throw new IllegalArgumentException(
          "k must be from 1 to %s, not 0; 'depot score' adds no sites"
              .formatted(Question.MAX_SITES));
    }
    if (maxMoved < Question.MAX_SITES && from == null && cluster == null) {
      throw new IllegalArgumentException("over files, --max-moved needs --from=DIR");
    }
    Question goal =
        radius == null
            ? Question.sites(ks)
            : Question.fewestSites(service.length("radius", radius));
    reading.readFor(files, cluster);
    Optional<SiteTable> candidates = QuestionFiles.candidates(sites, reading);
    Optional<SiteTable> depots = Optional.ofNullable(fixed).map(this::readSites);
    Optional<SiteTable> start =
        Optional.ofNullable(from)
            .map(path -> QuestionFiles.start(path, Question.MAX_SITES, reading));
    Question general =
        goal.withSeconds(seconds)
            .withFactor(factor)
            .withEpsilon(epsilon)
            .withSiting(QuestionFiles.siting(sites, candidates))
            .withAllowPartial(allowPartial)
            .withFresh(fresh)
            .withOneRound(oneRound)
            .withThreads(threads.asked())
            .withName(name)
            .withFixed(depots.map(SiteTable::points).orElse(null))
            .withFrom(start.map(SiteTable::points).orElse(null))
            .withColumns(
                new SiteColumns.Given(
                    service.columnsOf(depots),
                    service.columnsOf(candidates),
                    service.columnsOf(start)))
            .withMaxMoved(maxMoved);
    Question question = service.applyTo(general, reading.polygons());
    List<Path> directories =
        PlanOutput.directories(out, question.forEachK().stream().map(Question::k).toList());
    PlanOutput.requireWritable(spec, out, directories);
    PlanFiles.requireRoomFor(question, out);
    try (Terminal terminal = Terminal.of(spec);
        PlanSource source = PlanSource.of(files, reading, cluster, threads.here(), terminal)) {
      int exitCode = PlanOutput.deliver(source.answer(question, service::requireIn), out, terminal);
      for (Path directory : directories) {
        reading.saveColumns(files, directory);
      }
      return exitCode;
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
