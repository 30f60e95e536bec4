package depot.client;

import depot.RoadMaps;
import depot.formats.RoadMapBlocks;
import depot.formats.RoadMapListing;
import depot.plan.ByRoad;
import depot.plan.RoadMap;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// The road maps of a cluster, on which it answers questions [by road][depot.plan.ByRoad#named].
/// Adding and removing need an administrator's token. Every call is safe to repeat.
public record RoadMapClient(ClusterConnection connection) {
  private static final String BLOCKS = "/v1/road-blocks/";
  private static final Duration BLOCK_TIMEOUT = Duration.ofMinutes(1);

  public List<RoadMapListing> list() throws IOException {
    return list(ClusterConnection.DEFAULT_RETRY_TIMEOUT);
  }

  /// The same, but it gives up sooner on a cluster whose catalog does not answer.
  public List<RoadMapListing> list(Duration timeout) throws IOException {
    long startNanos = System.nanoTime();
    ApiRequest request =
        ApiRequest.get("/v1/roads")
            .retryingOnly(refusal ->
                refusal.isTransient() && System.nanoTime() - startNanos < timeout.toNanos());
    return ClusterConnection.json(connection.send(request), "maps")
        .path("maps")
        .valueStream()
        .map(RoadMapClient::listing)
        .toList();
  }

  /// Stores a file that `depot roads import` made, and returns once it is on two machines. If the
  /// name stood for another map, that one stays under its hash.
  ///
  /// @param name the map's own hash gives it no name
  public RoadMapListing add(Path file, String name) throws IOException {
    return add(file, name, _ -> {});
  }

  /// The same, and `progress` gets the length of each block that has been sent.
  public RoadMapListing add(Path file, String name, LongConsumer progress) throws IOException {
    String path = pathOf(name);
    List<String> blocks;
    try (InputStream in = Files.newInputStream(file)) {
      blocks =
          RoadMapBlocks.split(
              in,
              (id, block) -> {
                var _ =
                    connection.send(
                        ApiRequest.of("PUT", BLOCKS + id, "application/octet-stream", block)
                            .withTimeout(BLOCK_TIMEOUT));
                progress.accept(block.length);
              });
    }
    byte[] body = JsonMapper.shared().writeValueAsBytes(Map.of("blocks", blocks));
    HttpResponse<byte[]> reply;
    do {
      reply = connection.send(ApiRequest.of("PUT", path, "application/json", body).conditional());
    } while (reply.statusCode() == 202);
    return listing(ClusterConnection.json(reply, "hash"));
  }

  /// Downloads a map, and computes its hash anew.
  ///
  /// @param reference its name or its hash
  public RoadMap read(String reference) throws IOException {
    JsonNode found = connection.getJson(pathOf(reference));
    return RoadMaps.read(open(found), listing(found).bytes(), reference);
  }

  /// The bytes of a map's file.
  public InputStream open(String reference) throws IOException {
    return open(connection.getJson(pathOf(reference)));
  }

  /// Removes a map with all its names, if there is one.
  public void remove(String reference) throws IOException {
    var _ =
        connection.send(
            ApiRequest.of("DELETE", pathOf(reference), "application/json", new byte[0])
                .conditional());
  }

  private InputStream open(JsonNode map) {
    return RoadMapBlocks.join(
        map.path("blocks").valueStream().map(JsonNode::asString).toList(),
        id -> {
          HttpResponse<byte[]> reply =
              connection.send(
                  ApiRequest.get(BLOCKS + PartitionClient.pathSegment(id))
                      .withTimeout(BLOCK_TIMEOUT));
          if (!RoadMapBlocks.idOf(reply.body()).equals(id)) {
            throw new IOException(
                "the block %s of the road map arrived damaged; try again".formatted(id));
          }
          return reply.body();
        });
  }

  private static RoadMapListing listing(JsonNode map) {
    return JsonMapper.shared().treeToValue(map, RoadMapListing.class);
  }

  private static String pathOf(String reference) {
    ByRoad.requireReference(reference);
    return "/v1/roads/" + reference;
  }
}
