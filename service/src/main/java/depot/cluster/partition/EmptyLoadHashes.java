package depot.cluster.partition;

import depot.cluster.partition.ShardWalk.StoppedException;
import depot.cluster.partition.WalkCommand.ApplyToLoads;
import depot.load.Load;
import depot.plan.ShardId;
import depot.store.LoadQuery;
import depot.store.LoadStep;
import java.util.List;

/// Has a purge forget the hashes of the loads that were closed with no row. Those rows may have
/// been saved under another id, and erased since. From format level 8, at which such a load takes
/// the hash of its next opening.
record EmptyLoadHashes(ShardWalk walk, ShardId root) {
  void forget() throws StoppedException, InterruptedException {
    List<Load> page = pageAfter("");
    forgetAmong(page);
    while (page.size() == LoadQuery.MAX_LOADS_PER_PAGE) {
      page = pageAfter(page.getLast().id());
      forgetAmong(page);
    }
  }

  private List<Load> pageAfter(String id) throws StoppedException, InterruptedException {
    return walk.at(new LoadCommand.ListLoads(root, new LoadQuery("", "", "", id))).loads();
  }

  private void forgetAmong(List<Load> loads) throws StoppedException, InterruptedException {
    List<Load> empty =
        loads.stream()
            .filter(it -> it.state() == Load.State.COMPLETE && !it.manifest().restore())
            .filter(it -> it.savedRows() == 0 && !it.hasAllRows())
            .map(Load::withoutHashes)
            .toList();
    if (empty.isEmpty()) {
      return;
    }
    var first = new ApplyToLoads(root, LoadStep.FORGET_HASHES, empty);
    PartitionReply ended = walk.at(first);
    if (walk.goesOn(first, ended)) {
      var _ =
          walk.below(
              root.partition(),
              shard -> new ApplyToLoads(shard, LoadStep.FORGET_HASHES, ended.loads()));
    }
  }
}
