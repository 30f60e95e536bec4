package depot.cluster.roads;

import depot.RoadMaps;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.formats.RoadMapBlocks;
import depot.formats.RoadMapListing;
import depot.plan.RoadMap;
import depot.roads.StopPages;
import depot.runtime.Threads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/// Turns the uploaded blocks of a file into a map that can be listed. A planner does it, since only
/// a planner has the heap to read the file: it checks it, and stores its stops as pages.
final class MapPreparer {
  static final RpcMethod<Upload, Reply> PREPARE =
      RpcMethod.of("roads.prepare", Upload.class, Reply.class);
  private static final Duration COPY_TIMEOUT = Duration.ofMinutes(10);
  private static final int MAX_JOBS = 16;

  record Upload(List<String> blocks) {}

  /// With no field, the work goes on.
  ///
  /// @param refusal why these blocks will never do
  /// @param failure what may pass
  record Reply(@Nullable RoadMapListing map, @Nullable String refusal, @Nullable String failure) {}

  private final Topology topology;
  private final Peers peers;
  private final BlockFiles files;
  private final BlockExchange blocks;
  private final LoadedMaps loaded;
  private final Map<Upload, Future<RoadMapListing>> jobs = new ConcurrentHashMap<>();

  /// By planner, while a later one is at work. To ask them again would start their work again.
  private final Map<Upload, Map<String, String>> failuresSoFar = new ConcurrentHashMap<>();

  MapPreparer(
      Topology topology, Peers peers, BlockFiles files, BlockExchange blocks, LoadedMaps loaded) {
    this.topology = topology;
    this.peers = peers;
    this.files = files;
    this.blocks = blocks;
    this.loaded = loaded;
    peers.serve(PREPARE, (upload, _) -> poll(upload));
  }

  /// Empty while a planner is at work on it. If one fails, as on a full disk, the next is asked.
  ///
  /// @throws IllegalArgumentException if the planner refuses it
  Optional<RoadMapListing> prepare(List<String> file) throws IOException {
    var upload = new Upload(file);
    var failures =
        new TreeMap<>(Objects.requireNonNullElse(failuresSoFar.remove(upload), Map.of()));
    Reply reply =
        peers
            .select(() ->
                topology.map().membersWith(NodeRole.PLANNER).stream()
                    .map(Member::id)
                    .filter(node -> !failures.containsKey(node))
                    .toList())
            .firstAnswer(node -> {
              Optional<Reply> answer =
                  peers.tryCall(node, PREPARE, upload, Timeouts.CALL.plus(Timeouts.SLOW_CALL));
              answer.map(Reply::failure).ifPresent(reason -> failures.put(node, reason));
              return answer.filter(it -> it.failure == null);
            })
            .orElseThrow(() ->
                new IOException(
                    failures.isEmpty()
                        ? "no planner answers, and one must check the road map. See 'depot status'"
                        : "planner %s: %s"
                            .formatted(failures.firstKey(), failures.firstEntry().getValue())));
    if (reply.refusal != null) {
      throw new IllegalArgumentException(reply.refusal);
    }
    if (reply.map == null && !failures.isEmpty()) {
      if (failuresSoFar.size() >= MAX_JOBS) {
        failuresSoFar.clear();
      }
      failuresSoFar.put(upload, failures);
    }
    return Optional.ofNullable(reply.map);
  }

  private Reply poll(Upload upload) throws InterruptedException {
    if (jobs.size() >= MAX_JOBS
        && !jobs.containsKey(upload)
        && !jobs.values().removeIf(Future::isDone)) {
      return new Reply(null, null, "too many road maps are being added at once");
    }
    Future<RoadMapListing> job =
        jobs.computeIfAbsent(
            upload,
            _ -> {
              var task = new FutureTask<>(() -> run(upload.blocks));
              Threads.daemon("prepare-road-map").start(task);
              return task;
            });
    Reply reply;
    try {
      reply = new Reply(job.get(Timeouts.CALL.toMillis(), TimeUnit.MILLISECONDS), null, null);
    } catch (TimeoutException _) {
      return new Reply(null, null, null);
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      String reason = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
      reply =
          cause instanceof IOException
              ? new Reply(null, null, reason)
              : new Reply(null, reason, null);
    }
    jobs.remove(upload, job);
    return reply;
  }

  private RoadMapListing run(List<String> file) throws IOException, InterruptedException {
    long counted = 0;
    for (String id : file) {
      counted += blocks.get(id).length;
    }
    long bytes = counted;
    RoadMapListing listing;
    try (LoadedMaps.Lease lease =
        loaded.lease(file, bytes, loader(file, bytes), 1, 0, Timeouts.after(COPY_TIMEOUT))) {
      RoadMap map = lease.map();
      int shorePages = map.stopIndex().shorePages();

      var pages = new ArrayList<MapManifest.Page>();
      for (StopPages.Page page : map.stopIndex().pages()) {
        pages.add(new MapManifest.Page(files.put(page.encode()), page.box()));
      }
      String manifest =
          files.put(
              JsonCodec.encode(
                  new MapManifest(
                      file,
                      map.graph().maxLegMetres(),
                      pages,
                      shorePages == 0 ? null : shorePages)));
      listing =
          new RoadMapListing(
              map.hash(), List.of(), map.graph().vertices(), bytes, map.credit(), manifest);
    }
    blocks.copyToKeepers(listing.manifest(), COPY_TIMEOUT);
    return listing;
  }

  LoadedMaps.Loader loader(List<String> file, long bytes) {
    return () -> RoadMaps.read(RoadMapBlocks.join(file, blocks::get), bytes, "the file");
  }
}
