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
        "trap true EXIT; FAIL &",
        "(echo a; FAIL; echo b) && echo c",
        "f() { FAIL | cat; (echo a); }; if f; then echo b; fi",
        "FAIL && echo a; echo b",
        "for code in 2 0; do sh -c \"exit $code\" && echo a; done",
        "(echo 2; echo 0) | while read code; do sh -c \"exit $code\" && echo a; done",
        "sh <<SQL && echo a\nexit 2\nSQL\nsh <<SQL && echo b\nexit 0\nSQL",
        "(echo 2,a; echo 0,b) | while IFS=, read -r code row; do sh -c \"exit $code\" && echo $row; done",
        "(echo 2; echo 0) | while read code; do (sh -c \"exit $code\") && echo a; done",
        "for ((code = 2; code >= 0; code -= 2)); do sh -c \"exit $code\" && echo a; done",
        "set -- 2 0; while [ $# -gt 0 ]; do code=$1; shift; sh -c \"exit $code\"; done || exit 1",
        "set -- 2 0; while true; do [ $# = 0 ] && break; code=$1; shift; sh -c \"exit $code\" && echo a; done",
        "rows=$(FAIL; echo a) || exit 2; echo $rows",
        "LC_ALL=C cat <(FAIL) <(echo a) && echo b",
        "echo \"$(FAIL)\" && echo b",
        "(FAIL; { echo a; }) && echo b",
        "(time FAIL; time echo a) && echo b",
        "([ -f /none ] || (FAIL | cat); echo a) && echo b",
        "f() { FAIL; return 0; }; f && echo a"
      })
  void aFailureAnywhereIsRefused(String command) {
    assertThatIOException()
        .isThrownBy(() -> output(command, Map.of()))
        .withMessageContainingAll("exited with 2", "|| true");
  }

  /// Expects the wrong result: see docs/known-issues.md.
  @Test
  void aTestedProgramThatIsAloneInParenthesesAfterAQuestionFailsUnseen() throws IOException {
    String command = "[ -f /none ] && exit; (FAIL) && echo a; echo b";

    assertThat(output(command, Map.of())).isEqualTo("b\n");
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
        "(FAIL || true; echo a) && echo b",
        "[ -f /none ] && echo no; echo a; echo b",
        "FAIL && echo no || { echo a; echo b; }",
        "for row in a b; do FAIL || echo $row; done",
        "(echo a; echo b) | while read row; do echo $row; done; true",
        "f() { FAIL; return $?; }; f || echo a; echo b",
        "for row in a b; do if grep -q x /dev/null; then :; else for it in $row; do echo $it; done; fi; done",
        "for code in 2 0; do sh -c \"exit $code\" && echo a && break || true; done; echo b",
        "first=true; for row in '' b; do $first && echo a || true; first=false; done; echo $row",
        "(echo a; FAIL) || true; echo b",
        "f() { echo \"$(echo a | cat)\"; }; FAIL || f; echo b",
        "if [ -z \"$(FAIL)\" ]; then echo a; fi; echo b",
        "code=2; until sh -c \"exit $code\"; do code=0; echo a; done; echo b",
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
