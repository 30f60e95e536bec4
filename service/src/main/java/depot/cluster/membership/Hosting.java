package depot.cluster.membership;

import depot.cluster.catalog.Assignment;
import depot.cluster.catalog.Atlas;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.Enrolment;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.Standing;
import depot.cluster.replication.Peer;
import depot.cluster.replication.ReplicaStatus.Phase;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs the replicas that the map gives this node, and stands down those that it has taken away.
final class Hosting {
  private static final Logger log = LoggerFactory.getLogger(Hosting.class);

  private final MapCache cache;
  private final LocalReplicas replicas;
  private final CatalogState catalog;
  private final Tenant tenant;
  private final Reports reports;
  private final String self;
  private final Map<String, Enrolment> knownPeers = new HashMap<>();
  private long hostedEpoch;

  Hosting(
      MapCache cache,
      LocalReplicas replicas,
      CatalogState catalog,
      Tenant tenant,
      Reports reports) {
    this.cache = cache;
    this.replicas = replicas;
    this.catalog = catalog;
    this.tenant = tenant;
    this.reports = reports;
    this.self = cache.self().id();
  }

  /// A group on this disk runs even if the map has it elsewhere: its log may still count on it.
  synchronized void hostAll() throws IOException {
    Atlas map = cache.map();
    if (map.epoch() == hostedEpoch) {
      return;
    }
    List<Integer> stored = replicas.stored();
    for (Assignment group : map.assignments()) {
      if (group.hosts().contains(self) || stored.contains(group.group())) {
        group.hosts().forEach(node -> learnOf(map.enrolled(node)));
        if (replicas.get(group.group()).isEmpty()) {
          host(group.group(), LocalReplicas.peers(map, whomToAsk(group)));
        }
      }
    }
    // A node that has left the map's record of a group may still be in the group's own.
    List.copyOf(knownPeers.keySet()).forEach(node -> learnOf(map.enrolled(node)));
    hostedEpoch = map.epoch();
  }

  private void learnOf(Enrolment peer) {
    if (!peer.equals(knownPeers.put(peer.member().id(), peer))
        && !peer.member().id().equals(self)) {
      replicas.locate(peer.member());
      if (peer.standing() == Standing.LOST) {
        replicas.stopWaitingFor(peer.member().id());
      }
    }
  }

  private void host(int group, List<Peer> members) {
    if (group == Assignment.CATALOG) {
      replicas.host(group, members, catalog);
    } else {
      tenant.host(group, machine -> replicas.host(group, members, machine));
    }
  }

  /// A group is founded by members that all name each other and themselves. Leaving itself out, a
  /// node ensures that a group whose every disk was emptied stays missing, and does not begin again
  /// at version 0 as if nothing had been saved.
  private List<String> whomToAsk(Assignment group) {
    List<String> others = group.replicas().stream().filter(node -> !node.equals(self)).toList();
    return group.founded() && !others.isEmpty() ? others : group.replicas();
  }

  /// Data is deleted only when both the map and the group's leader have no more use for it.
  void standDown() throws IOException {
    Atlas map = cache.map();
    List<Assignment> lost =
        replicas.all().keySet().stream()
            .flatMap(group -> map.assignment(group).stream())
            .filter(group -> !group.hosts().contains(self))
            .toList();
    List<Boolean> released = Fanout.map(lost, group -> releasedByLeader(map, group));
    for (int i = 0; i < lost.size(); i++) {
      if (released.get(i)) {
        discard(map, lost.get(i));
      }
    }
  }

  private boolean releasedByLeader(Atlas map, Assignment group) {
    return group.hosts().stream()
        .map(node -> reports.of(map.enrolled(node).member(), group.group()))
        .flatMap(Optional::stream)
        .anyMatch(status ->
            status.phase() == Phase.LEADING
                && status.members().stream().noneMatch(peer -> peer.id().equals(self)));
  }

  private synchronized void discard(Atlas map, Assignment group) throws IOException {
    log.info(
        "{} now lives on {}: standing down", LocalReplicas.name(group.group()), group.replicas());
    // A newer map may have given the group back meanwhile.
    hostedEpoch = 0;
    try {
      replicas.discard(group.group(), LocalReplicas.peers(map, group.replicas()));
    } finally {
      if (group.group() != Assignment.CATALOG) {
        tenant.release(group.group());
      }
    }
  }
}
