package depot.cli.nodes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/// Takes a command's defaults from the file that its `--config` names, in lines of `option =
/// value`. Unlike picocli's own reader, it refuses a misspelt or repeated option. An error message
/// never quotes a line, which might be a secret.
final class ConfigFile implements IDefaultValueProvider {
  static final String OPTION = "--config";

  private static final Pattern SETTING = Pattern.compile("([a-z][a-z0-9-]*)\\s*=\\s*(.+)");

  /// The start of a variable and, if it is well formed, its source, its name and what follows that.
  /// picocli would take one that is unset or misspelt for "null", or for no value at all.
  private static final Pattern VARIABLE =
      Pattern.compile("(?<!\\$)\\$\\{(?:(env:|sys:)?+([^:${}]+)(}|:-}?))?");

  /// A longer unknown name might be a secret.
  private static final Pattern QUOTABLE_NAME = Pattern.compile("[a-z-]{1,20}");

  private static final List<String> NOT_SETTINGS = List.of(OPTION, "--help", "--version");

  private @Nullable Map<String, String> values;

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    CommandSpec command = argument.command();
    Path file = command.findOption(OPTION).getValue();
    if (file == null || !(argument instanceof OptionSpec option)) {
      return null;
    }
    if (values == null) {
      values = read(file, command);
    }
    return values.get(option.longestName());
  }

  private static Map<String, String> read(Path file, CommandSpec command) {
    String trouble;
    try {
      return parse(new String(Files.readAllBytes(file), UTF_8).lines().toList(), command);
    } catch (NoSuchFileException _) {
      trouble = "there is no such file";
    } catch (IOException _) {
      trouble = "it cannot be read";
    } catch (IllegalArgumentException mistake) {
      trouble = mistake.getMessage();
    }
    throw new ParameterException(command.commandLine(), file + ": " + trouble);
  }

  private static Map<String, String> parse(List<String> lines, CommandSpec command) {
    var values = new HashMap<String, String>();
    for (int number = 1; number <= lines.size(); number++) {
      String line = lines.get(number - 1).strip();
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      Matcher setting = SETTING.matcher(line);
      require(setting.matches(), number, "is not like 'port = 7400'");
      String name = setting.group(1);
      String option = "--" + name;
      require(
          command.optionsMap().containsKey(option) && !NOT_SETTINGS.contains(option),
          number,
          QUOTABLE_NAME.matcher(name).matches()
              ? "has the unknown setting '%s'".formatted(name)
              : "has an unknown setting");
      requireVariablesSet(setting.group(2), number);
      require(values.put(option, setting.group(2)) == null, number, "repeats '" + name + "'");
    }
    return values;
  }

  private static void requireVariablesSet(String value, int line) {
    for (Matcher variable = VARIABLE.matcher(value); variable.find(); ) {
      String name = variable.group(2);
      require(
          name != null,
          line,
          "has a variable that is not like ${env:NAME} or ${env:NAME:-default}");
      String found = "env:".equals(variable.group(1)) ? null : System.getProperty(name);
      if (found == null && !"sys:".equals(variable.group(1))) {
        found = System.getenv(name);
      }
      require(
          found == null || !found.contains("${"),
          line,
          "needs the variable %s, whose value has a variable in it".formatted(name));
      if (variable.group(3).equals("}")) {
        require(
            found != null && !found.isEmpty(),
            line,
            "needs the variable %s, which is unset or empty".formatted(name));
      } else if (variable.group(3).equals(":-")) {
        // A shell would take the default, and picocli the empty value.
        require(
            found == null || !found.isEmpty(),
            line,
            "has a default for the variable %s, which is empty; unset it, or give it a value"
                .formatted(name));
      }
    }
  }

  private static void require(boolean condition, int line, String complaint) {
    if (!condition) {
      throw new IllegalArgumentException("line %s %s".formatted(line, complaint));
    }
  }
}
