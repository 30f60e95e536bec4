package depot.cli.drops;

import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.formats.LoadJson;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.runtime.Timing;
import depot.shard.ShardTree;
import depot.store.ImageChunk;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/// The calls of a restore from files, in their order. Each is safe to repeat.
record RestoreClient(ClusterConnection connection) {
  private static final String JSON = "application/json";

  /// From now on plans treat each of these partitions as missing, until it is installed.
  void begin(List<Integer> partitions) throws IOException {
    byte[] body = JsonMapper.shared().writeValueAsBytes(Map.of("partitions", partitions));
    ClusterConnection.json(
        connection.send(ApiRequest.of("POST", "/v1/admin/restore/begin", JSON, body)),
        "partitions");
  }

  /// While the load that is returned is open, the partition holds batches back.
  Load open(int partition, LoadManifest restore) throws IOException {
    byte[] body = JsonMapper.shared().writeValueAsBytes(LoadJson.write(restore));
    return load(ApiRequest.of("PUT", path(partition, restore.id()), JSON, body));
  }

  void openShards(Load restore, ShardTree tree) throws IOException {
    List<Map<String, Object>> splits =
        tree.splitByParent().entrySet().stream()
            .map(it ->
                Map.<String, Object>of(
                    "shard", it.getKey(), "id", HexFormat.of().toHexDigits(it.getValue().id())))
            .toList();
    byte[] body = JsonMapper.shared().writeValueAsBytes(Map.of("splits", splits));
    ClusterConnection.json(
        connection.send(
            ApiRequest.of("PUT", path(restore.partition(), restore.id()) + "/shards", JSON, body)
                .withTimeout(Timing.IMAGE_CHECK.plus(Timing.CLIENT_COMMIT.multipliedBy(3)))),
        "shards");
  }

  /// Returns how much of the chunk's file the shard has.
  long stage(Load restore, int shard, ImageChunk chunk) throws IOException {
    var body = new byte[chunk.bytes().remaining()];
    chunk.bytes().duplicate().get(body);
    String path =
        "%s/files/%s?bytes=%s&offset=%s%s"
            .formatted(
                path(restore.partition(), restore.id()),
                chunk.file(),
                chunk.fileBytes(),
                chunk.offset(),
                shard == ShardTree.ROOT ? "" : "&shard=" + shard);
    return ClusterConnection.json(
            connection.send(ApiRequest.of("PUT", path, "application/octet-stream", body)), "staged")
        .path("staged")
        .asLong();
  }

  void install(Load restore) throws IOException {
    String path = path(restore.partition(), restore.id()) + "/install";
    var _ =
        load(
            ApiRequest.of("POST", path, JSON, new byte[0])
                .withTimeout(Timing.IMAGE_CHECK.plus(Timing.CLIENT_COMMIT.multipliedBy(3))));
  }

  private Load load(ApiRequest request) throws IOException {
    return LoadJson.read(
        ClusterConnection.json(connection.send(request), "partition", "id", "state", "savedRows"));
  }

  private static String path(int partition, String id) {
    return "/v1/admin/partitions/%s/restores/%s".formatted(partition, id);
  }
}
