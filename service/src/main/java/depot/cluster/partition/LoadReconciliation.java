package depot.cluster.partition;

import depot.cluster.partition.LoadCommand.ListLoads;
import depot.cluster.partition.ShardWalk.StoppedException;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.load.LoadShare;
import depot.store.LoadQuery;
import depot.store.RestoreId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/// Compares what a sealed shard 0 has of some loads with the other shards' shares, before a client
/// is answered. They differ only after a loss: a child may lack rows or have them back, and shard 0
/// may lack a load, whose opening made no version that a record could miss. Such loads are [counted
/// again][LoadWalks#recount].
record LoadReconciliation(LoadWalks loads) {
  private static final String ALL = "";

  /// A new load is compared with the others for its days, and for being the first.
  void beforeOpening(LoadManifest manifest) throws StoppedException, InterruptedException {
    var probe = new ListLoads(loads.root(), PartitionLeaders.NO_LOAD);
    if (!manifest.restore() && loads.walk().at(probe).state().isSealed()) {
      var _ =
          reconcile(manifest.period().isPresent() || manifest.onlyIfFirst() ? ALL : manifest.id());
    }
  }

  /// Open loads are counted in any case, and a list's first page does this for all its pages.
  PartitionReply list(LoadQuery query) throws StoppedException, InterruptedException {
    PartitionReply page = loads.list(query);
    boolean compares =
        query.id().isEmpty()
            ? query.afterId().isEmpty()
                && query.sha256().isEmpty()
                && !query.state().equals(Load.State.OPEN.toString())
            : !RestoreId.matches(query.id());
    return page.state().isSealed() && compares && reconcile(query.id()) ? loads.list(query) : page;
  }

  /// Returns whether any load was counted again.
  ///
  /// @param id or [#ALL]
  private boolean reconcile(String id) throws StoppedException, InterruptedException {
    Map<String, Load> before = inRoot(id);
    if (isRestoring(before)) {
      return false;
    }
    Map<String, List<Load>> shares = loads.shares(id);
    Set<String> differing = new TreeSet<>(before.keySet());
    differing.addAll(shares.keySet());
    differing.removeIf(it ->
        RestoreId.matches(it)
            || agrees(Optional.ofNullable(before.get(it)), shares.getOrDefault(it, List.of())));
    if (differing.isEmpty()) {
      return false;
    }
    // The shards were read at different moments, which proves nothing of a load that has changed.
    Map<String, Load> after = inRoot(ALL);
    differing.removeIf(it -> !stateIn(before, it).equals(stateIn(after, it)));
    if (differing.isEmpty() || isRestoring(after)) {
      return false;
    }
    loads.recount(differing::contains);
    return true;
  }

  /// A share follows shard 0, and no row comes or goes once that has a load as finished.
  private static boolean agrees(Optional<Load> inRoot, List<Load> shares) {
    if (inRoot.isEmpty()) {
      return false;
    }
    Load load = inRoot.get();
    long rows = shares.stream().map(Load::share).reduce(load.share(), LoadShare::plus).rows();
    return (load.isRetracted() || shares.stream().noneMatch(Load::isRetracted))
        && (load.isUnfinished() || Math.min(rows, load.manifest().rows()) == load.savedRows());
  }

  private static Optional<Map.Entry<Long, Load.State>> stateIn(Map<String, Load> all, String id) {
    return Optional.ofNullable(all.get(id)).map(load -> Map.entry(load.revision(), load.state()));
  }

  /// A restore counts all loads itself, once every shard has its shares.
  private static boolean isRestoring(Map<String, Load> all) {
    return all.values().stream().anyMatch(load -> load.isOpen() && load.manifest().restore());
  }

  private Map<String, Load> inRoot(String id) throws StoppedException, InterruptedException {
    var byId = new TreeMap<String, Load>();
    loads.inRoot(id).forEach(load -> byId.put(load.id(), load));
    return byId;
  }
}
