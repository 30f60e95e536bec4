package depot.cli.plans;

import depot.cli.common.ClusterOptions;
import depot.cli.common.FileOptions;
import depot.cli.common.Terminal;
import depot.cli.common.ThreadsOption;
import depot.plan.Question;
import depot.plan.Setting;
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

  @Mixin private ReportOptions reported;

  @Mixin private ServiceOptions service;

  @Mixin private SettingOptions settings = new SettingOptions(Setting::isForScores);

  @Mixin private FileOptions reading;

  @Mixin private ThreadsOption threads;

  @Override
  public Integer call() throws IOException {
    reading.readFor(files, cluster);
    QuestionFiles.SiteTable depots = QuestionFiles.sites(sites, Question.MAX_SITES, reading);
    Question score = Question.score(depots.points());
    Question general =
        score
            .withColumns(
                new SiteColumns.Given(
                    service.columnsOf(Optional.of(depots)), SiteColumns.NONE, SiteColumns.NONE))
            .withSettings(settings.over(score.settings(), reading))
            .withThreads(threads.asked());
    Question question = service.applyTo(general, reading.polygons());
    if (out != null) {
      PlanOutput.requireWritable(spec, out);
    }
    try (Terminal terminal = Terminal.of(spec);
        var pass = new ReportPass(reported, service, reading, question, cluster);
        PlanSource source = pass.source(files, threads.here(), terminal)) {
      PlanSource.Answer answer = source.answer(question, pass::requireIn);
      ServiceReport report = pass.reportOn(answer, sites.toString(), source, threads.here());
      int exitCode = PlanOutput.deliver(answer, report, out, terminal);
      if (out != null) {
        reading.saveColumns(files, out);
      }
      return exitCode;
    }
  }
}
