package depot.lab.faults.matrix;

import static depot.lab.faults.matrix.MatrixCluster.await;
import static depot.lab.faults.matrix.MatrixCluster.inParallel;
import static depot.lab.faults.matrix.MatrixCluster.require;

import depot.lab.faults.matrix.CellResult.Verdict;
import depot.lab.faults.matrix.MatrixCell.FollowUp;
import depot.lab.faults.matrix.MatrixCell.Owner;
import depot.lab.faults.matrix.MatrixCell.Scenario;
import depot.lab.faults.matrix.MatrixCell.Victim;
import depot.lab.faults.matrix.MatrixCluster.Condition;
import depot.lab.faults.rig.FaultyMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/// One scenario on one cluster, with a different cell in each of its groups.
///
/// The *absent* node leaves. The *victim* and its *partner* acknowledge writes, until the victim
/// has every cell's file. Then the faults are injected, the follow-up is run, and all nodes come
/// back.
final class MatrixRound {
  /// How long a follow-up lasts, if the two nodes that it leaves take no write before.
  private static final Duration FOLLOW_UP_TIME = Duration.ofSeconds(6);

  private static final Duration ELECTION_TIME = Duration.ofSeconds(4);
  private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);

  private final MatrixCluster cluster;
  private final PendingCells pending;
  private final MatrixCell first;
  private final Scenario scenario;
  private final List<FaultyMachine> nodes;
  private final List<CellRun> runs = new ArrayList<>();
  private JsonNode lastStatus = MissingNode.getInstance();
  private long lastStatusNanos;

  /// @param first sets the scenario; the other cells are taken from `pending`
  MatrixRound(
      MatrixCluster cluster, PendingCells pending, MatrixCell first, RandomGenerator random) {
    this.cluster = cluster;
    this.pending = pending;
    this.first = first;
    this.scenario = first.scenario();
    this.nodes = new ArrayList<>(cluster.rig.machines());
    Collections.shuffle(nodes, random);
  }

  private FaultyMachine victim() {
    return nodes.get(0);
  }

  private FaultyMachine partner() {
    return nodes.get(1);
  }

  private FaultyMachine absent() {
    return nodes.get(2);
  }

  private List<FaultyMachine> victims() {
    return List.copyOf(nodes.subList(0, scenario.victim() == Victim.TWO_DISKS ? 2 : 1));
  }

  List<CellResult> play() throws InterruptedException {
    cluster.note("round: " + scenario);
    try {
      cluster.awaitHealthy();
      removeThirdNode();
      takeCells();
      prepare();
      inject();
      followUp();
      recover();
      failIfAnyNodeEnded();
      failOnUnknownFiles();
      return runs.stream().map(CellRun::result).toList();
    } catch (IOException failure) {
      cluster.note(failure);
      // Which of the cells ended a node is not known, so all of them fail.
      boolean ended = nodes.stream().anyMatch(node -> node.endedByItself().isPresent());
      Verdict verdict = ended ? Verdict.NODE_ENDED : Verdict.NOT_INJECTED;
      return (runs.isEmpty() ? Stream.of(first) : runs.stream().map(run -> run.cell))
          .map(cell -> new CellResult(cell, verdict, failure.toString()))
          .toList();
    }
  }

  private void removeThirdNode() throws IOException, InterruptedException {

    TrackedGroup deciding =
        first.owner() == Owner.PARTITION ? cluster.partitions.getLast() : cluster.catalog;
    require("a leader", () -> leader(deciding, status()).isPresent());
    FaultyMachine leader = leader(deciding, lastStatus).orElseThrow();
    Collections.swap(nodes, nodes.indexOf(leader), scenario.victim() == Victim.FOLLOWER ? 1 : 0);
    cluster.note("victim %s, partner %s, absent %s".formatted(victim(), partner(), absent()));
    switch (scenario.followUp()) {
      case RESTART_PEER -> absent().kill();
      case KILL_LEADER, FORCE_COPY -> cluster.disconnect(absent(), victim(), partner());
      case RESTART_CURRENT_PEER -> {
        return;
      }
    }
    inParallel(
        groups(), group -> require("a leader of " + group.name(), () -> group.append(victim())));
  }

  private List<TrackedGroup> groups() {
    return Stream.<TrackedGroup>concat(Stream.of(cluster.catalog), cluster.partitions.stream())
        .toList();
  }

  private void takeCells() throws IOException, InterruptedException {
    require("a status", () -> !status().isMissingNode());
    for (TrackedPartition partition :
        cluster.partitions.subList(1, cluster.partitions.size()).reversed()) {
      take(partition, cell -> cell.owner() == Owner.PARTITION);
    }
    // The catalog is one group, so its cells set the number of rounds. Those of Ratis's three files
    // of metadata share one: a start handles each by itself, so none hides another.
    if (take(cluster.catalog, cell -> cell.owner() == Owner.CATALOG)
        && runs.getLast().cell.kind().isRaftMetadata()) {
      for (FileKind kind : FileKind.values()) {
        Predicate<MatrixCell> ofKind = cell -> cell.owner() == Owner.CATALOG && cell.kind() == kind;
        if (kind.isRaftMetadata() && runsOf(ofKind).isEmpty()) {
          take(cluster.catalog, ofKind);
        }
      }
    }
    // These are judged through the catalog, so it must be sure to recover.
    if (runsOf(cell -> cell.owner() == Owner.CATALOG && cell.mayWait()).isEmpty()) {
      take(cluster.catalog, cell -> cell.owner() == Owner.ARCHIVE);
      take(cluster.catalog, cell -> cell.owner() == Owner.NODE);
    }
    if (runsOf(first::equals).isEmpty()) {
      pending.putBack(first);
    }
  }

  private boolean take(TrackedGroup group, Predicate<MatrixCell> wanted) {
    if (!victimHasRole(group)) {
      return false;
    }
    Optional<MatrixCell> taken =
        Optional.of(first)
            .filter(cell -> wanted.test(cell) && runsOf(cell::equals).isEmpty())
            .or(() -> pending.take(cell -> wanted.test(cell) && cell.scenario().equals(scenario)));
    taken.ifPresent(cell -> runs.add(new CellRun(cell, group, cluster, victims())));
    return taken.isPresent();
  }

  private boolean victimHasRole(TrackedGroup group) {
    Optional<FaultyMachine> leader = leader(group, lastStatus);
    return switch (scenario.victim()) {
      case LEADER -> leader.equals(Optional.of(victim()));
      case FOLLOWER -> leader.equals(Optional.of(partner()));
      case TWO_DISKS -> leader.filter(victims()::contains).isPresent();
    };
  }

  private void prepare() throws IOException, InterruptedException {
    inParallel(
        runsOf(cell -> cell.owner() == Owner.PARTITION || cell.owner() == Owner.CATALOG),
        CellRun::advancePastAbsentPeer);
    if (!runsOf(cell -> cell.owner() != Owner.PARTITION).isEmpty()) {
      require("a plan", () -> cluster.catalog.save(victim()));
    }
    inParallel(runs, CellRun::createFile);
    failOnUnknownFiles();
    require("a status", () -> !status().isMissingNode());
    putBack(run -> !victimHasRole(run.group));
  }

  private void putBack(Predicate<CellRun> unused) {
    List<CellRun> removed = runs.stream().filter(unused).toList();
    runs.removeAll(removed);
    removed.forEach(run -> pending.putBack(run.cell));
  }

  /// Failed syncs come first under a running node, since they need traffic, which could reveal or
  /// replace a damaged file.
  private void inject() throws IOException, InterruptedException {
    if (!scenario.running()) {
      victims().forEach(FaultyMachine::kill);
    }
    inject(runsOf(cell -> cell.fault() == DiskFault.FAILED_SYNC));
    if (scenario.running()) {
      inParallel(runs, CellRun::provokeSync);
    }
    inject(runsOf(cell -> cell.fault() != DiskFault.FAILED_SYNC));
  }

  /// The nodes are paused, so that no file is renamed between being found and being damaged.
  private void inject(List<CellRun> some) throws IOException, InterruptedException {
    boolean pause = scenario.running() && !some.isEmpty();
    if (pause) {
      FaultyMachine.pauseTogether(victims());
    }
    // The replica's directories come last: other files are located through them.
    for (CellRun run : some.reversed()) {
      if (!run.inject()) {
        putBack(run::equals);
      }
    }
    for (FaultyMachine machine : pause ? victims() : List.<FaultyMachine>of()) {
      machine.resume();
    }
  }

  private void followUp() throws IOException, InterruptedException {
    cluster.note(scenario.followUp());
    failIfAnyNodeEnded();
    for (FaultyMachine machine : victims()) {
      machine.start();
    }
    switch (scenario.followUp()) {
      case RESTART_PEER, RESTART_CURRENT_PEER -> {
        absent().kill();
        absent().start();
      }
      case KILL_LEADER, FORCE_COPY -> {
        if (!scenario.running()) {
          // A node that starts must hear from both peers. The absent one still cannot reach the
          // partner.
          cluster.rig.network().heal();
          cluster.disconnect(absent(), partner());
          await(
              MatrixCluster.SETUP_TIMEOUT,
              () ->
                  victim().endedByItself().isPresent()
                      || !cluster.status(victim()).isMissingNode());
        }
        leaveTwoNodes();
      }
    }
  }

  /// Leaves the node that was absent with one other, and has the two take a write and a read.
  private void leaveTwoNodes() throws IOException, InterruptedException {
    cluster.rig.network().heal();
    if (scenario.followUp() == FollowUp.FORCE_COPY) {
      cluster.disconnect(partner(), absent());
      if (!scenario.running()) {
        await(
            ELECTION_TIME,
            () -> runs.stream().allMatch(run -> run.group.takesPart(victim(), recentStatus())));
      }
      cluster.disconnect(partner(), victim());
    } else {
      // A leader that was stopped has lost the lead to its partner.
      (scenario.victim() == Victim.LEADER && scenario.running() ? victim() : partner()).kill();
    }
    inParallel(
        runs.stream().map(run -> run.group).distinct().toList(),
        group -> await(FOLLOW_UP_TIME, () -> group.append(absent()) && group.read(absent())));
  }

  private void recover() throws IOException, InterruptedException {
    cluster.note("all nodes are back");
    cluster.rig.network().heal();
    failIfAnyNodeEnded();
    for (FaultyMachine machine : nodes) {
      machine.start();
    }
    inParallel(runs, CellRun::provokeSync);
    forceElections();
    inParallel(runs, this::judge);
    List<CellRun> unproved =
        runs.stream()
            .filter(run ->
                run.cell.kind().readOnlyAtStart() && run.result().verdict() == Verdict.RECOVERED)
            .filter(run -> scenario.running() || run.cell.fault() == DiskFault.FAILED_SYNC)
            .toList();
    if (!unproved.isEmpty()) {
      cluster.note("power loss");
      failIfAnyNodeEnded();
      for (FaultyMachine machine : victims()) {
        machine.kill();
        machine.disk().loseAllUnsynced();
        machine.start();
      }
      status();
      inParallel(unproved, this::judge);
    }
  }

  /// The plans are counted for the archive's cell, or for all of the catalog's group if it has
  /// none.
  private void judge(CellRun run) throws InterruptedException {
    boolean countsPlans =
        run.cell.owner() == Owner.ARCHIVE
            || (run.cell.owner() != Owner.PARTITION
                && runsOf(cell -> cell.owner() == Owner.ARCHIVE).isEmpty());
    run.judge(this::recentStatus, countsPlans);
  }

  /// While a failed sync waits for an election, cuts every link until the leaders step down.
  private void forceElections() throws InterruptedException {
    Condition elected =
        () -> runs.stream().noneMatch(run -> run.syncIsPending() && run.syncNeedsElection());
    await(
        MatrixCluster.SETUP_TIMEOUT,
        () -> {
          if (await(ELECTION_TIME, elected)) {
            return true;
          }
          cluster.note("elections");
          cluster.disconnect(victim(), partner(), absent());
          cluster.disconnect(partner(), absent());
          Thread.sleep(ELECTION_TIME.multipliedBy(2));
          cluster.rig.network().heal();
          return false;
        });
  }

  private void failIfAnyNodeEnded() throws IOException {
    for (FaultyMachine machine : nodes) {
      if (machine.endedByItself().isPresent()) {
        throw new IOException(
            "%s ended with code %d".formatted(machine, machine.endedByItself().getAsInt()));
      }
    }
  }

  private void failOnUnknownFiles() throws IOException {
    for (FaultyMachine machine : nodes) {
      var unknown = FileKind.unknownFiles(machine.disk());
      if (!unknown.isEmpty()) {
        throw new IOException("add a FileKind for " + unknown);
      }
    }
  }

  private List<CellRun> runsOf(Predicate<MatrixCell> which) {
    return runs.stream().filter(run -> which.test(run.cell)).toList();
  }

  private Optional<FaultyMachine> leader(TrackedGroup group, JsonNode status) {
    return group.statusIn(status).path("leader").stringValueOpt().map(cluster.rig::machine);
  }

  private synchronized JsonNode status() {
    lastStatus = cluster.status(partner());
    lastStatusNanos = System.nanoTime();
    return lastStatus;
  }

  private synchronized JsonNode recentStatus() {
    return System.nanoTime() - lastStatusNanos < STATUS_INTERVAL.toNanos() ? lastStatus : status();
  }
}
