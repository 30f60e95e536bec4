package depot.server;

import depot.cluster.catalog.Catalog;
import depot.cluster.catalog.Ledger;
import depot.cluster.catalog.Topology;
import depot.cluster.membership.Tenant;
import depot.cluster.replication.Replica;
import depot.cluster.replication.StateMachine;
import depot.cluster.wire.Wire;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/// What a node is for: partitions and plans. Made once the node has a map, though perhaps before
/// the partitions have been placed.
final class Services implements Tenant, AutoCloseable {
  /// What the catalog keeps beside the map.
  static final Map<String, Supplier<Ledger>> LEDGERS = Map.of();

  @SuppressWarnings("unused")
  Services(
      Topology topology, Wire wire, Catalog catalog, Path directory, PrometheusRegistry metrics)
      throws IOException {}

  @SuppressWarnings("unused")
  void addTo(Router router) {}

  @Override
  public void host(int partition, Function<StateMachine, Replica> replicate) {
    var _ = replicate.apply(new depot.cluster.catalog.CatalogState(Map.of(), _ -> {}));
  }

  @Override
  public void release(int partition) throws IOException {}

  @Override
  public Optional<Contents> contents(int partition) {
    return Optional.empty();
  }

  @Override
  public void close() {}
}
