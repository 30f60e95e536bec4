package depot.cli.plans;

import depot.cli.common.ClusterOptions;
import depot.cli.common.FileOptions;
import depot.cli.common.Terminal;
import depot.cli.common.ThreadsOption;
import depot.plan.Question;
import depot.plan.SiteColumns;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `depot score`.
@Command(
    name = "score",
    description = "Measures the exact radius of some given sites, and the demand on each.",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    sortSynopsis = false)
public final class ScoreCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "SITES",
      description =
          "The sites, such as today's depots: in any format of drops, or a plan's directory.")
  private Path sites;

  @Parameters(index = "1..*", paramLabel = "FILE", description = "The drops, as for 'depot plan'.")
  private List<Path> files = List.of();

  @ArgGroup(exclusive = false)
  private @Nullable ClusterOptions cluster;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description =
          "The directory for the same files as 'depot plan' writes, which 'depot verify' can check.")
  private @Nullable Path out;

  @Mixin private ServiceOptions service;

  @Option(
      names = "--seconds",
      description = "More time before it is refused as too slow; it never waits (default: 0).")
  private double seconds;

  // Gains a score while some partitions are unavailable; how often that helps was not measured.
  // Off, because the radius then ignores their drops. Turn it on when a score for the rest is
  // better than none. See journal/bugs/healthy-partitions-named-as-missing.md.
  @Option(
      names = "--allow-partial",
      description = "Accept a score that lists the partitions it could not reach; exit code 3.")
  private boolean allowPartial;

  @Option(names = "--name", description = "A cluster keeps named scores until they are deleted.")
  private @Nullable String name;

  @Mixin private FileOptions reading;

  @Mixin private ThreadsOption threads;

  @Override
  public Integer call() throws IOException {
    reading.readFor(files, cluster);
    QuestionFiles.SiteTable depots = QuestionFiles.sites(sites, Question.MAX_SITES, reading);
    Question general =
        Question.score(depots.points())
            .withColumns(
                new SiteColumns.Given(
                    service.columnsOf(Optional.of(depots)), SiteColumns.NONE, SiteColumns.NONE))
            .withSeconds(seconds)
            .withAllowPartial(allowPartial)
            .withThreads(threads.asked())
            .withName(name);
    Question question = service.applyTo(general, reading.polygons());
    if (out != null) {
      PlanOutput.requireWritable(spec, out);
    }
    try (Terminal terminal = Terminal.of(spec);
        PlanSource source = PlanSource.of(files, reading, cluster, threads.here(), terminal)) {
      int exitCode = PlanOutput.deliver(source.answer(question, service::requireIn), out, terminal);
      if (out != null) {
        reading.saveColumns(files, out);
      }
      return exitCode;
    }
  }
}
