package depot.cli.plans;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.FileOptions;
import depot.cli.common.PipeSpool;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.cli.common.ThreadsOption;
import depot.files.DropFiles;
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
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `depot verify`.
@Command(
    name = "verify",
    description = {
      "Checks a plan against the raw drops, with none of the planner's code.",
      "With --url, also against the cluster's archive and the digests of its versions, and says how far each version lags.",
      "To spread the work over N machines, run it with --share 1/N to --share N/N, and then once with --join.",
      "Exits with 0 if all that the plan says is true, with 3 if it is true but partial, with 1 if it is false, and with 4 if a figure behind its capacity could not be checked."
    },
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class VerifyCommand implements Callable<Integer> {
  /// A certificate with fewer rows is checked too quickly to need a progress message.
  private static final int MIN_ROWS_TO_ANNOUNCE = 10_000;

  /// The drops, or what the shares found in them.
  private interface Evidence {
    /// @return null if it has none to give; it has then added the reasons to the faults
    ShareFile.@Nullable Reading give(Plan plan, Verifier verifier, List<String> faults)
        throws IOException;
  }

  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "DIR", description = "As given to 'depot plan --out'.")
  private Path directory;

  @Parameters(index = "1..*", paramLabel = "FILE", description = "The files that were planned for.")
  private List<Path> files = List.of();

  @ArgGroup(exclusive = false)
  private @Nullable ClusterOptions cluster;

  @Option(
      names = "--share",
      paramLabel = "I/N",
      description =
          "Read only share I of the drops, from 1 to N, and save the findings for --join. Give every share the same files or cluster.")
  private @Nullable String share;

  @Option(
      names = "--join",
      description =
          "Judge the plan by the findings of all its shares. It reads no drops, and needs no FILE.")
  private boolean join;

  @Option(
      names = "--shares",
      paramLabel = "DIR",
      description = "Where the shares' findings are (default: 'shares' in the plan's directory).")
  private @Nullable Path shares;

  @Mixin private ExpectedQuestion expected;

  @Mixin private FileOptions reading;

  @Mixin private ThreadsOption threads;

  @Override
  public Integer call() throws IOException {
    Share own = share == null ? null : Share.parse(share);
    if (own != null && (join || reading.statesRows())) {
      throw new IllegalArgumentException(
          "--share reads only some of the drops; give --join and --rows after all the shares");
    } else if (shares != null && own == null && !join) {
      throw new IllegalArgumentException("--shares is a directory for --share I/N or --join");
    }
    Path findings = Objects.requireNonNullElse(shares, directory.resolve("shares"));
    try (Terminal terminal = Terminal.of(spec);
        var spool = new PipeSpool()) {
      // The plan's own arguments may need its column of partitions even to be listed.
      reading.restoreColumns(files, List.of(), directory, terminal);
      DropFiles copied = null;
      if (!files.isEmpty()) {
        DropFiles given = DropFiles.of(files, reading.columns());
        // Only a copy of a pipe shows which of the plan's columns it has. Shares never copy one,
        // since they must agree with their join on the files' sizes.
        if (own == null && !join && cluster == null && reading.lacksNotedColumns(directory)) {
          copied = spool.withoutPipes(reading.files(files));
          given = copied;
        }
        reading.restoreColumns(
            files, List.copyOf(given.byPartition().values()), directory, terminal);
      }
      expected.readFiles(reading);
      try (PlanSource source =
          join && files.isEmpty() && cluster == null ? null : sourceOf(copied, terminal)) {
        if (source == null || join) {
          return verify(
              directory, expected, source, joining(findings, source), threads.here(), terminal);
        }
        return own != null
            ? verifyShare(own, source, findings, terminal)
            : verify(
                directory,
                expected,
                source,
                readingAll(source, terminal),
                threads.here(),
                terminal);
      }
    }
  }

  private PlanSource sourceOf(@Nullable DropFiles copied, Terminal terminal) throws IOException {
    return copied == null
        ? PlanSource.of(files, reading, cluster, threads.here(), terminal)
        : new FilePlanSource(
            new DropFiles(copied.byPartition(), reading.columns()),
            reading,
            threads.here(),
            terminal);
  }

  /// Says what it found, and returns the exit code.
  public static int verify(Path directory, PlanSource source, int threads, Terminal terminal)
      throws IOException {
    return verify(
        directory, new ExpectedQuestion(), source, readingAll(source, terminal), threads, terminal);
  }

  private int verifyShare(Share own, PlanSource source, Path findings, Terminal terminal)
      throws IOException {
    Plan plan;
    try {
      plan = PlanFiles.read(directory);
    } catch (BadInputException malformed) {
      return reject(List.of(String.valueOf(malformed.getMessage())), terminal);
    }
    expected.fetchRoads(plan, source);
    var faults = new ArrayList<>(expected.differencesFrom(plan));
    if (source instanceof ClusterPlanSource live) {
      faults.addAll(PlanFreshnessCheck.faultsOf(own, plan, live.connection(), threads.here()));
    }
    if (!faults.isEmpty()) {
      return reject(faults, terminal);
    }
    Plan checked = expected.withRoads(plan);
    Path file =
        ShareFile.write(
            checked,
            own,
            new Verifier(checked, maxDiscBytes()),
            pass(plan, own, source, terminal),
            findings);
    terminal.result(
        "Share %s is in %s. Nothing is verified until 'depot verify --join' has all the shares"
            .formatted(own, file));
    return ExitCode.DONE;
  }

  private static ShareFile.Pass pass(Plan plan, Share own, PlanSource source, Terminal terminal) {
    return (verifier, isFirst) -> {
      if (!isFirst) {
        source.requireRereadable();
        terminal.note("Reading the drops again, for discs that did not fit in memory");
      }
      return source.feed(plan, own, "Verifying", verifier::accept);
    };
  }

  private static Evidence readingAll(PlanSource source, Terminal terminal) {
    return (plan, verifier, _) -> {
      ShareFile.Pass pass = pass(plan, Share.ALL, source, terminal);
      ShareFile.Reading read = pass.feed(verifier, true);
      while (verifier.beginAnotherPass()) {
        var _ = pass.feed(verifier, false);
      }
      if (source instanceof FilePlanSource drops && plan.rejectedRows().isEmpty()) {
        drops.reading().requireFewRejects(_ -> true);
      }
      return read;
    };
  }

  private Evidence joining(Path findings, @Nullable PlanSource source) {
    return (plan, verifier, faults) -> {
      ShareJoin all = ShareJoin.of(plan, findings, threads.here());
      if (faults.addAll(all.faults())) {
        return null;
      }
      ShareFile.Reading read = all.reading();
      if (source == null && read.source().equals(ClusterPlanSource.SOURCE)) {
        throw new IllegalArgumentException(
            "these shares read a cluster, so --join needs its --url, to check the plan against the archive");
      } else if (source != null && !read.source().equals(source.fingerprint())) {
        faults.add(
            "the shares in %s read other drops, or other columns, than these".formatted(findings));
        return null;
      }
      if (!reading.allows(read.rows(), read.badRows()) && plan.rejectedRows().isEmpty()) {
        throw new IllegalArgumentException(
            "the shares set aside %,d of %s; correct them, or allow them with --max-rejects"
                .formatted(read.badRows(), PlanSummaryText.count(read.rows(), "row")));
      }
      all.feed(verifier, threads.here());
      return read;
    };
  }

  private static long maxDiscBytes() {
    return Runtime.getRuntime().maxMemory() / 2;
  }

  private static int verify(
      Path directory,
      ExpectedQuestion expected,
      @Nullable PlanSource source,
      Evidence evidence,
      int threads,
      Terminal terminal)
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
    expected.fetchRoads(plan, source);
    var faults = new ArrayList<>(expected.differencesFrom(plan));
    var notes = new ArrayList<String>();
    boolean isArchived = false;
    if (source instanceof ClusterPlanSource cluster) {
      PlanFreshnessCheck check = PlanFreshnessCheck.of(plan, cluster.connection(), threads);
      faults.addAll(check.faults());
      notes.addAll(check.notes());
      isArchived = check.isArchived();
    }
    // These checks are quick, and reading the drops may take hours.
    if (!faults.isEmpty()) {
      return reject(faults, terminal);
    }
    var verifier = new Verifier(expected.withRoads(plan), maxDiscBytes());
    ShareFile.Reading read = evidence.give(plan, verifier, faults);
    if (read == null) {
      return reject(faults, terminal);
    }
    int rows = plan.certificate().rows().size();
    if (rows >= MIN_ROWS_TO_ANNOUNCE) {
      terminal.note("Checking a certificate of " + PlanSummaryText.count(rows, "row"));
    }
    VerificationResult verdict = verifier.finish(read.partitions(), threads);
    faults.addAll(verdict.faults());
    faults.addAll(falseFields);
    List<String> unchecked = isArchived ? List.of() : verifier.unconfirmed();
    if (!verifier.dropsMayHaveGrown()) {
      faults.addAll(verifier.unconfirmed());
    }
    unchecked.forEach(figure -> notes.add("Not checked: " + figure));
    boolean overFiles = !(source instanceof ClusterPlanSource);
    if (overFiles) {
      faults.addAll(FilePlanSource.falseRejectedRows(plan, read.badRows()));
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
    if (overFiles) {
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
    if (!unchecked.isEmpty()) {
      return ExitCode.UNCHECKED;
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
