package depot.cli;

import depot.lab.fuzz.Samples;
import depot.lab.fuzz.Scratch;
import depot.lab.fuzz.Target;
import depot.lab.fuzz.Wholeness;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import tools.jackson.databind.json.JsonMapper;

/// Fuzzing of the files that operators keep.
public final class OperatorTargets {
  private OperatorTargets() {}

  public static List<Target> all() {
    return List.of(
        new Target(
            "backup",
            IllegalArgumentException.class,
            OperatorTargets::backup,
            () ->
                List.of(
                    JsonMapper.shared()
                        .writeValueAsBytes(
                            new Backup("geo", List.of(new Backup.Part(0, 2, 40, "00")))))),
        new Target(
            "config",
            ParameterException.class,
            OperatorTargets::config,
            () -> Samples.texts("# A node.\nport = 7400\r\n\ndir=/var/lib/depot\n")));
  }

  private static void backup(byte[] json) throws IOException, ReflectiveOperationException {
    try (var scratch = Scratch.open()) {
      scratch.write("backup.json", json);
      Wholeness.require(Backup.read(scratch.root()));
    }
  }

  private static void config(byte[] lines) throws IOException {
    CommandSpec command =
        CommandSpec.create()
            .addOption(OptionSpec.builder(ConfigFile.OPTION).type(Path.class).build())
            .addOption(OptionSpec.builder("--dir").type(Path.class).build())
            .addOption(OptionSpec.builder("--port").type(int.class).build())
            .defaultValueProvider(new ConfigFile());
    try (var scratch = Scratch.open()) {
      new CommandLine(command)
          .parseArgs(ConfigFile.OPTION, scratch.write("config", lines).toString());
    }
  }
}
