package depot.cluster.purge;

import depot.cluster.archive.PlanArchive;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import depot.cluster.jobs.RecentRequests;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.rpc.MessageCodec;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.geometry.Points;
import depot.plan.Plan;
import depot.search.Deadline;
import depot.store.PlaceFilter;
import depot.store.RemovedPlaces;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/// Asks every planner for its recent requests, and tells it which sites it must not inherit.
/// Without that, each new plan of a busy series could take a removed place over from the last.
final class PlannerWatch implements PlanPurge.Planners {
  private static final RpcMethod<PlaceFilter, RecentRequests> WATCH =
      new RpcMethod<>(
          "purge.watch-planner",
          new MessageCodec<>(
              sites -> new RemovedPlaces(sites, Map.of()).encode(),
              bytes -> RemovedPlaces.read(ByteBuffer.wrap(bytes)).retracted()),
          MessageCodec.json(RecentRequests.class));

  /// Longer than a purge takes to examine the newest plans, between two calls.
  private static final Duration AVOIDANCE_TIME = Duration.ofMinutes(1);

  private final Topology topology;
  private final Peers peers;
  private PlaceFilter avoided = PlaceFilter.EMPTY;
  private Deadline avoidance = Timeouts.after(Duration.ZERO);

  /// @param own this node's requests
  PlannerWatch(Topology topology, Peers peers, PlanArchive archive, Supplier<RecentRequests> own) {
    this.topology = topology;
    this.peers = peers;
    archive.neverStartFrom(plan -> hasSiteIn(plan, avoided()));
    peers.serve(
        WATCH,
        (sites, _) -> {
          avoid(sites);
          return own.get();
        });
  }

  /// Two purges may run at once.
  private synchronized void avoid(PlaceFilter sites) {
    avoided = avoided().union(sites);
    avoidance = Timeouts.after(AVOIDANCE_TIME);
  }

  private synchronized PlaceFilter avoided() {
    if (avoidance.passed()) {
      avoided = PlaceFilter.EMPTY;
    }
    return avoided;
  }

  static boolean hasSiteIn(Plan plan, PlaceFilter places) {
    return !places.isEmpty()
        && plan.forEachK().stream()
            .anyMatch(one -> {
              Points sites = one.newSites();
              return IntStream.range(0, sites.size()).anyMatch(i -> places.mayContain(sites, i));
            });
  }

  @Override
  public RecentRequests requests(PlaceFilter removedSites) throws IOException {
    List<String> planners =
        topology.map().members().stream()
            .filter(member -> member.has(NodeRole.PLANNER))
            .map(Member::id)
            .toList();
    List<Optional<RecentRequests>> replies =
        BoundedFanOut.map(
            planners, planner -> peers.tryCall(planner, WATCH, removedSites, Timeouts.SLOW_CALL));
    var found = new ArrayList<RecentRequests>();
    for (int index = 0; index < planners.size(); index++) {
      String planner = planners.get(index);
      found.add(
          replies
              .get(index)
              .orElseThrow(() -> new IOException("planner %s does not answer".formatted(planner))));
    }
    return RecentRequests.of(found);
  }
}
