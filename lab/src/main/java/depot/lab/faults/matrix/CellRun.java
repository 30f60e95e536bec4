package depot.lab.faults.matrix;

import static depot.lab.faults.matrix.MatrixCluster.await;
import static depot.lab.faults.matrix.MatrixCluster.holds;
import static depot.lab.faults.matrix.MatrixCluster.require;

import depot.lab.faults.matrix.CellResult.Verdict;
import depot.lab.faults.matrix.MatrixCell.Owner;
import depot.lab.faults.matrix.MatrixCluster.Condition;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.ReplicaFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/// One cell within a round: its group's traffic, its fault and its verdict.
final class CellRun {
  /// The fault suite's rule for recovery.
  private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(60);

  /// A group with two faulty disks counts as waiting once it has said so for this long.
  private static final Duration WAITING_TIME = Duration.ofSeconds(20);

  private static final Duration ENTRY_INTERVAL = Duration.ofMillis(25);

  /// Longer than a replica takes to notice that a checkpoint is due.
  private static final Duration CHECKPOINT_DELAY = Duration.ofMillis(700);

  final MatrixCell cell;
  final TrackedGroup group;
  private final MatrixCluster cluster;
  private final List<FaultyMachine> victims;
  private final List<BooleanSupplier> failedSyncs = new ArrayList<>();
  private final List<Path> damagedWorkingRuns = new ArrayList<>();
  private CellResult result;

  CellRun(MatrixCell cell, TrackedGroup group, MatrixCluster cluster, List<FaultyMachine> victims) {
    this.cell = cell;
    this.group = group;
    this.cluster = cluster;
    this.victims = victims;
    this.result = new CellResult(cell, Verdict.NOT_INJECTED, "");
  }

  CellResult result() {
    return result;
  }

  /// Writes until the victims have a checkpoint and have trimmed their logs past all that an absent
  /// peer holds, so that it will need both their checkpoint and their log.
  void advancePastAbsentPeer() throws IOException, InterruptedException {
    for (FaultyMachine victim : victims) {
      ReplicaFiles replica = group.on(victim);
      require("an entry in " + group.name(), () -> group.append(victim));
      long openFileStart =
          victims.getFirst().equals(victim) ? replica.logFiles().getLast().first() : 0;
      Condition trimmable =
          () -> {
            long checkpoint = replica.checkpoint().position().getIndex();
            return replica.logFiles().stream()
                .anyMatch(file -> openFileStart < file.first() && file.first() < checkpoint);
          };
      require("a checkpoint of " + group.name(), () -> appendUntil(trimmable));
      require(
          "a trimmed log of " + group.name(),
          () -> replica.logFiles().getFirst().first() > openFileStart);
    }
  }

  /// Writes until the cell's file exists on the victims, and no checkpoint is about to replace it.
  void createFile() throws IOException, InterruptedException {
    require(
        "a file for " + cell,
        () -> {
          appendUntil(this::fileExists);
          Thread.sleep(CHECKPOINT_DELAY);
          return fileExists();
        });
  }

  private boolean fileExists() throws IOException {
    for (FaultyMachine victim : victims) {
      if (cell.kind().locate(group.on(victim)).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /// @return false if a merge or a checkpoint has just removed the file, and nothing was done
  boolean inject() throws IOException {
    var files = new ArrayList<Path>();
    for (FaultyMachine victim : victims) {
      cell.kind().locate(group.on(victim)).ifPresent(files::add);
    }
    if (files.size() < victims.size()) {
      return false;
    }
    for (int i = 0; i < victims.size(); i++) {
      inject(victims.get(i), files.get(i));
    }
    return true;
  }

  private void inject(FaultyMachine victim, Path file) throws IOException {
    cluster.note(cell + ": " + file);
    if (cell.fault() != DiskFault.FAILED_SYNC) {
      cell.fault().damage(victim.disk(), file);
      if (cell.kind() == FileKind.WORKING_RUN) {
        damagedWorkingRuns.add(file);
      }
      return;
    }
    failedSyncs.add(victim.controls().failNextSync(cell.kind().syncGlob(group.name())));
    // These are written only to replace a file that is damaged or missing.
    switch (cell.kind()) {
      case DOWNLOAD -> DiskFault.FLIPPED_BIT.damage(victim.disk(), file);
      case CACHED_MAP, IDENTITY -> DiskFault.DELETION.damage(victim.disk(), file);
      default -> {}
    }
  }

  boolean syncIsPending() {
    return !failedSyncs.stream().allMatch(BooleanSupplier::getAsBoolean);
  }

  /// Whether only an election makes a running node sync the cell's file.
  boolean syncNeedsElection() {
    return cell.kind() == FileKind.TERM_AND_VOTE;
  }

  /// Writes until the armed sync has failed, and then no more: later checkpoints would hide what
  /// the failure left.
  void provokeSync() throws InterruptedException {
    if (cell.owner() == Owner.ARCHIVE) {
      await(
          RECOVERY_LIMIT,
          () -> !syncIsPending() || (group.save(victims.getFirst()) && !syncIsPending()));
    } else if (cell.owner() != Owner.NODE
        && !syncNeedsElection()
        && cell.kind() != FileKind.DOWNLOAD) {
      appendUntil(() -> !syncIsPending());
    }
  }

  private boolean appendUntil(Condition condition) throws InterruptedException {
    for (long endNanos = System.nanoTime() + RECOVERY_LIMIT.toNanos();
        System.nanoTime() < endNanos; ) {
      if (holds(condition)) {
        return true;
      }
      group.append(victims.getFirst());
      Thread.sleep(ENTRY_INTERVAL);
    }
    return false;
  }

  /// Waits for the verdict, with all nodes started and connected. The time runs from now.
  ///
  /// @param countsPlans whether the copies of the plans' bodies are this cell's concern
  void judge(Supplier<JsonNode> clusterStatus, boolean countsPlans) throws InterruptedException {
    var check = new RecoveryCheck(clusterStatus, countsPlans);
    boolean decided = await(RECOVERY_LIMIT, check);
    if (!group.wrongAnswers().isEmpty()) {
      result = new CellResult(cell, Verdict.WRONG_ANSWER, group.wrongAnswers().getFirst());
    } else if (!decided) {
      result =
          new CellResult(
              cell,
              Verdict.NOT_REPAIRED,
              check.problem + "; " + group.statusIn(clusterStatus.get()));
    } else if (!check.problem.isEmpty()) {
      result =
          new CellResult(
              cell,
              Verdict.WAITING,
              group.statusIn(clusterStatus.get()).findValuesAsString("detail").toString());
    } else if (syncIsPending()) {
      result = new CellResult(cell, Verdict.NOT_INJECTED, "the file was never synced");
    } else {
      result = new CellResult(cell, Verdict.RECOVERED, "");
    }
    cluster.note(result);
  }

  /// Holds once there is a verdict. After one write and one read it only watches the disks, until
  /// the copies are good: a node must find its damage without the help of traffic. Even a request
  /// for the status adds to the catalog's log.
  private final class RecoveryCheck implements Condition {
    private final Supplier<JsonNode> clusterStatus;
    private final boolean countsPlans;
    private boolean served;
    private long notWaitingAtNanos = System.nanoTime();
    private String problem = "";

    RecoveryCheck(Supplier<JsonNode> clusterStatus, boolean countsPlans) {
      this.clusterStatus = clusterStatus;
      this.countsPlans = countsPlans;
    }

    @Override
    public boolean holds() {
      try {
        verifyRecovered();
        problem = "";
        return true;
      } catch (IOException notYet) {
        problem = String.valueOf(notYet.getMessage());
      }
      if (!cell.mayWait() || !saysWhyItWaits()) {
        notWaitingAtNanos = System.nanoTime();
      } else if (System.nanoTime() - notWaitingAtNanos > WAITING_TIME.toNanos()) {
        cluster.rig.machines().forEach(group::read);
        return true;
      }
      return !group.wrongAnswers().isEmpty();
    }

    private void verifyRecovered() throws IOException {
      served = served || (group.append(victims.getFirst()) && group.read(victims.getFirst()));
      if (!served) {
        throw new IOException("a write or a read fails");
      }
      group.verifyCopies(cluster.rig.machines());
      if (countsPlans) {
        cluster.catalog.verifyBodies();
      }
      for (Path run : damagedWorkingRuns) {
        if (Files.exists(run)) {
          throw new IOException("the damaged " + run + " is still in use");
        }
      }
      if (!isHealthy(group.statusIn(clusterStatus.get()))) {
        throw new IOException("the copies are good, but the status is not `healthy`");
      }
      if (!cluster.rig.machines().stream().allMatch(group::read)) {
        throw new IOException("the copies are good, but a read fails");
      }
    }

    private boolean saysWhyItWaits() {
      JsonNode status = group.statusIn(clusterStatus.get());
      return !isHealthy(status)
          && !status.findValuesAsString("phase").contains("unreachable")
          && status.findValuesAsString("detail").stream()
              .anyMatch(detail -> detail.startsWith("waiting for "));
    }

    private static boolean isHealthy(JsonNode groupStatus) {
      return groupStatus.path("state").asString("").equals("healthy");
    }
  }
}
