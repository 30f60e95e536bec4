package depot.server.api;

import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogClient.Outcome;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange.PlanPartitions;
import depot.cluster.catalog.MapChange.SplitShards;
import depot.cluster.catalog.NodeRole;
import depot.cluster.partition.PartitionLeaders;
import depot.load.Load;
import depot.plan.ShardId;
import depot.runtime.Timing;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import depot.shard.ShardState;
import depot.store.LoadQuery;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/// Splitting a partition ahead of a backfill. The request names the least number of leaves, so it
/// is safe to repeat, and its answer says whether they take batches yet.
///
/// @param leafBytes what placement expects each leaf to grow to
public record ShardRoutes(
    MapCache cache,
    CatalogClient catalog,
    PartitionLeaders leaders,
    PartitionRoutes partitions,
    long leafBytes) {
  public static final int MAX_LEAVES = 1024;

  private record Progress(int partition, int leaves, boolean ready) {}

  public void addTo(Router router) {
    router.post("/v1/admin/partitions/{p}/split", this::split);
  }

  private HttpReply split(HttpCall call) throws InterruptedException {
    int partition = partitions.partition(call);
    call.requireOnlyParameters("leaves");
    int asked =
        call.query("leaves")
            .filter(text -> text.matches("[1-9]\\d{0,3}"))
            .map(Integer::parseInt)
            .filter(count -> count <= MAX_LEAVES)
            .orElseThrow(() ->
                new ProblemException(
                    400,
                    "give a number of leaves from 1 to %s, as in ?leaves=8".formatted(MAX_LEAVES)));
    // Only a full level gives every leaf the same share of the batches.
    int leaves = Integer.highestOneBit(2 * asked - 1);
    List<ShardId> parents =
        IntStream.range(0, leaves - 1).mapToObj(it -> new ShardId(partition, it)).toList();
    plan(partition, parents.stream().filter(it -> cache.map().splitOf(it).isEmpty()).toList());
    boolean ready =
        parents.stream()
            .skip(Math.max(0, leaves / 2 - 1))
            .allMatch(it ->
                cache.map().isOpen(cache.map().groupOf(it))
                    && leaders.stateOf(it).filter(ShardState::isSealed).isPresent());
    return HttpReply.json(202, new Progress(partition, leaves, ready));
  }

  private void plan(int partition, List<ShardId> unsplit) throws InterruptedException {
    if (unsplit.isEmpty()) {
      return;
    }
    requireRoom(cache.map(), unsplit.size());
    var open = new LoadQuery(Load.State.OPEN.toString(), "", "", "");
    if (LoadRoutes.loads(partition, leaders.listLoads(partition, open, Timing.CLIENT_READ)).stream()
        .anyMatch(load -> load.manifest().restore())) {
      throw new ProblemException(
          409, "partition %s is being restored; split it afterwards".formatted(partition));
    }
    var change =
        new SplitShards(
            unsplit.stream()
                .map(it ->
                    new SplitShards.Split(
                        partition,
                        it.number(),
                        ThreadLocalRandom.current().nextLong(),
                        0,
                        leafBytes))
                .toList());
    switch (catalog.change(change, Timing.CLIENT_COMMIT)) {
      case Outcome.Accepted() -> {}
      case Outcome.Refused(String reason) -> throw new ProblemException(409, reason);
      case Outcome.Unknown() ->
          throw new ProblemException(
              503, "the catalog has no leader that answers. See 'depot status', and ask again");
    }
  }

  /// Shards cannot be taken away again, so a mistyped number must not overwhelm the nodes.
  private static void requireRoom(CatalogMap map, int splits) {
    long groups = map.plannedShards().size() + 2L * splits;
    long nodes = map.members().stream().filter(node -> node.has(NodeRole.DATA)).count();
    if (splits > map.splitsLeft()) {
      throw new ProblemException(
          409,
          "the cluster would have %s shards, and can have %s; ask for fewer leaves"
              .formatted(groups, ClusterConfig.MAX_GROUPS));
    } else if (groups * map.config().replicas()
        > nodes * PlanPartitions.MAX_MEAN_REPLICAS_PER_NODE) {
      throw new ProblemException(
          409,
          "%s shards would give each of the %s data nodes over %s replicas: add nodes first"
              .formatted(groups, nodes, PlanPartitions.MAX_MEAN_REPLICAS_PER_NODE));
    }
  }
}
