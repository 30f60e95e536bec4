package depot.cli.drops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import depot.cli.CommandRun;
import depot.cluster.catalog.FormatLevels;
import depot.formats.LoadJson;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import depot.store.BackupReceipt;
import depot.store.BatchKey;
import depot.store.Digest;
import depot.store.PartitionStore;
import depot.store.StoreSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Restores a backup with one receipt and two records of erasures, to a stand-in for a node.
class RestoreCommandTest {
  private final Map<String, byte[]> filesSent = new ConcurrentHashMap<>();
  @TempDir private Path directory;
  private BackupManifest.Part part;

  @BeforeEach
  void writeBackup() throws IOException {
    Path drops = Files.writeString(BackupManifest.fileOf(directory, 0), "x,y\n");
    Path receipts = Files.write(BackupManifest.receiptsOf(directory, ShardId.root(0)), records(1));
    Path loads = Files.createFile(BackupManifest.loadsOf(directory, 0));
    Path erasures =
        Files.write(BackupManifest.erasuresOf(directory, ShardId.root(0)), records(2, 3));
    part =
        new BackupManifest.Part(
            0,
            2,
            0,
            BackupManifest.sha256(drops),
            BackupManifest.sha256(receipts),
            BackupManifest.sha256(loads),
            BackupManifest.sha256(erasures),
            List.of());
    new BackupManifest("euclidean:2", List.of(part)).write(directory);
  }

  @Test
  void aClusterOfThisReleaseGetsTheErasedPolygons() throws IOException {
    assertThat(run(FormatLevels.RELEASE_0_2).exits(0).err()).doesNotContain("retracted");
    assertThat(recordsSent()).isEqualTo(3);
  }

  @Test
  void aBackupThatMayLackSomethingIsRestoredButIsNoSuccess() throws IOException {
    new BackupManifest("euclidean:2", List.of(part), null, List.of("it was unchecked"))
        .write(directory);

    assertThat(run(FormatLevels.RELEASE_0_2).exits(1).err()).contains("it was unchecked");
    assertThat(recordsSent()).isEqualTo(3);
  }

  @Test
  void aClusterOfAnEarlierReleaseGetsNothing() throws IOException {
    assertThat(run(FormatLevels.FULLER_RECORDS).exits(1).err()).contains("404");
    assertThat(filesSent).isEmpty();
  }

  /// TF1. Below level 8 a cluster knows no receipts with offsets, so a stream would count twice.
  @Test
  void aBackupOfALaterFormatLevelIsRefused() throws IOException {
    new BackupManifest("euclidean:2", List.of(part))
        .ofFormatLevel(FormatLevels.RELEASE_0_5)
        .write(directory);

    assertThat(run(FormatLevels.RELEASE_0_4).exits(2).err()).contains("needs format level 8");
    assertThat(filesSent).isEmpty();
    run(FormatLevels.RELEASE_0_5).exits(0);
  }

  /// The stand-in takes the loads and lists none, as a node does once the restore has ended.
  @Test
  void aRestoreThatLacksALoadOfTheBackupFails() throws IOException {
    var manifest = new LoadManifest("monday", 1, 1, "0".repeat(64), false);
    var load = new Load(0, manifest, Load.State.RETRACTED, 0, new TreeMap<>());
    Path loads =
        Files.writeString(BackupManifest.loadsOf(directory, 0), LoadJson.write(load) + "\n");
    part =
        new BackupManifest.Part(
            0,
            2,
            0,
            part.sha256(),
            part.receiptsSha256(),
            BackupManifest.sha256(loads),
            part.erasuresSha256(),
            List.of());
    new BackupManifest("euclidean:2", List.of(part)).write(directory);

    assertThat(run(FormatLevels.RELEASE_0_2).exits(1).err()).contains("lacks", "'monday'");
  }

  private static byte[] records(int... ids) {
    return BackupReceipt.encode(
        IntStream.of(ids)
            .mapToObj(
                id -> new BackupReceipt(new BatchKey(new Digest(id, id), new Digest(0, 0)), 1))
            .toList());
  }

  private int recordsSent() throws IOException {
    Path image = Files.createDirectory(directory.resolve("image"));
    for (Map.Entry<String, byte[]> file : filesSent.entrySet()) {
      Files.write(image.resolve(file.getKey()), file.getValue());
    }
    try (var store =
        new PartitionStore(
            0,
            Space.EUCLIDEAN_2,
            image,
            directory,
            StoreSettings.DEFAULT,
            InstantSource.system())) {
      return store.receipts(store.version(), Optional.empty()).orElseThrow().size();
    }
  }

  private CommandRun run(int formatLevel) throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", exchange -> answer(exchange, formatLevel));
    node.start();
    try {
      return CommandRun.depot(
          "restore", directory, "--url", "http://127.0.0.1:" + node.getAddress().getPort());
    } finally {
      node.stop(0);
    }
  }

  private void answer(HttpExchange exchange, int formatLevel) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("Depot-Identity", new UUID(1, 1).toString());
      String path = exchange.getRequestURI().getPath();
      byte[] body = exchange.getRequestBody().readAllBytes();
      String json;
      if (path.contains("/files/")) {
        filesSent.put(path.substring(path.lastIndexOf('/') + 1), body);
        json = "{\"staged\": %s}".formatted(body.length);
      } else if (path.contains("/restores/")) {
        json =
            LoadJson.write(new Load(0, part.load(), Load.State.OPEN, 0, new TreeMap<>()))
                .toString();
      } else if (path.equals("/v1/loads")) {
        json = "{\"loads\": []}";
      } else if (path.equals("/v1/status")) {
        json =
            """
            {"formatLevel": %s, "epoch": 1, "partitionCount": 1, "drops": 0, "partitions": []}\
            """
                .formatted(formatLevel);
      } else {
        json = "{\"space\": \"euclidean:2\", \"partitions\": 1}";
      }
      boolean unknown = path.startsWith("/v1/admin/") && formatLevel < FormatLevels.RELEASE_0_2;
      exchange
          .getResponseHeaders()
          .set("Content-Type", unknown ? "application/problem+json" : "application/json");
      exchange.sendResponseHeaders(unknown ? 404 : 200, 0);
      exchange.getResponseBody().write(json.getBytes(UTF_8));
    }
  }
}
