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
  static List<Group> byPartition(List<Group> shards, List<Node> nodes) {
    List<String> draining =
        nodes.stream().filter(it -> it.standing().equals("draining")).map(Node::id).toList();
    return shards.stream()
        .collect(
            Collectors.groupingBy(
                it -> it.partition().orElseThrow(), TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(ofPartition -> sum(ofPartition, draining))
        .toList();
  }

  private static Group sum(List<Group> shards, List<String> draining) {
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
        Stream.concat(root.replicas().stream(), leavingOtherShards(shards, draining)).toList(),
        Optional.empty(),
        Optional.of(shards));
  }

  /// A draining node stays among a partition's replicas until it holds none of its shards, so that
  /// whoever waits for it to leave them may then turn it off.
  private static Stream<Copy> leavingOtherShards(List<Group> shards, List<String> draining) {
    return draining.stream()
        .filter(node -> copiesOn(node, shards.getFirst()).findAny().isEmpty())
        .flatMap(node -> shards.stream().flatMap(shard -> copiesOn(node, shard)).limit(1))
        .map(copy ->
            new Copy(
                copy.node(),
                copy.phase(),
                Optional.of("it holds other shards than shard 0"),
                copy.caughtUp(),
                Optional.empty(),
                Optional.empty(),
                Optional.of("leaving")));
  }

  private static Stream<Copy> copiesOn(String node, Group shard) {
    return shard.replicas().stream().filter(copy -> copy.node().equals(node));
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
