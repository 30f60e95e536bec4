package depot.cli.roads;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.Terminal;
import depot.client.ClusterConnection;
import depot.client.RoadMapClient;
import depot.cluster.roads.ClusterRoads;
import depot.formats.RoadMapListing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `depot roads add`, `list` and `remove`.
final class StoredMapCommands {
  private StoredMapCommands() {}

  abstract static class OnCluster implements Callable<Integer> {
    @Spec private CommandSpec spec;
    @Mixin private ClusterOptions cluster;

    abstract void run(RoadMapClient maps, Terminal terminal) throws IOException;

    @Override
    public Integer call() throws IOException {
      try (Terminal terminal = Terminal.of(spec);
          ClusterConnection connection = cluster.connect()) {
        run(new RoadMapClient(connection), terminal);
      }
      return ExitCode.DONE;
    }
  }

  @Command(
      name = "add",
      mixinStandardHelpOptions = true,
      description = {
        "Stores a map on a cluster. It needs an administrator's token.",
        "If the name stood for another map, that one stays under its hash, for the plans that were made on it."
      })
  static final class Add extends OnCluster {
    @Parameters(paramLabel = "FILE", description = "A map from 'depot roads import'.")
    private Path file;

    @Option(
        names = "--name",
        required = true,
        paramLabel = "NAME",
        description = "What questions call it.")
    private String name;

    @Override
    void run(RoadMapClient maps, Terminal terminal) throws IOException {
      long bytes = Files.size(file);
      if (Files.isDirectory(file) || (Files.isRegularFile(file) && bytes == 0)) {
        throw new IllegalArgumentException(
            file + " is no road map. Make one with 'depot roads import'");
      }
      terminal.result(
          "Added " + describe(maps.add(file, name, terminal.meter("Sending", bytes, "bytes"))));
    }
  }

  @Command(name = "list", mixinStandardHelpOptions = true, description = "Lists a cluster's maps.")
  static final class ListAll extends OnCluster {
    @Override
    void run(RoadMapClient maps, Terminal terminal) throws IOException {
      List<RoadMapListing> all = maps.list();
      all.forEach(map -> terminal.result(describe(map)));
      if (all.isEmpty()) {
        terminal.note("The cluster has no road maps");
      }
    }
  }

  @Command(
      name = "remove",
      mixinStandardHelpOptions = true,
      description = {
        "Removes a map from a cluster, with all its names. It needs an administrator's token.",
        "Its plans stay, but can then be verified only with its file."
      })
  static final class Remove extends OnCluster {
    @Parameters(paramLabel = "NAME|HASH", description = "As 'depot roads list' shows it.")
    private String reference;

    @Override
    void run(RoadMapClient maps, Terminal terminal) throws IOException {
      RoadMapListing map =
          maps.list().stream()
              .filter(it -> it.answersTo(reference))
              .findAny()
              .orElseThrow(() -> new IllegalArgumentException(ClusterRoads.unknown(reference)));
      maps.remove(map.hash());
      terminal.result("Removed " + describe(map));
    }
  }

  private static String describe(RoadMapListing map) {
    return String.format(
        Locale.ROOT,
        "%s (%s): %,d vertices, %,.1f MB",
        map.hash(),
        map.names().isEmpty() ? "no name" : String.join(", ", map.names()),
        map.vertices(),
        map.bytes() / 1e6);
  }
}
