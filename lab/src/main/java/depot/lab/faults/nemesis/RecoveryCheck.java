package depot.lab.faults.nemesis;

import static depot.lab.faults.history.Promise.RECOVERS;

import depot.client.ClusterConnection;
import depot.cluster.membership.ClusterStatus;
import depot.cluster.membership.ClusterStatus.Copy;
import depot.cluster.membership.ClusterStatus.Group;
import depot.lab.faults.history.HttpExchangeRecord;
import depot.lab.faults.history.Violation;
import depot.lab.faults.rig.FaultyCluster;
import depot.lab.faults.traffic.ClientTraffic;
import depot.plan.ShardId;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import tools.jackson.databind.json.JsonMapper;

/// The rule for when faults end: within 60 s every partition takes a write, a complete plan is
/// published, and every replica of every group has caught up. The traffic goes on meanwhile.
public final class RecoveryCheck {
  public static final Duration LIMIT = Duration.ofSeconds(60);

  private static final Duration POLL = Duration.ofMillis(400);

  private final ClusterConnection operator;
  private final Optional<CopyCountCheck> copies;
  private final ClientTraffic traffic;
  private final long endNanos = System.nanoTime() + LIMIT.toNanos();

  /// The version that each shard was first seen to have after its write.
  private final Map<Integer, Long> dueVersions = new HashMap<>();

  private Optional<ClusterStatus> healthy = Optional.empty();

  private Optional<Violation> miscount = Optional.empty();
  private String lastProblem = "nothing";

  /// The time runs from now.
  public RecoveryCheck(ClusterConnection operator, ClientTraffic traffic) {
    this(operator, Optional.empty(), traffic);
  }

  /// Each status that says `healthy` is checked against the rig's disks.
  RecoveryCheck(FaultyCluster rig, ClientTraffic traffic) throws IOException {
    this(rig.operator(), Optional.of(new CopyCountCheck(rig)), traffic);
  }

  private RecoveryCheck(
      ClusterConnection operator, Optional<CopyCountCheck> copies, ClientTraffic traffic) {
    this.operator = operator;
    this.copies = copies;
    this.traffic = traffic;
  }

  public Optional<Violation> await() throws InterruptedException {
    Optional<Violation> noWrite = traffic.probe(LIMIT);
    Optional<String> lack = awaitNo(this::laggingReplicas);
    if (lack.isEmpty()) {
      lack = awaitNo(this::refusal);
    }
    return lack.map(what -> RECOVERS.broken("%d s after the faults: %s", LIMIT.toSeconds(), what))
        .or(() -> noWrite)
        .or(() -> miscount);
  }

  /// The last problem that was seen before recovery.
  String lastProblem() {
    return lastProblem;
  }

  /// The status that showed every replica caught up, if one did.
  Optional<ClusterStatus> healthy() {
    return healthy;
  }

  private Optional<String> awaitNo(Supplier<Optional<String>> trouble) throws InterruptedException {
    Optional<String> last = trouble.get();
    while (last.isPresent() && System.nanoTime() < endNanos) {
      lastProblem = last.get();
      Thread.sleep(POLL);
      last = trouble.get();
    }
    lastProblem = last.orElse(lastProblem);
    return last.or(
        () -> Optional.of("only just recovered").filter(_ -> System.nanoTime() > endNanos));
  }

  private Optional<String> laggingReplicas() {
    try {
      if (copies.isPresent()) {
        copies.get().notePlans();
      }
      ClusterStatus status = ClusterStatus.fetch(operator);
      if (copies.isPresent() && miscount.isEmpty()) {
        miscount = copies.get().check(status);
      }
      List<Group> groups =
          status
              .groups()
              // Under traffic, some split may always be under way.
              .filter(it -> !it.state().equals("opening") && !caughtUp(it, dueVersions))
              .toList();
      List<ClusterStatus.Node> nodes =
          status.nodes().stream().filter(node -> !node.state().equals("ready")).toList();
      if (!groups.isEmpty() || !nodes.isEmpty() || !status.state().equals("healthy")) {
        return Optional.of(
            status.state()
                + " "
                + JsonMapper.shared()
                    .writeValueAsString(List.of(status.problems(), groups, nodes)));
      }
      healthy = Optional.of(status);
      return Optional.empty();
    } catch (IOException noStatus) {
      return Optional.of(noStatus.toString());
    }
  }

  /// [Copy#caughtUp] says that a replica has applied every entry that any had when the status
  /// began. [Copy#lag] also counts the entries in flight, so under traffic it says nothing of a
  /// recovery.
  static boolean caughtUp(Group group, Map<Integer, Long> dueVersions) {
    if (!group.state().equals("healthy") || !group.replicas().stream().allMatch(Copy::caughtUp)) {
      return false;
    }
    if (group.partition().isEmpty()) {
      return true;
    }
    int shard = new ShardId(group.partition().get(), group.shard().orElse(0)).code();
    group.version().ifPresent(version -> dueVersions.putIfAbsent(shard, version));
    long due = dueVersions.getOrDefault(shard, Long.MAX_VALUE);
    return group.replicas().stream().allMatch(copy -> copy.version().orElse(-1L) >= due);
  }

  private Optional<String> refusal() {
    HttpExchangeRecord answer = traffic.plan(0);
    return answer.succeeded() ? Optional.empty() : Optional.of(answer + ": " + answer.response());
  }
}
