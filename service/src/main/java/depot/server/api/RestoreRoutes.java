package depot.server.api;

import static depot.server.api.PlanRoutes.orUnavailable;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.RecordAdministration;
import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.PartitionHost;
import depot.cluster.partition.PartitionReply;
import depot.formats.LoadJson;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import depot.runtime.Timing;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import depot.shard.ShardTree;
import depot.store.ImageChunk;
import depot.store.LoadQuery;
import depot.store.PartitionImage;
import depot.store.RestoreId;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Takes each shard's [PartitionImage] from `depot restore`, and installs the partition whole. Each
/// step is safe to repeat, and does nothing once that restore has ended.
public record RestoreRoutes(
    Topology topology,
    CatalogClient catalog,
    PartitionHost partitions,
    PartitionRoutes partitionRoutes,
    RecordAdministration administration) {
  private static final String PATH = "/v1/admin/partitions/{p}/restores/{id}";
  private static final int MAX_OPENING_BYTES = 4 << 10;
  private static final int MAX_TREE_BYTES = 1 << 20;

  /// It is read on the heap. The most loads that a partition keeps take less than half.
  private static final long MAX_MANIFEST_BYTES = 128 << 20;

  public void addTo(Router router) {
    router
        .put(PATH, orUnavailable(this::open))
        .put(PATH + "/shards", this::openShards)
        .put(PATH + "/files/{name}", this::stage)
        .post(PATH + "/install", orUnavailable(this::install));
  }

  private HttpReply open(HttpCall call) throws ArchiveUnavailableException, InterruptedException {
    call.requireOnlyParameters();
    int partition = partitionRoutes.partition(call);
    String id = restoreId(call);
    byte[] body = call.body(MAX_OPENING_BYTES);
    LoadManifest manifest =
        LoadRoutes.parse(() -> LoadJson.readOpening(id, JsonMapper.shared().readTree(body)));
    if (!manifest.restore()) {
      throw new ProblemException(400, "the body must be a load's, with \"restore\": true");
    }
    // Read first: a restore that the catalog no longer lists has its load by the next read.
    if (administration.awaitsRestore(partition)) {
      PartitionReply opened =
          partitions.leaders().openLoad(partition, manifest, Timing.CLIENT_COMMIT);
      return reply(partition, LoadRoutes.loads(partition, opened));
    }
    return reply(partition, find(partition, id));
  }

  private HttpReply openShards(HttpCall call) throws InterruptedException {
    call.requireOnlyParameters();
    int partition = partitionRoutes.partition(call);
    String id = restoreId(call);
    byte[] body = call.body(MAX_TREE_BYTES);
    ShardTree tree = LoadRoutes.parse(() -> treeIn(partition, JsonMapper.shared().readTree(body)));
    var _ =
        LoadRoutes.loads(
            partition, partitions.restores().openShards(partition, id, tree, catalog::split));
    return HttpReply.json(200, Map.of("partition", partition, "shards", tree.shards().size()));
  }

  private static ShardTree treeIn(int partition, JsonNode body) {
    if (!body.path("splits").isArray()) {
      throw new IllegalArgumentException("the body must have \"splits\", a list");
    }
    var splits = new TreeMap<Integer, ShardTree.Split>();
    for (JsonNode split : body.path("splits")) {
      String id = split.path("id").asString("");
      if (!split.path("shard").isInt()
          || !new ShardId(partition, split.path("shard").intValue()).mayHaveChildren()
          || !id.matches("[0-9a-f]{16}")
          || splits.put(
                  split.path("shard").intValue(),
                  new ShardTree.Split(HexFormat.fromHexDigitsToLong(id)))
              != null) {
        throw new IllegalArgumentException(
            "each split has a \"shard\" of its own, and an \"id\" of 16 hexadecimal digits");
      }
    }
    return new ShardTree(splits, false);
  }

  private ShardId shard(HttpCall call, int partition) {
    long number = call.query("shard").isEmpty() ? ShardTree.ROOT : count(call, "shard");
    if (number > ShardId.MAX_NUMBER
        || !(topology.map().tree(partition).has((int) number)
            || (topology.confirmPartitions()
                && topology.map().tree(partition).has((int) number)))) {
      throw new ProblemException(
          409,
          "partition %s has no shard %s; open the backup's shards first"
              .formatted(partition, number));
    }
    return new ShardId(partition, (int) number);
  }

  private HttpReply stage(HttpCall call) throws InterruptedException {
    call.requireOnlyParameters("bytes", "offset", "shard");
    int partition = partitionRoutes.partition(call);
    String id = restoreId(call);
    var body = ByteBuffer.wrap(call.body(ImageChunk.MAX_BYTES));
    ImageChunk chunk =
        LoadRoutes.parse(() ->
            new ImageChunk(call.path("name"), count(call, "bytes"), count(call, "offset"), body));
    if (chunk.file().equals(PartitionImage.MANIFEST) && chunk.fileBytes() > MAX_MANIFEST_BYTES) {
      throw new ProblemException(
          413, "a partition's manifest has at most %s bytes".formatted(MAX_MANIFEST_BYTES));
    }
    PartitionReply staged =
        partitions.restores().stage(shard(call, partition), id, chunk, Timing.CLIENT_COMMIT);
    var _ = LoadRoutes.loads(partition, staged);
    return HttpReply.json(200, Map.of("partition", partition, "staged", staged.drops()));
  }

  /// The catalog may not have heard of an installation, so each repeat tells it.
  private HttpReply install(HttpCall call)
      throws ArchiveUnavailableException, InterruptedException {
    call.requireOnlyParameters();
    int partition = partitionRoutes.partition(call);
    String id = restoreId(call);
    var _ = LoadRoutes.loads(partition, partitions.restores().install(partition, id));
    if (!administration.finishRestore(partition)) {
      throw new ProblemException(409, RecordAdministration.ABANDONED);
    }
    return reply(partition, find(partition, id));
  }

  private List<Load> find(int partition, String id) throws InterruptedException {
    return LoadRoutes.loads(
        partition,
        partitions
            .leaders()
            .listLoads(partition, new LoadQuery("", id, "", ""), Timing.CLIENT_COMMIT));
  }

  private static HttpReply reply(int partition, List<Load> found) {
    if (found.isEmpty()) {
      throw new ProblemException(
          409,
          "partition %s awaits no restore, or has had another; run 'depot restore' on a new cluster"
              .formatted(partition));
    }
    return HttpReply.json(200, LoadJson.write(found.getFirst()));
  }

  /// Below format level 7 a leader may install an image unchecked.
  private String restoreId(HttpCall call) {
    if (!RestoreId.matches(call.path("id"))) {
      throw new ProblemException(400, "a restore's id is 'restore-' with 32 hexadecimal digits");
    }
    topology
        .objectionToFormatLevel(FormatLevels.RELEASE_0_4)
        .ifPresent(reason -> {
          throw new ProblemException(409, reason);
        });
    return call.path("id");
  }

  private static long count(HttpCall call, String parameter) {
    return call.query(parameter)
        .filter(text -> text.matches("\\d{1,18}"))
        .map(Long::parseLong)
        .orElseThrow(() -> new ProblemException(400, parameter + " must be a whole number"));
  }
}
