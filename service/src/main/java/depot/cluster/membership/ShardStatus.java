package depot.cluster.membership;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.DiskLevel;
import depot.cluster.catalog.SplitRecord;
import depot.cluster.membership.ClusterStatus.Copy;
import depot.cluster.membership.ClusterStatus.Group;
import depot.cluster.membership.ClusterStatus.Node;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// What the [ClusterStatus] says of splits.
final class ShardStatus {
  static final String OPENING = "opening";

  private static final List<String> BEST_STATE_FIRST =
      List.of("healthy", "moving", "degraded", "unavailable");

  private ShardStatus() {}

  /// @param shards in the order of their groups, and so of their numbers within each partition
  static List<Group> byPartition(List<Group> shards) {
    return shards.stream()
        .collect(
            Collectors.groupingBy(
                it -> it.partition().orElseThrow(), TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(ShardStatus::sum)
        .toList();
  }

  private static Group sum(List<Group> shards) {
    Group root = shards.getFirst();
    if (root.shard().isEmpty()) {
      return root;
    }
    List<Group> open = shards.stream().filter(it -> !it.state().equals(OPENING)).toList();
    return new Group(
        root.partition(),
        Collections.max(
            open.stream().map(Group::state).toList(),
            Comparator.comparingInt(BEST_STATE_FIRST::indexOf)),
        root.leader(),
        total(open, Group::version),
        total(open, Group::drops),
        open.stream().flatMap(it -> it.missingCopies().stream()).reduce(Long::sum),
        root.replicas(),
        Optional.empty(),
        Optional.of(shards));
  }

  /// Empty unless every shard has the figure.
  private static Optional<Long> total(List<Group> shards, Function<Group, Optional<Long>> figure) {
    return shards.stream()
        .map(figure)
        .reduce(Optional.of(0L), (sum, one) -> sum.flatMap(a -> one.map(b -> a + b)));
  }

  /// A split that is merely under way is no problem.
  static Stream<String> problems(CatalogMap map, List<Node> nodes, List<Group> groups) {
    Stream<String> atLimit =
        map.splitsLeft() == 0 && !map.splits().isEmpty()
            ? Stream.of(
                "the cluster has reached its limit of %s shards, so none splits any more, and they grow past --split-at: expire old drops, or use larger disks"
                    .formatted(ClusterConfig.MAX_GROUPS))
            : Stream.empty();
    Stream<String> unplaced =
        map.splits().stream()
            .filter(split ->
                split.parent().children().stream().anyMatch(it -> map.replicasOf(it).isEmpty()))
            .limit(1)
            .filter(
                split -> machinesWithRoom(nodes, 2 * split.childBytes()) < map.config().replicas())
            .map(SplitRecord::parent)
            .map(parent ->
                "partition %s is splitting, and its children have no place yet: they need %s running machines with room for twice --split-at"
                    .formatted(parent, map.config().replicas()));
    Stream<String> unfounded =
        groups.stream()
            .filter(it ->
                it.state().equals(OPENING)
                    && it.replicas().stream().anyMatch(copy -> copy.phase().equals("unreachable")))
            .limit(1)
            .map(it ->
                "%s waits for %s to open, and its parent takes the batches"
                    .formatted(it.name(), it.replicas().stream().map(Copy::node).toList()));
    return Stream.of(atLimit, unplaced, unfounded).flatMap(Function.identity());
  }

  private static long machinesWithRoom(List<Node> nodes, long bytes) {
    return nodes.stream()
        .filter(it ->
            it.roles().contains("data")
                && it.standing().equals("active")
                && it.disk() != DiskLevel.FULL)
        .filter(it ->
            it.diskFreeBytes().orElse(-1L) - DiskLevel.reserveOf(it.diskTotalBytes().orElse(0L))
                >= bytes)
        .map(Node::machine)
        .distinct()
        .count();
  }
}
