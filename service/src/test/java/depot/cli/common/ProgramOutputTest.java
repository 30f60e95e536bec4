package depot.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProgramOutputTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(echo a; FAIL; echo b) | gzip",
        "for region in 1 2; do FAIL; echo a; done",
        "f() { FAIL; echo a; }; f",
        "cat <(echo a) <(FAIL) <(echo b)",
        "echo \"$(FAIL)\"",
        "FAIL & echo a",
        "FAIL & echo a & wait",
        "FAIL | cat & wait",
        "(echo a; FAIL & echo b &) | cat",
        "trap true EXIT; FAIL &"
      })
  void aFailureAnywhereIsRefused(String command) {
    assertThatIOException()
        .isThrownBy(() -> output(command, Map.of()))
        .withMessageContaining("exited with 2");
  }

  @Test
  void soIsAJobThatWasKilledLongBeforeTheEnd() {
    String command =
        "sh -c 'kill -9 $$' & job=$!; while kill -0 $job 2>/dev/null; do sleep 0.01; done; echo a & wait";

    assertThatIOException()
        .isThrownBy(() -> output(command, Map.of()))
        .withMessageContaining("exited with 137");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FAIL || true; echo a; echo b",
        "if x=$(FAIL); then echo no; else echo a; fi; echo b",
        "set -eu; echo a & wait; echo b & wait",
        "cat <(echo a) <(echo b)",
        "exec > >(cat); echo a; echo b",
        "FAIL & wait $! || echo a; echo b",
        "echo a; (while kill -0 $$ 2>/dev/null; do sleep 0.01; done; sleep 0.2; echo b) & disown",
        "echo a; (sleep 0.2; echo b) &"
      })
  void allThatASoundCommandPrintsIsKept(String command) throws IOException {
    assertThat(output(command, Map.of())).isEqualTo("a\nb\n");
  }

  @Test
  void theProgramGetsTheCallersVariables() throws IOException {
    Map<String, String> saved = Map.of("DEPOT_CALLER_LC_ALL", "=C", "DEPOT_CALLER_JAVA_HOME", "");

    assertThat(output("echo $LC_ALL ${JAVA_HOME-none} $#", saved)).isEqualTo("C none 0\n");
  }

  @Test
  void aCommandThatJavaCouldNotDecodeIsNotRun() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> output("echo Ca\uFFFDon", Map.of()))
        .withMessageContaining("locale");
  }

  private String output(String command, Map<String, String> environment) throws IOException {
    Path copy = directory.resolve("copy");
    new ProgramOutput(directory.resolve("script"), directory.resolve("failures"))
        .save(command.replace("FAIL", "sh -c 'exit 2'"), environment, copy);
    return Files.readString(copy);
  }
}
