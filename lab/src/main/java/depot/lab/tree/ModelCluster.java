package depot.lab.tree;

import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.PartitionAccess;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.Peers;
import depot.cluster.tree.AggregationTree;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.DropSource;
import depot.query.PartitionSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.IntStream;

/// The real tree in one process: a node for each partition and one more for the planner, joined by
/// [ModelLinks]. Leaves cache their answers, so what is timed is the tree's own work.
final class ModelCluster implements ClusterMap, PartitionAccess {
  private final Space space;
  private final List<PartitionSnapshot> snapshots;
  private final Map<Integer, Object> answers;
  private final int replicas;
  private final List<Member> members;

  /// @param answers each partition's answer to the one query that will be asked; filled on first
  ///   use
  ModelCluster(
      Space space, List<PartitionSnapshot> snapshots, Map<Integer, Object> answers, int replicas) {
    this.space = space;
    this.snapshots = snapshots;
    this.answers = answers;
    this.replicas = replicas;
    this.members =
        IntStream.rangeClosed(0, snapshots.size())
            .mapToObj(Integer::toString)
            .map(id -> new Member(id, id, 1, 2, id, List.of(NodeRole.DATA), List.of()))
            .toList();
  }

  /// Starts every node, and returns the planner's view.
  DropSource start(ModelLinks links, int fanIn) {
    record NodeTopology(Member self, ClusterMap map) implements Topology {
      @Override
      public void doubt() {}
    }
    var threads = Executors.newVirtualThreadPerTaskExecutor();
    return members.stream()
        .map(member -> {
          var topology = new NodeTopology(member, this);
          var peers =
              new Peers(
                  member.id(),
                  links.transportOf(member.id()),
                  id -> member(id).map(Member::endpoint),
                  () -> {},
                  System::nanoTime);
          return new AggregationTree(
              topology, peers, this, threads, Integer.MAX_VALUE, fanIn, System::nanoTime);
        })
        .toList()
        .getLast()
        .drops();
  }

  @Override
  public Optional<Coverage> pin(ShardId shard, Duration deadline) {
    return Optional.of(Coverage.of(snapshots.get(shard.partition()).entry()));
  }

  @Override
  @SuppressWarnings("unchecked")
  public <R> Optional<R> read(ShardId shard, long version, Function<PartitionSnapshot, R> reader) {
    return Optional.of(
        (R) answers.computeIfAbsent(shard.partition(), p -> reader.apply(snapshots.get(p))));
  }

  @Override
  public long epoch() {
    return 1;
  }

  @Override
  public int formatLevel() {
    return FormatLevels.supported().newest();
  }

  @Override
  public Space space() {
    return space;
  }

  @Override
  public int partitions() {
    return snapshots.size();
  }

  @Override
  public int copiesToSave() {
    return 1;
  }

  @Override
  public List<Member> members() {
    return members;
  }

  @Override
  public List<Member> membersWith(NodeRole role) {
    return members.stream().filter(member -> member.has(role)).toList();
  }

  @Override
  public Optional<Member> member(String id) {
    return Optional.of(members.get(Integer.parseInt(id)));
  }

  @Override
  public boolean isLeaving(String id) {
    return false;
  }

  @Override
  public List<Member> replicas(GroupId group) {
    int partition = group.number();
    return IntStream.range(partition, partition + replicas)
        .mapToObj(node -> members.get(node % partitions()))
        .toList();
  }
}
