package depot.cluster.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.cluster.catalog.Atlas;
import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogClient.Outcome;
import depot.cluster.catalog.Change;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Standing;
import depot.cluster.wire.Wire;
import depot.cluster.wire.WireException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// What an operator may decide about a node.
public final class Administration {
  private static final Logger log = LoggerFactory.getLogger(Administration.class);
  private static final String METHOD = "node.lost";
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration PEER_PATIENCE = Duration.ofSeconds(2);

  private final Wire wire;
  private final MapCache cache;
  private final CatalogClient catalog;
  private final Reports reports;

  Administration(
      Wire wire, MapCache cache, CatalogClient catalog, LocalReplicas replicas, Reports reports) {
    this.wire = wire;
    this.cache = cache;
    this.catalog = catalog;
    this.reports = reports;
    wire.handle(
        METHOD,
        name -> {
          String node = new String(name, UTF_8);
          log.warn("an operator has declared {} lost: no replica waits for it any longer", node);
          replicas.stopWaitingFor(node);
          return new byte[0];
        });
  }

  /// What declaring a node lost puts at risk.
  public static String riskOfLosing(String node) {
    return ("Replicas that restarted are waiting to hear from %1$s what they must hold, and will stop"
            + " waiting. A batch or plan that only %1$s and one other node held is lost without notice"
            + " if that other node's disk has since been emptied, damaged or restored from a copy. If"
            + " the other disks are intact, nothing is lost. If %1$s can be started again, do that"
            + " instead.")
        .formatted(node);
  }

  public Outcome rule(Member node, Standing standing) {
    if (standing == Standing.LOST) {
      if (reports.of(node).isPresent()) {
        return new Outcome.Refused(
            node.id() + " is answering, so it is not lost: drain it instead");
      }
      tellPeers(node.id());
    }
    return catalog.change(new Change.Rule(node.id(), standing), PATIENCE);
  }

  /// Directly, because the catalog itself may be among the groups that wait for the lost node. A
  /// peer that misses this learns it from the map.
  private void tellPeers(String lost) {
    Atlas map = cache.map();
    List<String> peers =
        map.assignmentsOf(lost).stream()
            .flatMap(group -> group.hosts().stream())
            .distinct()
            .toList();
    Fanout.map(peers, peer -> !peer.equals(lost) && tell(map.enrolled(peer).member(), lost));
  }

  private boolean tell(Member peer, String lost) {
    try {
      wire.call(peer.endpoint(), METHOD, lost.getBytes(UTF_8), PEER_PATIENCE);
      return true;
    } catch (WireException silent) {
      return false;
    }
  }
}
