package depot.lab.faults.matrix;

import static depot.lab.faults.matrix.MatrixCluster.inParallel;
import static depot.lab.faults.matrix.MatrixCluster.require;

import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.FileTrace;
import depot.lab.faults.rig.ReplicaFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/// Takes one traced node through all that changes a replica's files, and notes what it has promised
/// at each point of the trace. A third node is cut off during writes, so every acknowledgement
/// proves that the traced node reported the entry as synced.
final class PowerLossRecording {
  /// @param index the replica must have its log up to here
  /// @param mayBeDamaged whether the test has damaged it, and no write has proved the repair yet
  record Obligation(String stage, long index, boolean mayBeDamaged) {}

  static final String FOUNDING = "founding";

  private static final Duration ENTRY_INTERVAL = Duration.ofMillis(20);

  private final MatrixCluster cluster;
  private final List<TrackedGroup> groups;
  private final FaultyMachine traced;
  private final FaultyMachine partner;
  private final FaultyMachine third;
  private final FileTrace trace;
  private final Map<TrackedGroup, NavigableMap<Long, Obligation>> obligations =
      new ConcurrentHashMap<>();
  private final NavigableMap<Long, Map<String, byte[]>> publishedBodies =
      new ConcurrentSkipListMap<>();
  private String stage = FOUNDING;

  /// @param groups those to write to
  PowerLossRecording(MatrixCluster cluster, List<TrackedGroup> groups) {
    this.cluster = cluster;
    this.groups = groups;
    traced = cluster.rig.machines().get(0);
    partner = cluster.rig.machines().get(1);
    third = cluster.rig.machines().get(2);
    trace = traced.trace();
    for (TrackedGroup group : groups) {
      obligations.put(
          group, new ConcurrentSkipListMap<>(Map.of(0L, new Obligation(stage, 0, false))));
    }
    publishedBodies.put(0L, Map.of());
  }

  FaultyMachine traced() {
    return traced;
  }

  /// By the position in the trace from which each holds.
  NavigableMap<Long, Obligation> obligations(TrackedGroup group) {
    return Objects.requireNonNull(obligations.get(group));
  }

  /// The published bodies by file name, by the position in the trace from which they must exist.
  NavigableMap<Long, Map<String, byte[]>> publishedBodies() {
    return publishedBodies;
  }

  /// Ends with the traced node killed.
  ///
  /// @param allStages else only writing, and the repair of a checkpoint
  void record(boolean allStages) throws IOException, InterruptedException {
    cluster.awaitHealthy();
    allowForMissedFounding();
    begin("writes, checkpoints, merges and trimming");
    write(allStages ? 3 : 1);
    damageAndRestart("the repair of a checkpoint", FileKind.CHECKPOINT_MANIFEST);
    if (allStages) {
      replaceUncommittedTail();
      fallBehind("catching up from a log", 0);
      fallBehind("catching up from a checkpoint", 3);
      damageAndRestart("the repair of a checkpoint's file", FileKind.DOWNLOAD);
      damageAndRestart("the repair of a log", FileKind.OPEN_LOG);
    }
    traced.kill();
  }

  /// If its peers founded a group first, the traced node cannot tell its disk from an emptied one,
  /// and must distrust it until its copy is whole.
  private void allowForMissedFounding() throws IOException {
    for (TrackedGroup group : groups) {
      if (traced.log().contains(group.name() + ": copying from")) {
        obligations(group).put(0L, new Obligation(stage, 0, true));
        recordObligation(group, 0, false);
      }
    }
  }

  private void begin(String next) throws IOException {
    stage = next;
    cluster.note(stage);
    for (TrackedGroup group : groups) {
      recordObligation(group, current(group).index, current(group).mayBeDamaged);
    }
  }

  /// Writes through so many checkpoints, and publishes a plan.
  private void write(int checkpoints) throws IOException, InterruptedException {
    require("a healthy cluster", () -> cluster.isHealthy(partner));
    cluster.disconnect(third, traced, partner);
    inParallel(
        groups,
        group -> {
          // The first may be acknowledged from an earlier attempt, and ends any uncommitted tail.
          require("an entry", () -> group.append(partner));
          writeThrough(checkpoints, group, traced, () -> appendAndOblige(group));
        });
    require("a plan", () -> cluster.catalog.save(partner));
    publishedBodies.put(trace.position(), cluster.catalog.bodies());
    cluster.rig.network().heal();
  }

  private boolean appendAndOblige(TrackedGroup group) throws IOException {
    long before = group.on(traced).verify().getIndex();
    if (!group.append(partner)) {
      // Its next attempt may be answered from the entry that this one left.
      return group.append(partner);
    }
    recordObligation(group, before + 1, false);
    return true;
  }

  private void writeThrough(
      int checkpoints, TrackedGroup group, FaultyMachine holder, MatrixCluster.Condition append)
      throws IOException, InterruptedException {
    ReplicaFiles replica = group.on(holder);
    long goal = replica.checkpoint().serial() + checkpoints;
    for (int entriesAfter = 0; entriesAfter < 5; Thread.sleep(ENTRY_INTERVAL)) {
      require("an entry in " + group.name(), append);
      entriesAfter += MatrixCluster.holds(() -> replica.checkpoint().serial() >= goal) ? 1 : 0;
    }
  }

  /// In the groups that it leads, the traced node appends an entry that it cannot commit.
  private void replaceUncommittedTail() throws IOException, InterruptedException {
    require("a healthy cluster", () -> cluster.isHealthy(partner));
    begin("the replacement of an uncommitted tail");
    cluster.disconnect(traced, partner, third);
    inParallel(
        groups,
        group -> {
          group.append(traced);
          writeThrough(0, group, partner, () -> group.append(partner));
        });
    cluster.rig.network().heal();
    write(0);
  }

  private void fallBehind(String next, int checkpoints) throws IOException, InterruptedException {
    require("a healthy cluster", () -> cluster.isHealthy(partner));
    traced.kill();
    begin(next);
    inParallel(
        groups, group -> writeThrough(checkpoints, group, partner, () -> group.append(partner)));
    traced.start();
    write(0);
  }

  /// The third node lacks the last entries, so a repair from it must not cost them.
  private void damageAndRestart(String next, FileKind kind)
      throws IOException, InterruptedException {
    require("a healthy cluster", () -> cluster.isHealthy(partner));
    cluster.disconnect(third, traced, partner);
    inParallel(
        groups,
        group -> {
          require("an entry", () -> group.append(partner));
          writeThrough(0, group, traced, () -> appendAndOblige(group));
          require(
              "a file to damage",
              () -> kind.locate(group.on(traced)).isPresent() || !appendAndOblige(group));
        });
    traced.kill();
    begin(next);
    for (TrackedGroup group : groups) {
      ReplicaFiles replica = group.on(traced);
      for (Path file : kind.locate(replica).stream().toList()) {
        long intact =
            kind == FileKind.OPEN_LOG ? replica.logFiles().getLast().first() - 1 : Long.MAX_VALUE;
        recordObligation(group, Math.min(intact, current(group).index), true);
        DiskFault.FLIPPED_BIT.damage(traced.disk(), file);
        trace.recordDamage(file);
      }
    }
    cluster.rig.network().heal();
    cluster.disconnect(third, partner);
    traced.start();
    require(
        "the repair",
        () -> groups.stream().allMatch(group -> group.takesPart(traced, cluster.status(partner))));
    cluster.rig.network().heal();
    write(0);
  }

  private Obligation current(TrackedGroup group) {
    return obligations(group).lastEntry().getValue();
  }

  private void recordObligation(TrackedGroup group, long index, boolean mayBeDamaged)
      throws IOException {
    obligations(group).put(trace.position(), new Obligation(stage, index, mayBeDamaged));
  }
}
