package depot.cli.common;

import depot.files.DropDirectory;
import depot.formats.BadInputException;
import depot.formats.DraftFile;
import depot.formats.PlanFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/// The files and directories that a command was told to read, so that it writes over none of them.
/// They are taken from its parsed arguments, so a new option needs no code here.
public final class InputPaths {
  private static final String REJECTS_OPTION = "--rejects";
  private static final Set<String> OUTPUT_OPTIONS = Set.of("--out", REJECTS_OPTION);

  /// As many as Linux follows in a row.
  private static final int MAX_LINKS = 40;

  /// Its value is a keyword or a file.
  private static final String SITES_OPTION = "--sites";

  private InputPaths() {}

  /// @param option the one that names the output
  /// @throws BadInputException if the output is one of the inputs, by any name or link
  public static void requireNotAnInput(CommandSpec command, String option, Path output)
      throws IOException {
    requireNotInputs(command, option, List.of(output));
  }

  /// The same for many outputs. Nor may they be the file of `--rejects`.
  public static void requireNotInputs(CommandSpec command, String option, List<Path> outputs)
      throws IOException {
    List<Path> inputs = of(command).stream().flatMap(InputPaths::withContents).toList();
    Path rejects = command.commandLine().getParseResult().matchedOptionValue(REJECTS_OPTION, null);
    for (Path output : outputs) {
      for (Path input : Files.exists(output) ? inputs : List.<Path>of()) {
        if (isSame(input, output)) {
          throw new BadInputException(
              output.toString(),
              "it is an input, and %s would overwrite %s; choose another %s"
                  .formatted(option, Files.isDirectory(output) ? "files in it" : "it", option));
        }
      }
      if (rejects != null
          && !option.equals(REJECTS_OPTION)
          && (isSame(rejects, output) || resolved(rejects).equals(resolved(output)))) {
        throw new BadInputException(
            rejects.toString(),
            "%s would overwrite it; choose another %s".formatted(option, REJECTS_OPTION));
      }
    }
  }

  /// The hidden file beside `--out` that a command writes, and then moves there.
  ///
  /// @throws BadInputException if `--out` is an input, or is there and is no plain file
  public static DraftFile draftOfOutput(CommandSpec command, Path out) throws IOException {
    requireNotAnInput(command, "--out", out);
    // The move would replace a link itself, even /dev/stdout.
    if (Files.isSymbolicLink(out) || (Files.exists(out) && !Files.isRegularFile(out))) {
      throw new BadInputException(out.toString(), "--out must be a plain file, and no link to one");
    }
    return new DraftFile(
        out.resolveSibling(
            ".%s.%s.draft".formatted(out.getFileName(), ProcessHandle.current().pid())));
  }

  private static boolean isSame(Path one, Path other) throws IOException {
    return Files.exists(one) && Files.exists(other) && Files.isSameFile(one, other);
  }

  /// The real path that a file will have, though it may not exist yet.
  private static Path resolved(Path path) throws IOException {
    Path file = path.toAbsolutePath();
    for (int links = 0; links < MAX_LINKS && Files.isSymbolicLink(file); links++) {
      file = file.resolveSibling(Files.readSymbolicLink(file));
    }
    Path existing = file;
    while (!Files.isDirectory(existing) && existing.getParent() != null) {
      existing = existing.getParent();
    }
    int depth = existing.getNameCount();
    return depth == file.getNameCount()
        ? existing.toRealPath()
        : existing.toRealPath().resolve(file.subpath(depth, file.getNameCount())).normalize();
  }

  /// A directory is read as a plan, or for its files of drops.
  private static Stream<Path> withContents(Path input) {
    var paths = new ArrayList<>(List.of(input));
    if (Files.isDirectory(input)) {
      paths.addAll(PlanFiles.reservedIn(input));
      try {
        DropDirectory.files(input).forEach(file -> paths.add(file.path()));
      } catch (BadInputException | IOException _) {
        // A command that wants its drops is refused before it writes anything.
      }
    }
    return paths.stream();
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
