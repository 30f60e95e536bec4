package depot.cluster.tree;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import depot.search.Deadline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/// One node's part in one errand: it sends the tasks down, and merges what comes up. The root,
/// inner nodes and leaves all run this.
///
/// A task is sent to another replica when its call fails, when its node falls silent, when it
/// hangs, or when it lags far behind the rest. The earlier call stays open, and the
/// [ResponseMerger] counts only one of them. A node below the root tries each replica once and
/// reports what it has. The root goes on trying for as long as its patience lasts, which outlasts
/// an election, and then does the same. Whatever is still under way when a node reports, or is
/// cancelled, is abandoned, and so stops on every node below.
final class ScatterGather<R> {
  private static final long TICK_MILLIS = 20;
  private static final double PING_AFTER_SECONDS = 0.1;
  private static final double MAX_RETRY_GAP_SECONDS = 0.2;

  /// A call under way.
  ///
  /// @param first whether it is the first call for its tasks
  private record Trip(TreeBranch branch, double startSeconds, boolean first) {}

  private record End<R>(Trip trip, Optional<TreeResponse<R>> report) {}

  private final BranchCaller courier;
  private final FailureDetector suspects;
  private final int fanIn;
  private final TreeOperation<R> errand;
  private final QueryOwner owner;
  private final List<PartitionTask> tasks;
  private final int depth;
  private final Deadline retrying;
  private final Deadline deadline;

  private final ResponseMerger<R> tally;
  private final HedgePolicy pace = new HedgePolicy();

  private final Map<Trip, BranchCaller.Sent> trips = new HashMap<>();

  /// Holds at most one element for each trip.
  private final BlockingQueue<End<R>> ends = new LinkedBlockingQueue<>();

  /// For each partition, the nodes that have let it down since the last retry.
  private final Map<Integer, Set<String>> tried = new HashMap<>();

  private boolean anySent;
  private double retrySeconds;
  private long bytesMoved;

  ScatterGather(
      BranchCaller courier,
      FailureDetector suspects,
      int fanIn,
      TreeOperation<R> errand,
      QueryOwner owner,
      List<PartitionTask> tasks,
      int depth,
      Deadline patience) {
    this.courier = courier;
    this.suspects = suspects;
    this.fanIn = fanIn;
    this.errand = errand;
    this.owner = owner;
    this.tasks = tasks;
    this.depth = depth;
    double seconds = patience.secondsLeft();
    this.retrying = patience.fromNow(depth == 0 ? seconds : 0);
    this.deadline = patience.fromNow(depth == 0 ? seconds + errand.overtimeSeconds() : seconds);
    this.tally = new ResponseMerger<>(errand);
  }

  TreeResponse<R> run() {
    try {
      while (tally.size() < tasks.size() && !deadline.passed()) {
        dispatch();
        if (retrying.passed() && trips.keySet().stream().noneMatch(this::promising)) {
          break;
        }
        awaitEnds();
        retryIfDue();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      trips.values().forEach(sent -> sent.abandon().run());
    }
    return tally.total(bytesMoved);
  }

  private void dispatch() {
    var remote = new ArrayList<PartitionTask>();
    // This node's own partitions count as children too, which bounds the results in memory.
    long room = fanIn - trips.keySet().stream().filter(this::isLocal).count();
    for (PartitionTask task : neglected()) {
      String node = task.nodes().getFirst();
      if (!courier.isSelf(node)) {
        remote.add(task);
      } else if (room-- > 0) {
        send(TreeBranch.leaf(node, List.of(task)));
      }
    }
    TreeBranch.split(remote, fanIn, depth).forEach(this::send);
    anySent = true;
  }

  /// The tasks that no timely call is working on, each with the nodes still worth asking.
  private List<PartitionTask> neglected() {
    var attended = new HashSet<Integer>();
    var asked = new HashMap<Integer, Set<String>>();
    for (Trip trip : trips.keySet()) {
      boolean timely = promising(trip) && !lags(trip);
      for (PartitionTask task : trip.branch().tasks()) {
        if (timely) {
          attended.add(task.partition());
        } else {
          nodesOf(asked, task).add(trip.branch().node());
        }
      }
    }
    var neglected = new ArrayList<PartitionTask>();
    for (PartitionTask task : tasks) {
      if (!tally.covers(task.partition()) && !attended.contains(task.partition())) {
        var nodes = new ArrayList<>(task.nodes());
        nodes.removeAll(nodesOf(asked, task));
        nodes.removeAll(nodesOf(tried, task));
        nodes.removeIf(suspects::contains);
        if (!nodes.isEmpty()) {
          neglected.add(task.on(nodes));
        }
      }
    }
    return neglected;
  }

  private void send(TreeBranch branch) {
    var trip = new Trip(branch, deadline.secondsElapsed(), !anySent);
    trips.put(
        trip,
        courier.send(
            errand, owner, branch, depth, deadline, report -> ends.add(new End<>(trip, report))));
  }

  private void awaitEnds() throws InterruptedException {
    for (End<R> end = ends.poll(TICK_MILLIS, MILLISECONDS); end != null; end = ends.poll()) {
      settle(end.trip(), end.report());
    }
    var underWay = new HashSet<Integer>();
    for (Trip trip : trips.keySet()) {
      trip.branch().tasks().forEach(task -> underWay.add(task.partition()));
      if (age(trip) > PING_AFTER_SECONDS) {
        suspects.check(trip.branch().node());
      }
    }
    tally.mergeAllBut(underWay);
    pace.note(deadline.secondsElapsed(), tally.size(), tasks.size(), trips.size() == 1);
  }

  private void settle(Trip trip, Optional<TreeResponse<R>> report) {
    trips.remove(trip);
    TreeBranch branch = trip.branch();
    if (report.isEmpty()) {
      suspects.check(branch.node());
      branch.tasks().forEach(task -> nodesOf(tried, task).add(branch.node()));
      return;
    }
    bytesMoved += report.get().bytesMoved();
    tally.offer(report.get());
    for (PartitionTask task : branch.tasks()) {
      if (!report.get().partitions().contains(task.partition())) {
        nodesOf(tried, task).addAll(task.nodes());
      }
    }
  }

  /// Gives every replica of a partition a new chance, once they have all had one.
  private void retryIfDue() {
    double now = deadline.secondsElapsed();
    if (!retrying.passed() && now >= retrySeconds) {
      retrySeconds = now + Math.min(now, MAX_RETRY_GAP_SECONDS);
      var hopeful = new HashSet<Integer>();
      neglected().forEach(task -> hopeful.add(task.partition()));
      trips.keySet().stream()
          .filter(trip -> promising(trip) && !lags(trip))
          .forEach(trip -> trip.branch().tasks().forEach(task -> hopeful.add(task.partition())));
      tried.keySet().retainAll(hopeful);
    }
  }

  private boolean promising(Trip trip) {
    return !suspects.contains(trip.branch().node())
        && !requireNonNull(trips.get(trip)).hangs().getAsBoolean()
        && trip.branch().tasks().stream().anyMatch(task -> !tally.covers(task.partition()));
  }

  private boolean lags(Trip trip) {
    return age(trip) > pace.allowanceSeconds(trip.branch(), trip.first());
  }

  private double age(Trip trip) {
    return deadline.secondsElapsed() - trip.startSeconds();
  }

  private boolean isLocal(Trip trip) {
    return courier.isSelf(trip.branch().node());
  }

  private static Set<String> nodesOf(Map<Integer, Set<String>> nodes, PartitionTask task) {
    return nodes.computeIfAbsent(task.partition(), _ -> new HashSet<>());
  }
}
