package depot.cli.common;

import depot.formats.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/// The files and directories that a command was told to read, so that it writes over none of them.
/// They are taken from its parsed arguments, so a new option needs no code here.
public final class InputPaths {
  private static final Set<String> OUTPUT_OPTIONS = Set.of("--out", "--rejects");

  /// Its value is a keyword or a file.
  private static final String SITES_OPTION = "--sites";

  private InputPaths() {}

  /// @param option the one that names the output
  /// @throws BadInputException if the output is one of the inputs, by any name or link
  public static void requireNotAnInput(CommandSpec command, String option, Path output)
      throws IOException {
    for (Path input : of(command)) {
      if (Files.exists(output) && Files.exists(input) && Files.isSameFile(input, output)) {
        throw new BadInputException(
            output.toString(),
            "it is an input, and %s would overwrite %s; choose another %s"
                .formatted(option, Files.isDirectory(output) ? "files in it" : "it", option));
      }
    }
  }

  private static List<Path> of(CommandSpec command) {
    return command.commandLine().getParseResult().matchedArgs().stream()
        .distinct()
        .filter(InputPaths::isInput)
        .flatMap(argument -> argument.originalStringValues().stream())
        .map(text -> Path.of(text.equals("-") ? "/dev/stdin" : text))
        .distinct()
        .toList();
  }

  private static boolean isInput(ArgSpec argument) {
    String name = argument instanceof OptionSpec option ? option.longestName() : "";
    return name.equals(SITES_OPTION)
        || (!OUTPUT_OPTIONS.contains(name)
            && Arrays.asList(argument.auxiliaryTypes()).contains(Path.class));
  }
}
