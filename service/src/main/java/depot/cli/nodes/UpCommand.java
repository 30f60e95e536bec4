package depot.cli.nodes;

import depot.cli.common.ExitCode;
import depot.cli.local.ClusterFile;
import depot.cli.local.LocalCluster;
import depot.cli.local.LocalClusterSpec;
import depot.cli.local.LocalCredentials;
import depot.geometry.Space;
import depot.server.NodeSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `depot up`.
@Command(
    name = "up",
    description = {
      "Starts a cluster of processes on this machine, and prints a node's URL once it serves.",
      "On an existing cluster it starts the nodes that are down, and adds nodes up to --nodes."
    },
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class UpCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--dir",
      required = true,
      description = "For the nodes' data and logs, and cluster.json.")
  private Path directory;

  @Option(names = "--nodes", description = "How many processes (default: 3).")
  private @Nullable Integer nodes;

  @Option(names = "--partitions", description = "How many partitions (default: one for each node).")
  private @Nullable Integer partitions;

  @Option(
      names = "--zones",
      description = "Deals the nodes to this many zones in turn (default: 1).")
  private @Nullable Integer zones;

  @Option(names = "--space", description = "geo, or euclidean:2 to euclidean:4 (default: geo).")
  private @Nullable String space;

  // Gains a cluster on one node; what that saves was not measured. Off, because one lost disk then
  // loses acknowledged drops. Turn it on for a trial, or for drops that you can send again. No
  // journal entry weighs it; journal/decisions/attack-reviews.md has a bug that it met.
  @Option(
      names = "--single-copy",
      description = "Allows --nodes 1. Keeps one copy, giving up the two-machine promise.")
  private boolean singleCopy;

  // Gains encryption and tokens; that gain has no figure. Off, because this cluster is on loopback,
  // every client would need the files, and TLS adds 6 to 17% to the nodes' work in a backfill. Turn
  // it on if others use the machine, or to rehearse a real cluster. See journal/decisions/tls.md.
  @Option(
      names = "--secure",
      description = "For a new cluster: TLS and tokens, which it makes in DIR/secrets.")
  private boolean secure;

  @Option(
      names = "--port",
      description =
          "The first port, if it and the next are free; 0 for any (default: ${DEFAULT-VALUE}).")
  private int port = NodeCommand.DEFAULT_PORT;

  @Option(
      names = "--split-at",
      paramLabel = "SIZE",
      description =
          "For a new cluster: a shard of a partition splits at this size (default: 512MB).")
  private @Nullable String splitAt;

  @Parameters(
      paramLabel = "NODE_OPTION",
      description = "After '--': options for every 'depot node' of a new cluster.")
  private List<String> nodeOptions = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (splitAt != null) {
      var _ = SplitSize.bytes(splitAt);
    }
    NodeSettings.requireUsableDirectory(directory);
    LocalClusterSpec shape =
        Files.exists(ClusterFile.file(directory)) ? specOf(ClusterFile.read(directory)) : newSpec();
    ClusterFile clusterFile =
        LocalCluster.up(directory, shape, spec.commandLine().getErr()::println);
    if (secure) {
      spec.commandLine()
          .getErr()
          .printf(
              "Clients need --ca-file %1$s/ca.crt and --token-file %1$s/plan-token, or another%n",
              LocalCredentials.directory(directory));
    }
    spec.commandLine().getOut().println(clusterFile.nodes().getFirst().url());
    return ExitCode.DONE;
  }

  private LocalClusterSpec newSpec() throws IOException {
    int count = Objects.requireNonNullElse(nodes, 3);
    LocalClusterSpec shape = shape(count, count, 1, "geo", singleCopy);
    return secure ? shape.withNodeOptions(LocalCredentials.provide(directory)) : shape;
  }

  private LocalClusterSpec specOf(ClusterFile existing) {
    if (secure && !existing.hasTls()) {
      throw new IllegalArgumentException(
          "the cluster in %s has no TLS, and --secure is only for a new one".formatted(directory));
    }
    boolean single = existing.shared().contains("--single-copy");
    if (singleCopy && !single) {
      throw new IllegalArgumentException(
          "the cluster in %s keeps three copies, and --single-copy is only for a new one"
              .formatted(directory));
    }
    return shape(
        existing.nodes().size(),
        existing.partitions(),
        existing.zoneCount(),
        existing.space(),
        single);
  }

  /// The options that were given, and these for the rest.
  private LocalClusterSpec shape(
      int defaultNodes,
      int defaultPartitions,
      int defaultZones,
      String defaultSpace,
      boolean single) {
    return new LocalClusterSpec(
        Objects.requireNonNullElse(nodes, defaultNodes),
        Objects.requireNonNullElse(partitions, defaultPartitions),
        Objects.requireNonNullElse(zones, defaultZones),
        Space.named(Objects.requireNonNullElse(space, defaultSpace)),
        single,
        port,
        splitAt == null
            ? nodeOptions
            : Stream.concat(nodeOptions.stream(), Stream.of("--split-at=" + splitAt)).toList());
  }
}
