package depot.cluster.partition;

import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.load.LoadShares;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.ShardId;
import depot.store.LoadCount;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/// Turns the shares that a cut's pins list into the loads of which it holds only a part, from any
/// node. A pin may lack a share, if it came before a fence or after the end of a listing. So a load
/// that does not [add up][LoadShares] is counted in every shard, at the pinned versions.
public record OpenLoadCounts(Topology topology, Peers peers) {
  private static final RpcMethod<Request, Reply> COUNT =
      RpcMethod.of("partition.count-loads", Request.class, Reply.class);

  record Request(ShardId shard, long version, List<String> loads) {}

  /// @param counts empty if the replica has not reached the version
  record Reply(Optional<List<LoadCount>> counts) {}

  static void serve(Peers peers, Function<ShardId, Optional<HostedPartition>> local) {
    peers.serve(
        COUNT,
        (asked, _) ->
            new Reply(
                local
                    .apply(asked.shard())
                    .flatMap(here ->
                        here.use(
                            asked.version(),
                            store -> store.countLoads(asked.loads(), asked.version())))));
  }

  /// Empty if some shard does not answer. It makes no call unless a partition that has split has
  /// had an unfinished load within the last minute.
  public Optional<List<OpenLoad>> openIn(Coverage cut) {
    Map<Boolean, List<OpenLoad>> bySplit =
        cut.openLoads().stream()
            .map(load -> load.heldBy(ShardId.root(load.holder().partition())))
            .collect(Collectors.partitioningBy(load -> hasSplit(load.partition(), cut)));
    Map<Integer, List<OpenLoad>> doubtful =
        LoadShares.sum(bySplit.getOrDefault(true, List.of())).stream()
            .collect(Collectors.groupingBy(OpenLoad::partition));
    var requests = new ArrayList<Request>();
    for (Coverage.Entry entry : cut.entries()) {
      List<OpenLoad> loads = doubtful.getOrDefault(entry.partition(), List.of());
      if (!loads.isEmpty()) {
        requests.add(
            new Request(entry.shard(), entry.version(), loads.stream().map(OpenLoad::id).toList()));
      }
    }
    List<Optional<List<LoadCount>>> replies = BoundedFanOut.map(requests, this::ask);
    if (replies.stream().anyMatch(Optional::isEmpty)) {
      return Optional.empty();
    }
    Map<Integer, Map<String, List<LoadCount>>> counts =
        replies.stream()
            .flatMap(reply -> reply.orElseThrow().stream())
            .collect(
                Collectors.groupingBy(LoadCount::partition, Collectors.groupingBy(LoadCount::id)));
    var open = new ArrayList<>(bySplit.getOrDefault(false, List.of()));
    counts.values().stream()
        .flatMap(byId -> byId.values().stream())
        .forEach(shares -> partOf(shares).ifPresent(open::add));
    open.sort(Comparator.comparingInt(OpenLoad::partition).thenComparing(OpenLoad::id));
    return Optional.of(open);
  }

  private boolean hasSplit(int partition, Coverage cut) {
    return cut.entriesOf(partition).size() > 1 || topology.map().shards(partition).size() > 1;
  }

  private static Optional<OpenLoad> partOf(List<LoadCount> shares) {
    LoadCount any = shares.getFirst();
    long saved = shares.stream().mapToLong(LoadCount::savedRows).sum();
    return saved == 0 || shares.stream().anyMatch(share -> saved == share.wholeAt())
        ? Optional.empty()
        : Optional.of(new OpenLoad(any.partition(), any.id(), any.rows(), saved));
  }

  private Optional<List<LoadCount>> ask(Request request) {
    return peers
        .select(() ->
            topology.nearestFirst(
                topology.map().replicasOf(request.shard()).stream().map(Member::id).toList()))
        .firstAnswer(node ->
            peers
                .tryCallUnless(
                    node,
                    COUNT,
                    request,
                    peers.detector().stretch(Timeouts.CALL),
                    () -> peers.detector().isSuspected(node))
                .flatMap(Reply::counts));
  }
}
