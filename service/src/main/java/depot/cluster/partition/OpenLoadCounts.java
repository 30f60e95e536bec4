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
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Turns the shares that a cut's pins list into the loads of which it holds only a part, from any
/// node. A pin may lack a share, if it came before a fence or after the end of a listing. So a load
/// that does not [add up][LoadShares] is counted in the other shards too, at the pinned versions.
public record OpenLoadCounts(Topology topology, Peers peers) {
  private static final RpcMethod<Request, Reply> COUNT =
      RpcMethod.of("partition.count-loads", Request.class, Reply.class);

  record Request(ShardId shard, long version, List<String> loads) {}

  /// @param counts empty if the replica has not reached the version
  record Reply(Optional<List<LoadCount>> counts) {}

  /// @param holder a partition, or a shard's code
  private record Name(int holder, String id) {}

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

  /// Empty if some shard does not answer. It makes no call unless a partition that has split has a
  /// load in progress, or has retracted one within the last minute.
  public Optional<List<OpenLoad>> openIn(Coverage cut) {
    Map<Boolean, List<OpenLoad>> bySplit =
        cut.openLoads().stream()
            .collect(Collectors.partitioningBy(it -> hasSplit(it.holder().partition(), cut)));
    List<OpenLoad> shares = bySplit.getOrDefault(true, List.of());
    List<OpenLoad> doubtful = LoadShares.sum(shares.stream().map(OpenLoadCounts::whole).toList());
    List<Optional<List<LoadCount>>> replies =
        BoundedFanOut.map(requestsFor(doubtful, shares, cut), this::ask);
    if (replies.stream().anyMatch(Optional::isEmpty)) {
      return Optional.empty();
    }
    Map<Name, List<LoadCount>> counts =
        Stream.concat(
                shares.stream().map(OpenLoadCounts::countOf),
                replies.stream().flatMap(reply -> reply.orElseThrow().stream()))
            .collect(Collectors.groupingBy(it -> new Name(it.partition(), it.id())));
    var open = new ArrayList<>(bySplit.getOrDefault(false, List.of()));
    for (OpenLoad load : doubtful) {
      partOf(counts.getOrDefault(new Name(load.partition(), load.id()), List.of()))
          .ifPresent(open::add);
    }
    open.sort(Comparator.comparingInt(OpenLoad::partition).thenComparing(OpenLoad::id));
    return Optional.of(open);
  }

  /// Of each shard, for those loads that its pin does not list.
  private static List<Request> requestsFor(
      List<OpenLoad> doubtful, List<OpenLoad> shares, Coverage cut) {
    Set<Name> listed =
        shares.stream().map(it -> new Name(it.partition(), it.id())).collect(Collectors.toSet());
    Map<Integer, List<OpenLoad>> byPartition =
        doubtful.stream().collect(Collectors.groupingBy(OpenLoad::partition));
    var requests = new ArrayList<Request>();
    for (Coverage.Entry entry : cut.entries()) {
      List<String> ids =
          byPartition.getOrDefault(entry.partition(), List.of()).stream()
              .map(OpenLoad::id)
              .filter(id -> !listed.contains(new Name(entry.shard().code(), id)))
              .toList();
      if (!ids.isEmpty()) {
        requests.add(new Request(entry.shard(), entry.version(), ids));
      }
    }
    return requests;
  }

  private static OpenLoad whole(OpenLoad share) {
    return share.heldBy(ShardId.root(share.holder().partition()));
  }

  private static LoadCount countOf(OpenLoad share) {
    return new LoadCount(
        share.holder().partition(), share.id(), share.rows(), share.savedRows(), share.rows());
  }

  private boolean hasSplit(int partition, Coverage cut) {
    return cut.entriesOf(partition).size() > 1 || topology.map().shards(partition).size() > 1;
  }

  private static Optional<OpenLoad> partOf(List<LoadCount> shares) {
    LoadCount any = shares.getFirst();
    long rows = shares.stream().mapToLong(LoadCount::rows).max().orElseThrow();
    long saved = shares.stream().mapToLong(LoadCount::savedRows).sum();
    return saved == 0 || shares.stream().anyMatch(share -> saved == share.wholeAt())
        ? Optional.empty()
        : Optional.of(new OpenLoad(any.partition(), any.id(), rows, saved));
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
