package depot.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import depot.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Installs the Python package with pip, and runs its tests against a real cluster.
class PythonPackageIT {
  private static final String FIND_PYTHON =
      """
      for python in python3 /usr/bin/python3; do
        if $python -c 'import setuptools, pandas, pip, wheel' 2>/dev/null; then echo $python; break; fi
      done
      """;

  @TempDir Path directory;

  @Test
  void itInstallsAndPassesItsTests() throws IOException, InterruptedException {
    String python = new Shell(directory, Map.of()).run(FIND_PYTHON).strip();
    assumeTrue(!python.isEmpty() || System.getenv("CI") != null, "no Python has pandas and pip");
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 3, 3, "--space", "geo")) {
      var shell =
          new Shell(
              directory,
              Map.of(
                  "URL", cluster.url().toString(),
                  "DEPOT", String.join("\n", TestCluster.command()),
                  "PYTHON", python));
      String tests = shell.run("cat \"$ROOT\"/python/tests/*.py | grep -c 'def test_'").strip();
      assertThat(
              shell.run(
                  """
                  cp -r "$ROOT/python" source
                  $PYTHON -m pip install --no-index --no-build-isolation --no-deps --target installed ./source
                  PYTHONPATH=installed $PYTHON -m unittest discover source/tests
                  """))
          .contains("Ran %s tests".formatted(tests));
    }
  }
}
