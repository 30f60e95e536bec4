package depot.cli.plans;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.FileOptions;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.cli.common.ThreadsOption;
import depot.formats.BadInputException;
import depot.formats.PlanFiles;
import depot.formats.PlanJson;
import depot.plan.Plan;
import depot.verify.VerificationResult;
import depot.verify.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `depot verify`.
@Command(
    name = "verify",
    description = {
      "Checks a plan against the raw drops, with none of the planner's code.",
      "With --url, also against the cluster's archive and the digests of its versions, and says how far each version lags.",
      "Exits with 0 if all that the plan says is true, with 3 if it is true but partial, and with 1 if not."
    },
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class VerifyCommand implements Callable<Integer> {
  /// A certificate with fewer rows is checked too quickly to need a progress message.
  private static final int MIN_ROWS_TO_ANNOUNCE = 10_000;

  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "DIR", description = "As given to 'depot plan --out'.")
  private Path directory;

  @Parameters(index = "1..*", paramLabel = "FILE", description = "The files that were planned for.")
  private List<Path> files = List.of();

  @ArgGroup(exclusive = false)
  private @Nullable ClusterOptions cluster;

  @Mixin private ExpectedQuestion expected;

  @Mixin private FileOptions reading;

  @Mixin private ThreadsOption threads;

  @Override
  public Integer call() throws IOException {
    try (Terminal terminal = Terminal.of(spec)) {
      reading.restoreColumns(files, directory, terminal);

      expected.readFiles(reading);
      try (PlanSource source = PlanSource.of(files, reading, cluster, threads.here(), terminal)) {
        return verify(directory, expected, source, threads.here(), terminal);
      }
    }
  }

  /// Says what it found, and returns the exit code.
  public static int verify(Path directory, PlanSource source, int threads, Terminal terminal)
      throws IOException {
    return verify(directory, new ExpectedQuestion(), source, threads, terminal);
  }

  private static int verify(
      Path directory, ExpectedQuestion expected, PlanSource source, int threads, Terminal terminal)
      throws IOException {
    Plan plan;
    List<String> falseFields;
    try {
      plan = PlanFiles.read(directory);
      falseFields =
          PlanJson.falseStatements(Files.readAllBytes(directory.resolve(PlanFiles.PLAN)), plan);
    } catch (BadInputException malformed) {
      return reject(List.of(String.valueOf(malformed.getMessage())), terminal);
    }
    var faults = new ArrayList<>(expected.differencesFrom(plan));
    var notes = new ArrayList<String>();
    if (source instanceof ClusterPlanSource cluster) {
      PlanFreshnessCheck check = PlanFreshnessCheck.of(plan, cluster.connection(), threads);
      faults.addAll(check.faults());
      notes.addAll(check.notes());
    }
    // These checks are quick, and reading the drops may take hours.
    if (!faults.isEmpty()) {
      return reject(faults, terminal);
    }
    var verifier = new Verifier(expected.withRoads(plan), Runtime.getRuntime().maxMemory() / 2);
    Set<Integer> partitions = source.feed(plan, verifier);
    while (verifier.beginAnotherPass()) {
      source.requireRereadable();
      terminal.note("Reading the drops again, for discs that did not fit in memory");
      var _ = source.feed(plan, verifier);
    }
    int rows = plan.certificate().rows().size();
    if (rows >= MIN_ROWS_TO_ANNOUNCE) {
      terminal.note("Checking a certificate of " + PlanSummaryText.count(rows, "row"));
    }
    VerificationResult verdict = verifier.finish(partitions, threads);
    faults.addAll(verdict.faults());
    faults.addAll(falseFields);
    if (source instanceof FilePlanSource read) {
      faults.addAll(read.falseRejectedRows(plan));
    }
    for (String file : PlanFiles.mismatchedSiteFiles(plan, directory)) {
      faults.add("%s does not agree with %s".formatted(file, PlanFiles.PLAN));
    }
    for (Plan smaller : plan.smallerPlans()) {
      for (String file :
          PlanFiles.mismatchedSiteFiles(smaller, directory.resolve("" + smaller.k()))) {
        faults.add("%s/%s does not agree with %s".formatted(smaller.k(), file, PlanFiles.PLAN));
      }
    }
    if (!faults.isEmpty()) {
      return reject(faults, terminal);
    }
    for (Plan one : plan.forEachK()) {
      terminal.result(
          ("Verified: " + CoverText.within(one) + " of %s is within %s of a site%s")
              .formatted(
                  PlanSummaryText.count(verdict.drops(), "drop"),
                  PlanSummaryText.radius(one, one.radius()),
                  proved(one)));
      ServiceOptions.describe(one).forEach(terminal::result);
    }
    plan.weight()
        .ifPresent(total ->
            terminal.result(
                "Verified: the drops weigh %s, and each site's share is as stated"
                    .formatted(PlanSummaryText.weight(total))));
    PlanSummaryText.scope(plan).forEach(terminal::result);
    if (!plan.complete()) {
      terminal.result("PARTIAL: the plan says nothing of the partitions " + plan.missing());
    }
    plan.rejectedRows().stream()
        .filter(bad -> bad > 0)
        .forEach(bad ->
            terminal.result(
                "SET ASIDE: the plan says nothing of " + PlanSummaryText.count(bad, "bad row")));
    notes.forEach(terminal::result);
    if (source instanceof FilePlanSource) {
      terminal.result(
          "Not checked: what files of drops cannot show, which is the plan's id, options, times, steps,"
              + " versions and loads, the exact size of any sample, and its sites' ids and names"
              + (plan.movement() != null && plan.question().from() == null
                  ? ", and their moves since an earlier plan"
                  : ""));
    }
    List<String> options = expected.missingFor(plan.question());
    if (!options.isEmpty()) {
      terminal.result(
          "Not checked: that the plan's question is yours. Give your own files with "
              + String.join(", ", options));
    }
    return plan.complete() ? ExitCode.DONE : ExitCode.PARTIAL;
  }

  private static String proved(Plan plan) {
    return switch (plan.question().kind()) {
      case PLAN ->
          ", and no %s%s can do better than %s"
              .formatted(
                  PlanSummaryText.added(plan, plan.k()),
                  PlanSummaryText.atDrops(plan),
                  PlanSummaryText.bound(plan, plan.lowerBound()));
      case FEWEST ->
          ", by %s, and it takes at least %s%s to reach %s"
              .formatted(
                  PlanSummaryText.added(plan, plan.k()),
                  String.format(Locale.ROOT, "%,d", plan.leastSites()),
                  PlanSummaryText.atDrops(plan),
                  PlanSummaryText.bound(plan, plan.question().radius()));
      case SCORE -> "";
    };
  }

  private static int reject(List<String> faults, Terminal terminal) {
    faults.forEach(fault -> terminal.result("REJECTED: " + fault));
    return ExitCode.FAILED;
  }
}
