package depot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.common.ExitCode;
import depot.cluster.Starvation;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;

/// One command, run in this process from its arguments to its exit code.
public record CommandRun(int code, String out, String err) {
  private static final Pattern TOO_SLOW =
      Pattern.compile("(?i)ask again|allow more seconds|are unavailable");

  public static CommandRun depot(Object... arguments) {
    var out = new StringWriter();
    var err = new StringWriter();
    int code =
        Main.run(
            new PrintWriter(out, true),
            new PrintWriter(err, true),
            Arrays.stream(arguments).map(Object::toString).toArray(String[]::new));
    return new CommandRun(code, out.toString(), err.toString());
  }

  /// For a question to a cluster that has no fault. It is repeated if [Starvation] explains its
  /// refusal.
  public static CommandRun ask(Object... arguments) {
    return Starvation.outlast(
        () -> depot(arguments),
        run ->
            Optional.of(run.err)
                .filter(err -> run.code == ExitCode.FAILED && TOO_SLOW.matcher(err).find()));
  }

  public CommandRun exits(int expected) {
    assertThat(code).as("the exit code after:%n%s%s", out, err).isEqualTo(expected);
    return this;
  }

  /// Bad input gets exit code 2, no result, and one line, apart from any progress before it.
  public void complains(String... phrases) {
    assertThat(exits(ExitCode.BAD_INPUT).out).isEmpty();
    assertThat(err.lines().filter(line -> !line.endsWith("a second")))
        .singleElement()
        .asString()
        .startsWith("depot: ")
        .contains(phrases);
  }
}
