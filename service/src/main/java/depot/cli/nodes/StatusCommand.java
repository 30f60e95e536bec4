package depot.cli.nodes;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.PlanSummaryText;
import depot.client.ClusterConnection;
import depot.cluster.membership.ClusterStatus;
import depot.cluster.membership.ClusterStatus.Copy;
import depot.cluster.membership.ClusterStatus.Group;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `depot status`.
@Command(
    name = "status",
    description = "Shows a cluster's nodes and partitions, with leaders, lag and disk.",
    mixinStandardHelpOptions = true)
public final class StatusCommand implements Callable<Integer> {
  private static final int MAX_HEALTHY_SHOWN = 30;

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;

  // Gains a line for every partition; there is nothing to measure. Off, because hundreds of healthy
  // ones would hide the others. Turn it on to see where replicas are. No journal entry covers it.
  @Option(names = "--all", description = "Lists every partition, however many are healthy.")
  private boolean all;

  // Gains output that a program can read; there is nothing to measure. Off, because people read the
  // table more easily. Turn it on in scripts. No journal entry covers it.
  @Option(names = "--json", description = "Prints the body of GET /v1/status instead.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    try (ClusterConnection connection = cluster.connect(Duration.ofSeconds(3))) {
      if (json) {
        out.println(ClusterStatus.fetchJson(connection).toPrettyString());
      } else {
        print(ClusterStatus.fetch(connection), out);
      }
    }
    out.flush();
    return ExitCode.DONE;
  }

  private void print(ClusterStatus status, PrintWriter out) {
    long uncounted = status.partitions().stream().filter(it -> it.drops().isEmpty()).count();
    out.printf(
        Locale.ROOT,
        "%s: %,d drops in %s partitions (%s) on %s nodes, at epoch %s%n",
        status.state(),
        status.drops(),
        uncounted == 0
            ? status.partitionCount()
            : status.partitionCount() - uncounted + " of " + status.partitionCount(),
        status.space(),
        status.nodes().size(),
        status.epoch());
    if (uncounted > 0) {
      out.printf(
          "the drops of the other %s are not counted while they have no leader%n", uncounted);
    }
    out.printf("cluster %s, format level %s%n", status.identity(), status.formatLevel());
    status.problems().forEach(problem -> out.println("  " + problem));
    if (!status.problems().isEmpty() && status.safeToRestart().orElse(false)) {
      out.println("every copy is in place, so it is safe to restart one node");
    }
    status
        .plans()
        .ifPresent(plans ->
            out.printf("%s plans, with %s copies missing%n", plans.count(), plans.missingCopies()));
    PlanSummaryText.openLoads(status.openLoads()).forEach(out::println);
    if (!status.openLoadsUnknown().isEmpty()) {
      out.println("partitions without a leader may have unfinished loads that are not listed");
    }
    table(
        out,
        "NODE URL MACHINE ZONE ROLES VERSION FORMATS REPLICAS LEADS STORED FREE STATE",
        status.nodes().stream().map(StatusCommand::row));
    boolean few = all || status.partitions().size() <= MAX_HEALTHY_SHOWN;
    List<Group> shown =
        status.partitions().stream().filter(it -> few || !it.state().equals("healthy")).toList();
    table(
        out,
        "PARTITION STATE LEADER VERSION DROPS LAG REPLICAS",
        Stream.concat(Stream.of(status.catalog()), shown.stream().flatMap(this::withShards))
            .map(StatusCommand::row));
    if (!few) {
      out.printf(
          "and %s healthy partitions, which --all lists%n",
          status.partitions().size() - shown.size());
    }
  }

  private Stream<Group> withShards(Group partition) {
    List<Group> shards = partition.shards().orElse(List.of());
    boolean few = all || shards.size() <= MAX_HEALTHY_SHOWN;
    return Stream.concat(
        Stream.of(partition), shards.stream().filter(it -> few || !it.state().equals("healthy")));
  }

  private static List<String> row(ClusterStatus.Node node) {
    return List.of(
        node.id(),
        node.url(),
        node.machine(),
        node.zone(),
        String.join(",", node.roles()),
        node.version().orElse("-"),
        node.formatLevels().oldest() + "-" + node.formatLevels().newest(),
        "" + node.replicas(),
        "" + node.leads(),
        size(node.storedBytes()),
        node.diskFreeBytes().map(StatusCommand::size).orElse("-"),
        node.state()
            + (node.standing().equals("active") ? "" : ", " + node.standing())
            + node.problem().map(problem -> ": " + problem).orElse(""));
  }

  private static List<String> row(Group group) {
    return List.of(
        group.partition().map(String::valueOf).orElse("catalog")
            + group.shard().map(it -> "/" + it).orElse(""),
        group.state(),
        group.leader().orElse("-"),
        group.version().map(String::valueOf).orElse("-"),
        group.drops().map(String::valueOf).orElse("-"),
        group.replicas().stream()
            .flatMap(copy -> copy.lag().stream())
            .max(Long::compare)
            .map(String::valueOf)
            .orElse("-"),
        group.replicas().stream().map(StatusCommand::describe).collect(Collectors.joining(" ")));
  }

  private static String describe(Copy copy) {
    List<String> notes =
        Stream.concat(copy.move().stream(), Stream.of(copy.phase()).filter(_ -> !copy.caughtUp()))
            .toList();
    return copy.node() + (notes.isEmpty() ? "" : "(" + String.join(",", notes) + ")");
  }

  private static String size(long bytes) {
    return bytes < 1L << 30
        ? String.format(Locale.ROOT, "%.1f MiB", bytes / 0x1p20)
        : String.format(Locale.ROOT, "%.1f GiB", bytes / 0x1p30);
  }

  private static void table(PrintWriter out, String header, Stream<List<String>> body) {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of(header.split(" ", -1)));
    body.forEach(rows::add);
    String format =
        IntStream.range(0, rows.getFirst().size())
            .map(column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(1))
            .mapToObj(width -> "%-" + width + "s")
            .collect(Collectors.joining("  "));
    out.println();
    rows.forEach(row -> out.println(format.formatted(row.toArray()).stripTrailing()));
  }
}
