package depot.cluster.membership;

import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.Charter;
import depot.cluster.catalog.Gossip;
import depot.cluster.catalog.MapCache;
import depot.cluster.wire.Wire;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/// A node's part in keeping the cluster's shape, from when it has found the cluster.
public final class Membership implements AutoCloseable {
  private static final Duration ROUND = Duration.ofSeconds(1);

  private static final int RECORDS_SAVED_A_SECOND = 100;

  /// What a node has by the time it has found its cluster.
  public record Parts(
      Wire wire,
      MapCache cache,
      LocalReplicas replicas,
      CatalogState state,
      CatalogClient catalog,
      Relocations relocations) {}

  private final Reports reports;
  private final Administration administration;
  private final List<Chore> chores;

  /// Starts the replicas, and the work in the background.
  ///
  /// @param repairDelay how long a node may be silent before it is replaced
  public Membership(Parts parts, Tenant tenant, Path directory, Duration repairDelay) {
    MapCache cache = parts.cache();
    CatalogClient catalog = parts.catalog();
    LocalReplicas replicas = parts.replicas();
    reports = new Reports(parts.wire(), cache, replicas, tenant, directory);
    var lostNodes = new LostNodes(parts.wire(), cache, catalog, replicas);
    administration = new Administration(catalog, reports, lostNodes);
    var hosting = new Hosting(parts, tenant, reports);
    var steward = new Steward(cache, catalog, replicas, reports, repairDelay, System::nanoTime);
    var attendance = new Attendance(cache, catalog, replicas, repairDelay, System::nanoTime);
    var leadership =
        new Leadership(cache, catalog, replicas, reports, repairDelay, System::nanoTime);

    List<Chore> prompt =
        List.of(
            new Chore("hosting", ROUND, hosting::hostAll),
            new Chore("standing-down", ROUND, hosting::standDown),
            new Chore("leading", ROUND.dividedBy(2), leadership::tend),
            new Chore("placing", ROUND, steward::place),
            new Chore("confirming-losses", ROUND, lostNodes::confirmWithCatalog));
    List<Chore> steady =
        List.of(
            new Chore("joining", ROUND, attendance::check),
            new Chore("relocating", ROUND, parts.relocations()::announce),
            new Chore("gossip", ROUND, new Gossip(cache, new Random())::round),
            new Chore("saving-the-map", betweenSaves(cache.map().charter()), cache::save));
    cache.onChange(() -> prompt.forEach(Chore::wake));
    chores = Stream.concat(prompt.stream(), steady.stream()).toList();
  }

  /// A save costs in proportion to the map, and a large map changes more often. Saved every second,
  /// that of 3,000 nodes took half their time. An old map on disk costs only some gossip.
  private static Duration betweenSaves(Charter charter) {
    return ROUND.multipliedBy(
        1 + (charter.nodesToForm() + charter.partitions()) / RECORDS_SAVED_A_SECOND);
  }

  public Reports reports() {
    return reports;
  }

  public Administration administration() {
    return administration;
  }

  @Override
  public void close() {
    chores.forEach(Chore::close);
  }
}
