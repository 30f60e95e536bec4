package depot.cli;

import depot.client.format.BadInputException;
import depot.client.format.PlanFiles;
import depot.client.format.QuestionJson;
import depot.plan.Outcome;
import depot.plan.Plan;
import depot.plan.Question;
import depot.web.MapPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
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
final class PlanCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "FILE",
      description = {
        "CSV with the columns lat,lon or x,y[,z[,w]], or a directory of such files.",
        "Each is a partition: 17.csv is partition 17, and others are numbered by position."
      })
  private List<Path> files = List.of();

  @ArgGroup(exclusive = false)
  private @Nullable ClusterOptions cluster;

  @Option(names = "-k", required = true, paramLabel = "K", description = "How many sites.")
  private int k;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description =
          "Gets plan.json, certificate.csv, sites.csv, map.html and, for geo, sites.geojson.")
  private Path out;

  @Option(
      names = "--seconds",
      description =
          "The wait, once any files are read; 0 for the first plan that keeps 2+epsilon (default: 10).")
  private double seconds = Question.DEFAULT_SECONDS;

  @Option(names = "--factor", description = "Stop as soon as this factor is proved.")
  private double factor = 1;

  @Option(
      names = "--epsilon",
      description = "Every plan keeps a factor of 2+epsilon (default: ${DEFAULT-VALUE}).")
  private double epsilon = Question.DEFAULT_EPSILON;

  @Option(
      names = "--sites",
      paramLabel = "anywhere|drops",
      description = "Where a site may stand (default: anywhere).")
  private String sites = "anywhere";

  @Option(
      names = "--allow-partial",
      description = "Accept a plan that lists the partitions it could not reach; exit code 3.")
  private boolean allowPartial;

  @Option(names = "--fresh", description = "Start from none of the cluster's earlier plans.")
  private boolean fresh;

  @Option(
      names = "--one-round",
      description = "Use the merged summary alone; the radius is then only an upper bound.")
  private boolean oneRound;

  @Option(
      names = "--name",
      description = "Such as 'nightly'. A cluster keeps named plans for good.")
  private @Nullable String name;

  @Mixin private Threads threads;

  @Override
  public Integer call() throws IOException {
    var question =
        new Question(
            k,
            seconds,
            factor,
            epsilon,
            QuestionJson.siting(sites),
            allowPartial,
            fresh,
            oneRound,
            threads.asked(),
            name);
    requireRoom(out);
    try (Terminal terminal = Terminal.of(spec);
        Source source = Source.of(files, cluster, threads.here(), terminal)) {
      Plan plan = plan(source, question, out, terminal);
      return plan.complete() ? Exit.DONE : Exit.PARTIAL;
    }
  }

  /// Asks, writes the plan's files and describes it.
  static Plan plan(Source source, Question question, Path out, Terminal terminal)
      throws IOException {
    Source.Answer answer = source.answer(question);
    Plan plan =
        switch (answer.outcome()) {
          case Outcome.Issued(Plan issued) -> issued;
          case Outcome.Unavailable(String reason, _) -> throw new IOException(reason);
          case Outcome.Unanswerable(String reason) -> throw new IOException("refused: " + reason);
        };
    PlanFiles.write(
        plan, Map.of(MapPage.FILE_NAME, MapPage.standalone(plan, answer.density())), out);
    Wording.of(plan).forEach(terminal::result);
    terminal.result("Plan %s is in %s".formatted(plan.id(), out));
    return plan;
  }

  /// Finds out before the wait, and without making it, whether the directory can be written.
  static void requireRoom(Path directory) {
    Path existing = directory.toAbsolutePath();
    while (!Files.exists(existing) && existing.getParent() != null) {
      existing = existing.getParent();
    }
    if (!Files.isDirectory(existing) || !Files.isWritable(existing)) {
      throw new BadInputException(
          existing.toString(), "--out needs this to be a writable directory");
    }
  }
}
