package depot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.local.ClusterFile;
import depot.cli.local.LocalCluster;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// The release archive, unpacked away from the repository.
@Execution(ExecutionMode.CONCURRENT)
class ReleaseIT {
  @TempDir private static Path directory;

  @BeforeAll
  static void unpack() throws IOException, InterruptedException {
    run(
        """
        mkdir opt etc
        secret=$(mktemp "$ROOT/deploy/secret.XXXXXX")
        trap 'rm "$secret"' EXIT
        tar -xzf "$("$ROOT/tools/release" --no-build .)" -C opt --strip-components 1
        for name in secret {ingest,read,plan,export,admin}-token; do echo "a-long-enough-$name" >etc/$name; done
        opt/depot certs --dir authority a.example
        cp -R authority/a.example etc/tls
        """);
  }

  @Test
  void itHoldsNoUntrackedFileOfTheCheckout() {
    assertThat(directory.resolve("opt/deploy").toFile().list())
        .contains("compose.yml")
        .noneMatch(name -> name.startsWith("secret"));
  }

  @Test
  void itHoldsThePythonPackage() {
    assertThat(directory.resolve("opt/python/pyproject.toml")).isRegularFile();
    assertThat(directory.resolve("opt/python/README.md")).isRegularFile();
    assertThat(directory.resolve("opt/python/src/depot/__init__.py")).isRegularFile();
  }

  @Test
  void itRunsAClusterThatHasTheMetricsOfTheExampleAlerts()
      throws IOException, InterruptedException {
    Path cluster = directory.resolve("cluster");
    try {
      run(
          """
          grep ^nightly opt/deploy/depot.conf >nightly.conf
          opt/depot up --secure --nodes 1 --single-copy --partitions 1 --port 0 --dir cluster -- --config "$PWD/nightly.conf"
          """);
      ClusterFile.Entry node = ClusterFile.read(cluster).nodes().getFirst();
      assertThat(node.command()).anyMatch(word -> word.endsWith("/opt/depot.jar"));
      List<String> names =
          Pattern.compile("depot_\\w+")
              .matcher(Files.readString(directory.resolve("opt/deploy/alerts.yml")))
              .results()
              .map(MatchResult::group)
              .toList();
      String metrics = metrics(ClusterFile.read(cluster));
      assertThat(names)
          .isNotEmpty()
          .allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name + "[ {]"));
      assertThat(metrics)
          .contains("depot_replicas{phase=\"")
          .containsPattern("requests_total\\{route=\"/v1/.*status=\"");
    } finally {
      LocalCluster.down(cluster);
    }
  }

  /// A node that has accepted its settings fails on the example's host, which does not exist.
  @Test
  void theUnitsCommandReadsTheExampleAndPicksTheJvmByItsRoles()
      throws IOException, InterruptedException {
    String output =
        run(
            """
            here="s#/opt/depot#$PWD/opt#; s#/etc/depot#$PWD/etc#; s#/var/lib/depot#$PWD/state#"
            sed "$here; s/^roles.*/roles = data/" opt/deploy/depot.conf >etc/depot.conf
            command=$(sed -n "$here; s/^ExecStart=//p" opt/deploy/depot.service)
            DEPOT_JAVA_OPTIONS=-XX:+PrintCommandLineFlags $command --bind 192.0.2.1 || echo "exit $?"
            """);
    assertThat(output)
        .contains("-XX:+UseSerialGC", "-XX:+UseCompactObjectHeaders", "192.0.2.1", "exit 1");
  }

  @Test
  void withNoLocaleACommandWritesWhereItWasTold() throws IOException, InterruptedException {
    String output =
        run(
            """
            unset LANG LANGUAGE ${!LC_@}
            opt=$PWD/opt
            mkdir -p cron/$'z\\xc3\\xbcrich' && cd cron/z*
            generate=(generate courier --points 10 --partitions 1 --seed 1 --out drops)
            "$opt/depot" "${generate[@]}"
            test -f drops/0.csv
            "$JAVA_HOME/bin/java" -XX:+UnlockDiagnosticVMOptions -XX:-ReduceAllocationMerges \\
              -jar "$opt/depot.jar" "${generate[@]}" || echo "exit $?"
            """);
    assertThat(output).contains("Set LC_ALL", "exit 2");
    assertThat(directory.resolve("cron").toFile().list()).hasSize(1);
  }

  @Test
  void aSmallHeapAndALocaleWithItsOwnDigitsAreAccepted() throws IOException, InterruptedException {
    run(
        """
        export DEPOT_JAVA_OPTIONS='-Xmx256m -Duser.language=ar -Duser.country=EG'
        opt/depot generate courier --points 10 --partitions 1 --seed 1 --out small
        test -f small/0.csv
        DEPOT_JAVA_OPTIONS=-Xmx100m opt/depot score small/0.csv small/0.csv
        unset DEPOT_JAVA_OPTIONS
        JAVA_TOOL_OPTIONS=-Xmx256m opt/depot generate --help
        JDK_JAVA_OPTIONS=-XX:MaxHeapSize=256m opt/depot verify --help
        """);
  }

  @Test
  void bashCompletesOptions() throws IOException, InterruptedException {
    assertThat(
            run(
                """
                set +e
                source opt/deploy/completion.bash
                COMP_WORDS=(depot node --nightly-a) COMP_CWORD=2 COMP_LINE='depot node --nightly-a'
                _complete_depot
                echo "offers ${COMPREPLY[*]}"
                """))
        .contains("offers --nightly-at");
  }

  private static String metrics(ClusterFile cluster) throws IOException {
    try (ClusterConnection connection = cluster.connect(ClusterConnection.DEFAULT_RETRY_TIMEOUT)) {
      return new String(connection.send(ApiRequest.get("/metrics")).body(), StandardCharsets.UTF_8);
    }
  }

  private static String run(String script) throws IOException, InterruptedException {
    return new Shell(directory, Map.of()).run(script);
  }
}
