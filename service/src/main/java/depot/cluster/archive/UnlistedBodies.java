package depot.cluster.archive;

import depot.cluster.catalog.LeaderTime;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.runtime.Timing;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;

/// Deletes this node's bodies of plans that the chain does not list and never will: those that were
/// deleted, have expired or were refused.
public final class UnlistedBodies {
  private static final RpcMethod<String, RpcMethod.Empty> DELETE =
      RpcMethod.of("archive.delete-body", String.class, RpcMethod.Empty.class);

  private final Peers peers;
  private final PlanChainClient chain;
  private final PlanBodyStore store;

  /// For each unlisted body, a time of the chain at which it was here already. Its cut began before
  /// that, so the chain refuses it from [PlanChain#MAX_CUT_AGE] later, and under any later leader.
  private final Map<String, LeaderTime> storedBy = new ConcurrentHashMap<>();

  /// The bodies of deleted plans that this node's last list of its plans may still have.
  private final Set<String> deleted = ConcurrentHashMap.newKeySet();

  UnlistedBodies(Peers peers, PlanChainClient chain, PlanBodyStore store) {

    this.peers = peers;
    this.chain = chain;
    this.store = store;
    peers.serve(
        DELETE,
        (key, _) -> {
          deleted.add(PlanBody.requireKey(key));
          store.delete(key);
          return new RpcMethod.Empty();
        });
  }

  /// The keys of all the bodies on this node, listed or not.
  public Set<String> stored() throws IOException {
    return store.files();
  }

  boolean isDeleted(String key) {
    return deleted.contains(key);
  }

  /// Call it with the bodies in each new list of this node's plans.
  void forgetDeletedBut(Set<String> listed) {
    deleted.retainAll(listed);
  }

  /// Has the holders of a deleted plan delete its body now. One that misses this does so when it
  /// next [sweeps][#sweep].
  void deleteEverywhere(PlanListing plan) {
    BoundedFanOut.map(
        peers.detector().unsuspected(plan.holders()),
        node -> peers.tryCall(node, DELETE, plan.header().body(), Timeouts.SUSPECT_AFTER));
  }

  /// Deletes those of some bodies on this node that can never be listed. Returns the unlisted ones
  /// that may yet be published; ask about them again.
  public Set<String> sweep(Set<String> keys) throws IOException {
    var undecided = new HashSet<String>();
    for (List<String> page :
        keys.stream().gather(Gatherers.windowFixed(PlanChainClient.PAGE_PLANS)).toList()) {
      // Read first: another thread may add a time that is later than this reply's.
      Map<String, LeaderTime> earlier = Map.copyOf(storedBy);
      PlanChainReply reply =
          chain.submit(new PlanChainCommand.WithBodies(page), Timing.Membership.BACKGROUND_COMMIT);
      var unlisted = new HashSet<>(page);
      reply.listings().forEach(listing -> unlisted.remove(listing.header().body()));
      for (String key : unlisted) {
        if (isTooOld(earlier.getOrDefault(key, reply.time()), reply.time())) {
          store.delete(key);
        } else {
          storedBy.putIfAbsent(key, reply.time());
          undecided.add(key);
        }
      }
    }
    if (!storedBy.isEmpty()) {
      storedBy.keySet().retainAll(store.files());
    }
    return undecided;
  }

  static boolean isTooOld(LeaderTime stored, LeaderTime now) {
    return now.since(stored).map(age -> age.compareTo(PlanChain.MAX_CUT_AGE) > 0).orElse(true);
  }
}
