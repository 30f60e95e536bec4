package depot.cluster.membership;

import depot.cluster.catalog.Assignment;
import depot.cluster.catalog.Atlas;
import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.Change;
import depot.cluster.catalog.Codec;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Standing;
import depot.cluster.replication.Peer;
import depot.cluster.replication.ReplicaStatus;
import depot.cluster.wire.Wire;
import depot.cluster.wire.WireException;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Lets this node's waiting replicas start without a peer that an operator has declared lost.
///
/// The word must be newer than the replica's last run, so there are two sources: the operator's
/// command while it is under way, and a read through the catalog's log. The cached map only says
/// what is worth asking.
final class LostNodes {
  private static final Logger log = LoggerFactory.getLogger(LostNodes.class);
  private static final String READ_CLOCK = "node.clock";
  private static final String DECLARE = "node.lost";
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /// A reading of one process's monotonic clock.
  record ClockReading(String process, long nanos) {}

  /// @param asOf read from the receiver during the command, so that a delayed message does no harm
  record Declaration(String node, ClockReading asOf) {}

  private final Wire wire;
  private final MapCache cache;
  private final CatalogClient catalog;
  private final LocalReplicas replicas;
  private final String process = UUID.randomUUID().toString();

  LostNodes(Wire wire, MapCache cache, CatalogClient catalog, LocalReplicas replicas) {
    this.wire = wire;
    this.cache = cache;
    this.catalog = catalog;
    this.replicas = replicas;
    wire.handle(READ_CLOCK, _ -> Codec.encode(new ClockReading(process, System.nanoTime())));
    wire.handle(DECLARE, bytes -> Codec.encode(accept(Codec.decode(bytes, Declaration.class))));
  }

  private boolean accept(Declaration declaration) {
    boolean current = declaration.asOf().process().equals(process);
    if (current) {
      log.warn(
          "an operator has declared {} lost: replicas stop waiting for it", declaration.node());
      replicas.stopWaitingFor(declaration.node(), declaration.asOf().nanos());
    }
    return current;
  }

  /// Passes the operator's command to the node's peers directly, because the catalog itself may be
  /// among the groups that wait.
  void announce(String lost) {
    Atlas map = cache.map();
    List<Member> peers =
        map.assignmentsOf(lost).stream()
            .flatMap(group -> group.hosts().stream())
            .distinct()
            .filter(peer -> !peer.equals(lost))
            .map(peer -> map.enrolled(peer).member())
            .toList();
    Fanout.map(peers, peer -> tell(peer, lost));
  }

  private boolean tell(Member peer, String lost) {
    try {
      byte[] clock = wire.call(peer.endpoint(), READ_CLOCK, new byte[0], TIMEOUT);
      var declaration = new Declaration(lost, Codec.decode(clock, ClockReading.class));
      wire.call(peer.endpoint(), DECLARE, Codec.encode(declaration), TIMEOUT);
      return true;
    } catch (WireException silent) {
      return false;
    }
  }

  /// Asks the catalog about each peer of a waiting replica that the cached map shows as lost.
  void confirmWithCatalog() {
    Atlas map = cache.map();
    var peers = new TreeSet<String>();
    replicas
        .all()
        .forEach((group, replica) -> {
          ReplicaStatus status = replica.status();
          if (!status.phase().running()) {
            status.members().stream().map(Peer::id).forEach(peers::add);
            map.assignment(group).map(Assignment::hosts).ifPresent(peers::addAll);
          }
        });
    for (String peer : peers) {
      long askedAtNanos = System.nanoTime();
      if (map.enrolment(peer).filter(record -> record.standing() == Standing.LOST).isPresent()
          && catalog.change(new Change.ConfirmLost(peer), TIMEOUT)
              instanceof CatalogClient.Outcome.Accepted) {
        replicas.stopWaitingFor(peer, askedAtNanos);
      }
    }
  }
}
