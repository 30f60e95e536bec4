package depot.cli.drops;

import static org.awaitility.Awaitility.await;

import depot.cli.local.FreePorts;
import depot.cluster.TestCluster;
import depot.cluster.objectstore.S3Store;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/// A real S3 server, on loopback alone and with its telemetry off.
final class SeaweedFs implements AutoCloseable {
  static final String ACCESS_KEY = "TESTACCESSKEY";
  static final String SECRET_KEY = "test/secret+key";

  final Path keyFile;
  final URI url;
  private final Process process;

  static boolean isInstalled() {
    return Stream.of(System.getenv("PATH").split(":", -1))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, "weed")));
  }

  SeaweedFs(Path directory) throws IOException {
    Files.createDirectories(directory);
    keyFile = Files.writeString(directory.resolve("key"), ACCESS_KEY + ":" + SECRET_KEY + "\n");
    Path identities =
        Files.writeString(
            directory.resolve("s3.json"),
            """
            {"identities": [{"name": "depot", "actions": ["Admin"],
              "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
            """
                .formatted(ACCESS_KEY, SECRET_KEY));
    var command =
        new ArrayList<>(
            List.of(
                "weed",
                "-logtostderr",
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=100",
                "-s3",
                "-s3.port.iceberg=0",
                "-s3.config=" + identities));
    int port = FreePorts.freeRun(0, 8, Set.of(), new SplittableRandom());
    url = URI.create("http://127.0.0.1:%s/bucket/depot".formatted(port));
    for (String server : List.of("s3", "master", "volume", "filer")) {
      command.add("-%s.port=%s".formatted(server, port++));
      command.add("-%s.port.grpc=%s".formatted(server, port++));
    }
    var builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile());
    builder.environment().keySet().retainAll(Set.of("PATH"));
    process = builder.start();
  }

  /// An administrator's first object makes the bucket.
  void awaitBucket() {
    var store = new S3Store(url, "us-east-1", keyFile);
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> store.put("other/first", new byte[1]));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
