package depot.cli.nodes;

import depot.lab.fuzz.FuzzSeeds;
import depot.lab.fuzz.FuzzTarget;
import depot.lab.fuzz.ScratchDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/// Fuzzing of a node's file of settings.
public final class ConfigTargets {
  private ConfigTargets() {}

  public static List<FuzzTarget> all() {
    return List.of(
        new FuzzTarget(
            "config",
            ParameterException.class,
            ConfigTargets::config,
            () -> FuzzSeeds.texts("# A node.\nport = 7400\r\n\ndir=/var/lib/depot\n")));
  }

  private static void config(byte[] lines) throws IOException {
    CommandSpec command =
        CommandSpec.create()
            .addOption(OptionSpec.builder(ConfigFile.OPTION).type(Path.class).build())
            .addOption(OptionSpec.builder("--dir").type(Path.class).build())
            .addOption(OptionSpec.builder("--port").type(int.class).build())
            .defaultValueProvider(new ConfigFile());
    try (var scratch = ScratchDirectory.open()) {
      new CommandLine(command)
          .parseArgs(ConfigFile.OPTION, scratch.write("config", lines).toString());
    }
  }
}
