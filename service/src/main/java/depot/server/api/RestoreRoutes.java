package depot.server.api;

import static depot.server.api.PlanRoutes.orUnavailable;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.RecordAdministration;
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
import depot.store.ImageChunk;
import depot.store.LoadQuery;
import depot.store.PartitionImage;
import depot.store.RestoreId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/// Takes a partition's [PartitionImage] from `depot restore`, and installs it whole. Each step is
/// safe to repeat, and does nothing once that restore has ended.
public record RestoreRoutes(
    Topology topology,
    PartitionHost partitions,
    PartitionRoutes partitionRoutes,
    RecordAdministration administration) {
  private static final String PATH = "/v1/admin/partitions/{p}/restores/{id}";
  private static final int MAX_OPENING_BYTES = 4 << 10;

  /// It is read on the heap. The most loads that a partition keeps take less than half.
  private static final long MAX_MANIFEST_BYTES = 128 << 20;

  public void addTo(Router router) {
    router
        .put(PATH, orUnavailable(this::open))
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

  private HttpReply stage(HttpCall call) throws InterruptedException {
    call.requireOnlyParameters("bytes", "offset");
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
        partitions.images().stage(ShardId.only(partition), id, chunk, Timing.CLIENT_COMMIT);
    var _ = LoadRoutes.loads(partition, staged);
    return HttpReply.json(200, Map.of("partition", partition, "staged", staged.drops()));
  }

  /// The catalog may not have heard of an installation, so each repeat tells it.
  private HttpReply install(HttpCall call)
      throws ArchiveUnavailableException, InterruptedException {
    call.requireOnlyParameters();
    int partition = partitionRoutes.partition(call);
    String id = restoreId(call);
    var _ = LoadRoutes.loads(partition, partitions.images().install(ShardId.only(partition), id));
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
        .orElseThrow(() -> new ProblemException(400, parameter + " must be a number of bytes"));
  }
}
