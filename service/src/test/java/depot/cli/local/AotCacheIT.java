package depot.cli.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.Shell;
import depot.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The AOT cache, in an unpacked release.
class AotCacheIT {
  private static final String FROM_CACHE = "depot.cli.Main source: shared objects file";

  @TempDir private Path directory;

  @Test
  void nodesUseItOnlyWithTheBuildThatItWasTrainedOn() throws IOException, InterruptedException {
    String script =
        """
        mkdir elsewhere
        tar -xzf "$("$ROOT/tools/release" --no-build .)" -C elsewhere --strip-components 1 --exclude '*.aot'
        test "$(date -r elsewhere/depot.jar +%s)" = "$(date -r "$ROOT/service/target/depot.jar" +%s)" || exit 1
        DEPOT_SECRET=that-of-another-cluster-0123456789 elsewhere/depot train >/dev/null
        mv elsewhere/* .
        ls "$(pwd -P)"/*.aot
        """;
    // The training gives up by itself, and the script then fails.
    Duration timeout = AotCache.TIMEOUT.plus(TestCluster.TIMEOUT);
    String cache = new Shell(directory, Map.of()).run(script, timeout).strip();
    assertThat(startNode("-Xlog:class+load")).contains(FROM_CACHE, "192.0.2.1");
    String plan = "DEPOT_JAVA_OPTIONS=-Xlog:class+load ./depot plan --help ";
    assertThat(run(plan)).contains("depot.cli.plans.PlanCommand source: shared objects file");
    assertThat(run("truncate -s 20M large.csv; " + plan + "large.csv"))
        .as("a large input gets the whole heap, which the cache may not suit")
        .doesNotContain(FROM_CACHE);
    List<String> plain = List.of("java", "-jar", directory.toRealPath() + "/depot.jar");
    var node = new ClusterFile.Entry("a", "http://a:1", 2, 0, "a", "a.log", plain);
    ClusterFile cluster = AotCache.withCurrent(new ClusterFile("geo", 1, List.of(), List.of(node)));
    assertThat(cluster.nodes().getFirst().command()).contains("-XX:AOTCache=" + cache);
    assertThat(startNode("-XX:-UseCompactObjectHeaders"))
        .as("a cache that does not suit is ignored in silence")
        .isEqualTo(startNode(""));

    // The last byte of a string that the cache holds. Nothing but a checksum can notice that.
    byte[] intact = Files.readAllBytes(Path.of(cache));
    String text = "holds the classes of another build";
    byte[] damaged = intact.clone();
    damaged[new String(intact, ISO_8859_1).indexOf(text) + text.length() - 1] ^= 1;
    Files.delete(Path.of(cache));
    Files.write(Path.of(cache), damaged);
    assertThat(startNode("-Xlog:class+load")).contains("192.0.2.1").doesNotContain(FROM_CACHE);
    Files.write(Path.of(cache), intact);

    run("\"$JAVA_HOME/bin/jar\" -uf lib/depot-core-*.jar NOTICE");
    assertThat(startNode("-Xlog:class+load")).contains("192.0.2.1").doesNotContain(FROM_CACHE);
    assertThat(AotCache.withCurrent(cluster).nodes().getFirst().command()).isEqualTo(plain);
    assertThat(startNode("-XX:AOTCache=" + cache)).contains("the classes of another build");
  }

  /// The address is not this machine's, so the node stops once it has accepted its settings.
  private String startNode(String jvmOption) throws IOException, InterruptedException {
    return run(
        "DEPOT_JAVA_OPTIONS='%s' ./depot node --dir state --seeds 127.0.0.1 --bind 192.0.2.1 || true"
            .formatted(jvmOption));
  }

  private String run(String script) throws IOException, InterruptedException {
    return new Shell(directory, Map.of()).run(script);
  }
}
