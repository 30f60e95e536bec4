package depot.cluster.tree;

import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import depot.cluster.rpc.FailureDetector;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.search.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Tells a partition that is down from one that only this planner cannot reach, by an indirect
/// probe: a few other nodes, the *witnesses*, try to pin it.
///
/// The planner is cut off from a partition if a witness pins it both before and after a pin of its
/// own that fails. So neither a partition that comes back nor one that goes down meanwhile is
/// blamed on the planner. No call is made until a partition is in doubt. These pins are
/// [padded][TreeOperation.Pin], so they also show a path that loses only large messages, and wait
/// for no disk.
///
/// A planner that can call nobody has no witness. If its replicas still hear their peers, or other
/// nodes still call it, the fault is its own, and it counts as cut off from every partition that it
/// cannot pin.
final class CutOffDetector {
  /// Returns those of the partitions that the witness could pin.
  static final RpcMethod<int[], int[]> WITNESS_PIN =
      RpcMethod.of("tree.witness-pin", int[].class, int[].class);

  private static final Logger log = LoggerFactory.getLogger(CutOffDetector.class);

  /// Other planners come first, but may share this one's fault.
  private static final int MAX_PLANNER_WITNESSES = 2;

  private static final int MAX_WITNESSES = 3;
  private static final int MAX_PROBED_IF_LARGE = 8;

  /// Long enough to find a replica silent, and ask the next.
  private static final Duration WITNESS_PIN_TIMEOUT = Duration.ofSeconds(1);

  /// Longer than a witness's, so that a partition that is merely slow is not taken for unreached.
  private static final Duration OWN_PIN_TIMEOUT = Duration.ofMillis(1_500);

  /// The same where live nodes have been slow. A round must end within the five seconds after which
  /// a partial plan omits a partition.
  private static final Duration MAX_OWN_PIN_TIMEOUT = Duration.ofMillis(2_500);

  /// A planner counts as isolated for this long after it has lacked a partition, so that every
  /// client that polls it sees that.
  private static final Duration ISOLATION_MEMORY = Duration.ofSeconds(10);

  /// Longer than a round that waits for other partitions, which are down.
  private static final Duration ANSWER_MEMORY = Duration.ofSeconds(5);

  /// Longer than the time between two calls of one gossip partner.
  private static final Duration CALLER_MEMORY = Duration.ofSeconds(15);

  /// A node that has just come back may call before it answers a ping.
  private static final double CALLER_GRACE_SECONDS = 1;

  private final Topology topology;
  private final Peers peers;
  private final FailureDetector failures;
  private final PartitionOutages outages;
  private final BiFunction<SortedSet<Integer>, Deadline, Set<Integer>> pin;
  private final BooleanSupplier hearsPeers;
  private final Set<Integer> stalled = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Deadline> answered = new ConcurrentHashMap<>();
  private Set<Integer> downInLastRound = Set.of();
  private Deadline lackedLately = Timeouts.after(Duration.ZERO);
  private volatile Reach reach = Reach.FULL;

  /// The [Topology#exchangesAnswered] as last seen; -1 unless all other nodes were suspected then.
  private long exchangesSeen = -1;

  /// Begins with the first call that came while all were suspected, and ends well after the last.
  private Deadline calledInVain = Timeouts.after(Duration.ZERO);

  /// @param pin returns the partitions that answered, and puts none in doubt
  CutOffDetector(
      Topology topology,
      Peers peers,
      PartitionOutages outages,
      BiFunction<SortedSet<Integer>, Deadline, Set<Integer>> pin,
      BooleanSupplier hearsPeers) {
    this.topology = topology;
    this.peers = peers;
    this.failures = peers.detector();
    this.outages = outages;
    this.pin = pin;
    this.hearsPeers = hearsPeers;
    peers.serve(
        WITNESS_PIN,
        (partitions, _) ->
            isRecovering()
                ? new int[0]
                : toArray(pin.apply(toSet(partitions), Timeouts.after(WITNESS_PIN_TIMEOUT))));
  }

  /// As after a power cut. Probes from here would fail, and take time from the recovery.
  boolean isRecovering() {
    return peers.leaderSearches().isOverwhelmed()
        || (peers.leaderSearches().noneAnswers() && !hearsPeers.getAsBoolean());
  }

  Reach reach() {
    return reach;
  }

  /// The partitions that were lately in doubt, and answered their last probe.
  Set<Integer> onlySlow() {
    answered.values().removeIf(Deadline::passed);
    return Set.copyOf(answered.keySet());
  }

  /// Notes that a pin or query makes no progress on a partition.
  void noteStall(int partition) {
    stalled.add(partition);
  }

  /// Runs one round. One thread calls this repeatedly.
  ///
  /// @param absent the partitions that plans have lately missed
  void check(Set<Integer> absent) throws InterruptedException {
    var doubted = new TreeSet<>(stalled);
    stalled.removeAll(doubted);
    doubted.addAll(absent);
    doubted.addAll(reach.unreached());
    doubted.addAll(reach.isCutOff() ? reach.down() : List.of());
    if (reach.isCutOff() && !isLarge()) {
      // No plan is running that would notice an outage.
      IntStream.range(0, topology.map().partitions()).forEach(doubted::add);
    }
    boolean sampled = thinOut(doubted);
    if (doubted.isEmpty() && lackedLately.passed()) {
      forgetCallers();
    }
    Reach found = doubted.isEmpty() && lackedLately.passed() ? Reach.FULL : examine(doubted);
    if (found.isCutOff() && !reach.isCutOff()) {
      log.warn("Questions go to other planners: {}", found.complaint(topology.self().id()));
    } else if (reach.isCutOff() && !found.isCutOff()) {
      log.info("No other node reaches more partitions than this planner any longer");
    }
    reach = found;
    if (isRecovering() || sampled) {
      Thread.sleep(Timeouts.CALL);
    }
  }

  /// In a large cluster, leaves a few of many partitions to be probed, and returns whether it has
  /// removed any. So many are in doubt only if the nodes are busy, and probes of all would keep
  /// them so. Those that this planner could not reach stay first.
  boolean thinOut(Set<Integer> partitions) {
    if (partitions.size() <= MAX_PROBED_IF_LARGE || !isLarge()) {
      return false;
    }
    var order = new ArrayList<>(partitions);
    Collections.shuffle(order);
    order.sort(Comparator.comparing(partition -> !reach.unreached().contains(partition)));
    return partitions.retainAll(Set.copyOf(order.subList(0, MAX_PROBED_IF_LARGE)));
  }

  private boolean isLarge() {
    return topology.map().membersWith(NodeRole.DATA).size() > RelayTree.MAX_NODES_WITHOUT;
  }

  private Reach examine(SortedSet<Integer> doubted) throws InterruptedException {
    otherPlanners().forEach(failures::probeIfQuiet);
    SortedSet<Integer> up = pinnedByWitnesses(doubted);
    // Otherwise the next partial plan would omit them without a wait.
    outages.end(up);
    var lacking = new TreeSet<>(doubted);
    boolean mute = !doubted.isEmpty() && isMute();
    if (!up.isEmpty() || mute || topology.map().members().size() == 1) {
      Duration timeout =
          Timeouts.within(Timeouts.after(MAX_OWN_PIN_TIMEOUT), failures.stretch(OWN_PIN_TIMEOUT));
      lacking.removeAll(pin.apply(doubted, Timeouts.after(timeout)));
      // A planner that lacks processor time misses a deadline now and then, with a sound network.
      var unlucky = new TreeSet<>(lacking);
      unlucky.removeIf(partition -> !up.contains(partition) || !mayBeOnlyLate(partition));
      if (!unlucky.isEmpty()) {
        lacking.removeAll(pin.apply(unlucky, Timeouts.after(timeout)));
      }
    }
    for (int partition : doubted) {
      answered.compute(
          partition, (_, _) -> lacking.contains(partition) ? null : Timeouts.after(ANSWER_MEMORY));
    }
    if (mute && isMute()) {
      lackedLately = lacking.isEmpty() ? lackedLately : Timeouts.after(ISOLATION_MEMORY);
      return new Reach(List.copyOf(lacking), List.of(), !lackedLately.passed());
    }
    var down = new TreeSet<>(lacking);
    down.removeAll(up);
    up.retainAll(lacking);
    List<Integer> unreached = List.copyOf(pinnedByWitnesses(up));
    // One round alone may have met a change of leader.
    List<Integer> stillDown = down.stream().filter(downInLastRound::contains).toList();
    downInLastRound = unreached.isEmpty() ? Set.of() : down;
    if (!lacking.isEmpty()) {
      lackedLately = Timeouts.after(ISOLATION_MEMORY);
    }
    List<String> others = otherPlanners().toList();
    return new Reach(
        unreached,
        stillDown,
        !lackedLately.passed() && !others.isEmpty() && failures.unsuspected(others).isEmpty());
  }

  /// Whether live nodes have lately been very slow, or most replicas of each of its shards answer
  /// pings.
  private boolean mayBeOnlyLate(int partition) {
    return failures.stretch(OWN_PIN_TIMEOUT).compareTo(MAX_OWN_PIN_TIMEOUT) > 0
        || hasMajorities(partition);
  }

  /// Pings tell this far more cheaply than pins.
  boolean hasMajorities(int partition) {
    ClusterMap map = topology.map();
    return map.shards(partition).stream()
        .map(shard -> map.replicasOf(shard).stream().map(Member::id).toList())
        .allMatch(nodes -> 2 * failures.unsuspected(nodes).size() > nodes.size());
  }

  private boolean isMute() {
    if (!others(topology.map().members()).allMatch(node -> failures.isSuspected(node.id()))) {
      forgetCallers();
      return false;
    }
    return isStillCalled() || hearsPeers.getAsBoolean();
  }

  private boolean isStillCalled() {
    long exchanges = topology.exchangesAnswered();
    if (exchangesSeen >= 0 && exchanges > exchangesSeen) {
      double elapsed = calledInVain.passed() ? 0 : calledInVain.secondsElapsed();
      calledInVain = Timeouts.after(CALLER_MEMORY).begunAgo(elapsed).extendedBy(elapsed);
    }
    exchangesSeen = exchanges;
    return !calledInVain.passed() && calledInVain.secondsElapsed() > CALLER_GRACE_SECONDS;
  }

  private void forgetCallers() {
    exchangesSeen = -1;
    calledInVain = Timeouts.after(Duration.ZERO);
  }

  /// Returns as soon as all the partitions are pinned.
  private SortedSet<Integer> pinnedByWitnesses(SortedSet<Integer> wanted)
      throws InterruptedException {
    List<String> witnesses = wanted.isEmpty() ? List.of() : witnesses();
    var replies = new ArrayBlockingQueue<int[]>(MAX_WITNESSES);
    int[] asked = toArray(wanted);
    for (String witness : witnesses) {
      Thread.startVirtualThread(() -> replies.add(ask(witness, asked)));
    }
    var pinned = new TreeSet<Integer>();
    for (int left = witnesses.size(); left > 0 && !pinned.containsAll(wanted); left--) {
      pinned.addAll(toSet(replies.take()));
    }
    return pinned;
  }

  private int[] ask(String witness, int[] partitions) {
    return peers
        .tryCallUnless(
            witness, WITNESS_PIN, partitions, Timeouts.CALL, () -> failures.isSuspected(witness))
        .orElse(new int[0]);
  }

  private List<String> witnesses() {
    return Stream.concat(
            usable(topology.map().membersWith(NodeRole.PLANNER)).limit(MAX_PLANNER_WITNESSES),
            usable(topology.map().members()))
        .distinct()
        .limit(isLarge() ? MAX_PLANNER_WITNESSES : MAX_WITNESSES)
        .toList();
  }

  private Stream<String> usable(List<Member> nodes) {
    return others(nodes).map(Member::id).filter(node -> !failures.isSuspected(node));
  }

  private Stream<String> otherPlanners() {
    return others(topology.map().membersWith(NodeRole.PLANNER)).map(Member::id);
  }

  private Stream<Member> others(List<Member> nodes) {
    return nodes.stream().filter(node -> !node.id().equals(topology.self().id()));
  }

  private static int[] toArray(Collection<Integer> partitions) {
    return partitions.stream().mapToInt(Integer::intValue).toArray();
  }

  private static SortedSet<Integer> toSet(int[] partitions) {
    return new TreeSet<>(IntStream.of(partitions).boxed().toList());
  }
}
