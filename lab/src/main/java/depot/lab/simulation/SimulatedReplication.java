package depot.lab.simulation;

import depot.lab.faults.history.Promise;
import depot.lab.faults.history.Violation;
import depot.raft.AdaptiveTimeout;
import depot.raft.FenceCommand;
import depot.raft.FenceRegistry;
import depot.raft.RaftMember;
import depot.raft.Replica;
import depot.raft.Replication;
import depot.raft.StateMachine;
import depot.runtime.Timing;
import depot.store.DurableFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/// One process's [SimulatedReplica]s.
final class SimulatedReplication implements Replication {
  final SimulatedProcess process;
  final RaftMember self;
  final Consumer<Violation> report;
  private final Map<String, SimulatedGroup> groups;
  private final Map<String, SimulatedReplica> hosted = new TreeMap<>();
  private final Map<String, Long> lostAsOfNanos = new HashMap<>();
  private int unansweredStarts;

  /// @param groups the cluster's, by name
  SimulatedReplication(
      SimulatedProcess process,
      RaftMember self,
      Map<String, SimulatedGroup> groups,
      Consumer<Violation> report) {
    this.process = process;
    this.self = self;
    this.groups = groups;
    this.report = report;
  }

  Map<String, SimulatedReplica> hosted() {
    return hosted;
  }

  /// @param sinceNanos on this process's clock
  boolean wasDeclaredLost(String peer, long sinceNanos) {
    return lostAsOfNanos.getOrDefault(peer, Long.MIN_VALUE) >= sinceNanos;
  }

  @Override
  public Replica host(
      String group,
      List<RaftMember> members,
      StateMachine machine,
      Optional<FenceRegistry> fences) {
    if (hosted.containsKey(group)) {
      throw new IllegalStateException(group + " is already hosted");
    }
    var replica =
        new SimulatedReplica(
            this,
            groups.computeIfAbsent(group, SimulatedGroup::new),
            members,
            machine,
            fences.isPresent());
    hosted.put(group, replica);
    fences.filter(_ -> process.machine().processor != null).ifPresent(this::askAsAStartDoes);
    return replica;
  }

  /// The simulated groups have no witness, so this only makes its calls.
  private void askAsAStartDoes(FenceRegistry registry) {
    unansweredStarts++;
    process.start(() -> {
      while (registry.submit(new FenceCommand.Read()).isEmpty()) {
        process.pause(Timing.Replicas.MAX_RETRY_DELAY.toNanos());
      }
      unansweredStarts--;
    });
  }

  int unansweredStarts() {
    return unansweredStarts;
  }

  @Override
  public Duration fenceAfter() {
    return new AdaptiveTimeout(process::clockNanos).fenceAfter();
  }

  @Override
  public List<String> stored() {
    return List.copyOf(process.machine().disk().logs().keySet());
  }

  /// The simulated catalog loses no entry.
  @Override
  public void setAside(String group) {
    report.accept(Promise.REAL_COPIES.broken("%s set its replica of %s aside", self.id(), group));
  }

  @Override
  public void discard(String group, List<RaftMember> successors) throws IOException {
    Optional.ofNullable(hosted.remove(group)).ifPresent(SimulatedReplica::close);
    SimulatedDisk.LogCopy deleted = process.machine().disk().logs().remove(group);
    if (deleted != null && deleted.group.reliesOn(self.id(), deleted.held)) {
      report.accept(
          Promise.REAL_COPIES.broken(
              "%s deleted entries that it holds as a member of %s", self.id(), group));
    }
    DurableFiles.deleteTree(process.machine().disk().checkpointsOf(group));
  }

  @Override
  public void locate(RaftMember peer) {}

  @Override
  public void preferSources(Predicate<String> near) {}

  @Override
  public void declareLost(
      String peerId,
      long asOfNanos,
      Function<String, List<RaftMember>> witnesses,
      Function<String, List<RaftMember>> unlisted) {
    lostAsOfNanos.merge(peerId, asOfNanos, Math::max);
  }

  @Override
  public void withdrawLoss(String peerId) {
    lostAsOfNanos.remove(peerId);
  }

  @Override
  public void close() {
    List.copyOf(hosted.values()).forEach(SimulatedReplica::close);
  }
}
