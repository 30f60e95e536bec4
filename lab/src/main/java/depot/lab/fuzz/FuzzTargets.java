package depot.lab.fuzz;

import depot.cli.drops.BackupTargets;
import depot.cli.nodes.ConfigTargets;
import depot.cluster.archive.ArchiveTargets;
import depot.cluster.catalog.CatalogTargets;
import depot.cluster.jobs.PlanningTargets;
import depot.cluster.membership.MembershipTargets;
import depot.cluster.partition.PartitionTargets;
import depot.cluster.tree.TreeTargets;
import depot.files.FileTargets;
import depot.index.SegmentTargets;
import depot.raft.ReplicationTargets;
import depot.server.api.BatchTargets;
import depot.store.StoreTargets;
import java.util.List;
import java.util.stream.Stream;

/// Every parser that is fuzzed.
final class FuzzTargets {
  private FuzzTargets() {}

  static List<FuzzTarget> all() {
    return Stream.of(
            DocumentTargets.all(),
            BackupTargets.all(),
            ConfigTargets.all(),
            FileTargets.all(),
            BatchTargets.all(),
            SegmentTargets.all(),
            QueryTargets.all(),
            StoreTargets.all(),
            PartitionTargets.all(),
            ReplicationTargets.all(),
            TreeTargets.all(),
            CatalogTargets.all(),
            MembershipTargets.all(),
            PlanningTargets.all(),
            ArchiveTargets.all())
        .flatMap(List::stream)
        .toList();
  }

  static FuzzTarget named(String name) {
    return all().stream()
        .filter(target -> target.name().equals(name))
        .findAny()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "there is no target '%s'; there are %s"
                    .formatted(name, all().stream().map(FuzzTarget::name).toList())));
  }
}
