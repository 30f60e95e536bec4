package depot.cli.plans;

import depot.cli.common.Measure;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.ShutdownCleanup;
import depot.cli.common.Terminal;
import depot.client.ClusterConnection;
import depot.client.ClusterException;
import depot.client.PartitionClient;
import depot.client.PlanClient;
import depot.geometry.Drops;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.ShardId;
import depot.plan.SiteCodes;
import depot.plan.SiteColumns;
import depot.planner.PlanOutcome;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;

/// The drops of a running cluster.
public record ClusterPlanSource(ClusterConnection connection, int threads, Terminal terminal)
    implements PlanSource {
  /// For [ShareFile.Reading#source]. The plan's digests say which drops those are.
  static final String SOURCE = "cluster";

  /// Leaves room in a question for the most depots and vertices.
  private static final int MAX_COLUMN_VALUES = 300_000;

  /// The map's density is fetched this long before the plan is due, so that it delays no file.
  private static final double DENSITY_LEAD_SECONDS = 4;

  /// An interrupt waits for the reply, since only that names the request to withdraw.
  private PlanClient.Pending ask(Question question) throws IOException {
    var taken = new CompletableFuture<ShutdownCleanup.Cleanup>();
    try (var _ = new ShutdownCleanup(() -> taken.join().run())) {
      try {
        PlanClient.Pending pending = new PlanClient(connection).ask(question);
        taken.complete(pending::withdraw);
        return pending;
      } finally {
        taken.complete(() -> {});
      }
    }
  }

  /// The wait for the density ends this long before the plan would be too old to hand over, which
  /// leaves a busy machine time to write the files.
  private static final Duration DENSITY_MARGIN = Duration.ofSeconds(5);

  /// An interrupted command withdraws its question, which frees the planner for others.
  @Override
  public Answer answer(Question question, Consumer<Space> checkSpace) throws IOException {
    Space space = new PartitionClient(connection).shape().space();
    checkSpace.accept(space);
    long startNanos = System.nanoTime();
    PlanClient.Pending pending = ask(withinLimits(question));
    var densityDue = new CompletableFuture<Boolean>();
    CompletableFuture<JsonNode> density =
        densityDue
            .completeOnTimeout(
                true,
                (long) (1e3 * (question.seconds() - DENSITY_LEAD_SECONDS)),
                TimeUnit.MILLISECONDS)
            .thenApplyAsync(_ -> density(), Thread::startVirtualThread);
    Plan plan;
    try (var _ = new ShutdownCleanup(pending::withdraw);
        var _ = new OutputRehearsal(space, question.seconds())) {
      // A draft's own time stands still until there is a better one.
      plan =
          pending.await(draft ->
              terminal.progress(
                  PlanSummaryText.of(
                      Measure.of(space, question), draft, (System.nanoTime() - startNanos) / 1e9)));
      densityDue.complete(true);
    } finally {
      densityDue.cancel(false);
    }
    pending
        .currentFor()
        .ifPresent(left -> {
          var _ = density.orTimeout(left.minus(DENSITY_MARGIN).toNanos(), TimeUnit.NANOSECONDS);
        });
    JsonNode shown = NullNode.getInstance();
    try {
      shown = density.join();
    } catch (CompletionException failure) {
      Throwable cause = Objects.requireNonNull(failure.getCause());
      terminal.warn(
          "the map will show no drops: "
              + (cause instanceof TimeoutException ? "they came too late" : cause.getMessage()));
    }
    pending.requireCurrent();
    return new Answer(new PlanOutcome.Issued(plan), shown);
  }

  private JsonNode density() {
    try {
      return connection.getJson("/v1/density");
    } catch (IOException failure) {
      throw new CompletionException(failure);
    }
  }

  /// Large tables keep only their names, ids and codes, and then nothing, rather than be refused.
  private Question withinLimits(Question question) {
    SiteColumns.Given given = question.columns();
    for (boolean keepsNames : List.of(true, false)) {
      if (given.fixed().size() + given.candidates().size() > MAX_COLUMN_VALUES) {
        UnaryOperator<SiteColumns> fewer =
            table -> keepsNames ? namesAndCodes(table) : SiteColumns.NONE;
        given =
            new SiteColumns.Given(
                fewer.apply(given.fixed()), fewer.apply(given.candidates()), given.from());
        terminal.warn(
            "the sites' columns have over %,d values, so the cluster gets only %s"
                .formatted(
                    MAX_COLUMN_VALUES, keepsNames ? "names, ids and codes" : "the coordinates"));
      }
    }
    return question.withColumns(given);
  }

  private static SiteColumns namesAndCodes(SiteColumns table) {
    return table.only(
        Stream.concat(Stream.of("name"), new SiteCodes(table).columnNames().stream()).toList());
  }

  /// Fetches each partition at exactly the version that the plan names.
  @Override
  public ShareFile.Reading feed(
      Plan plan, Share share, String work, BiConsumer<Integer, Drops> sink) throws IOException {
    var client = new PartitionClient(connection);
    int partitions = client.partitionsAt(plan.id());
    new ClusterDrops(client, threads, terminal).read(plan, share, work, sink);
    Set<Integer> covered = plan.coverage().partitions();
    var due = new TreeSet<Integer>();
    for (int partition = 0; partition < partitions; partition++) {
      // A backup from before format level 7 does not say when a partition was added. An empty one
      // hides nothing.
      if (covered.contains(partition)
          || plan.missing().contains(partition)
          || !plan.question().scope().includes(partition)
          || hasDrops(client, partition)) {
        due.add(partition);
      }
    }
    return new ShareFile.Reading(SOURCE, due, 0, 0);
  }

  /// A version above 0 does not tell: an added partition opens with the cluster's removals. One
  /// that has split counts as having some.
  private static boolean hasDrops(PartitionClient client, int partition) throws IOException {
    long version = client.version(partition, 0).currentVersion();
    var rows = new AtomicInteger();
    if (version > 0) {
      client.export(
          new Coverage.Entry(partition, version, 0), 0, 1, first -> rows.addAndGet(first.size()));
    }
    return rows.get() > 0 || (version > 0 && hasSplit(client, partition));
  }

  private static boolean hasSplit(PartitionClient client, int partition) throws IOException {
    try {
      var _ = client.version(new ShardId(partition, 1), 0);
      return true;
    } catch (ClusterException problem) {
      if (problem.status() != 404) {
        throw problem;
      }
      return false;
    }
  }

  @Override
  public String fingerprint() {
    return SOURCE;
  }

  @Override
  public void close() {
    connection.close();
  }
}
