package depot.lab.faults.nemesis;

import static depot.lab.faults.history.Promise.RECOVERS;
import static depot.lab.faults.history.Promise.SAVED_ONCE;

import depot.cli.local.ClusterFile;
import depot.cli.local.LocalCluster;
import depot.client.ClusterConnection;
import depot.cluster.membership.ClusterStatus;
import depot.lab.DepotProcess;
import depot.lab.faults.history.Violation;
import depot.lab.faults.rig.FaultyMachine;
import depot.store.DurableFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// The procedures of docs/operations.md, with the commands that it gives. Each step is taken the
/// moment that the status allows it.
final class Procedures {
  private static final Duration POLL = Duration.ofMillis(20);

  private Procedures() {}

  /// "Upgrade or reboot".
  static void rollingRestart(FaultContext scene) throws IOException, InterruptedException {
    for (FaultyMachine machine : scene.rig().machines()) {
      scene.tally().inject("rolling-restart", machine);
      machine.stop();
      var copies = CopyCount.take(scene);
      machine.start();
      awaitHealthy(scene, copies);
    }
  }

  /// "Its disk is empty, old or corrupt", for every disk in turn.
  static void diskReplacement(FaultContext scene) throws IOException, InterruptedException {
    for (FaultyMachine machine : scene.rig().machines()) {
      scene.tally().inject("disk-replacement", machine);
      var copies = CopyCount.take(scene);
      machine.kill();
      machine.disk().wipe();
      machine.start();
      awaitHealthy(scene, copies);
    }
  }

  /// "Add a node", "Remove" and "Replace a catalog member". The last seed stays.
  static void machineReplacement(FaultContext scene) throws IOException, InterruptedException {
    FaultyMachine old = dispensable(scene);
    scene.tally().inject("machine-replacement", old);
    FaultyMachine added = scene.rig().addLike(old);
    added.start();
    await(
        scene,
        added + " to join",
        status -> status.nodes().stream().anyMatch(it -> it.id().equals(added.id())));
    var copies = CopyCount.take(scene);
    admin(scene, "remove", old);
    scene.rig().destroy(old);
    // Removal alone promises that every copy is elsewhere.
    fail(copies.check(scene.rig().machines()));
  }

  /// "Add a node", "Drain" and "Undo any of these". A drained node's disk may go at once.
  static void drainAndActivate(FaultContext scene) throws IOException, InterruptedException {
    FaultyMachine drained = scene.rig().machines().getLast();
    scene.tally().inject("drain-and-activate", drained);
    FaultyMachine added = scene.rig().addLike(drained);
    added.start();
    await(
        scene,
        added + " to join",
        status -> status.nodes().stream().anyMatch(it -> it.id().equals(added.id())));
    var copies = CopyCount.take(scene);
    admin(scene, "drain", drained);
    drained.kill();
    drained.disk().wipe();
    fail(copies.check(scene.rig().machines()));
    drained.start();
    admin(scene, "activate", drained);
    awaitHealthy(scene, copies);
  }

  /// "A replica stays `waiting`" and "Lost for good".
  static void lostForGood(FaultContext scene) throws IOException, InterruptedException {
    FaultyMachine gone = dispensable(scene);
    scene.tally().inject("lost-for-good", gone);
    var copies = CopyCount.take(scene);
    scene.rig().destroy(gone);
    FaultyMachine restarted = peerOf(scene, gone);
    restarted.kill();
    restarted.start();
    awaitWaitingFor(scene, restarted, gone);
    admin(scene, "lost", gone, "--accept-risk");
    scene.rig().addLike(gone).start();
    awaitHealthy(scene, copies);
  }

  /// "Two disks of a group are gone". A batch that only those two held would be lost, as
  /// documented, so the second disk goes once the groups have committed without the first.
  static void twoDisksGone(FaultContext scene) throws IOException, InterruptedException {
    FaultyMachine first = scene.any(holders(scene));
    FaultyMachine second = peerOf(scene, first);
    scene.tally().inject("two-disks-gone", List.of(first, second));
    second.kill();
    var copies = CopyCount.take(scene);
    first.kill();
    first.disk().wipe();
    second.disk().wipe();

    first.start();
    await(scene, first + " to listen", _ -> answers(first, "/healthz"));
    admin(scene, "lost", second, "--accept-risk");
    await(
        scene,
        first + " to copy",
        status ->
            status.groups().allMatch(it -> it.leader().isPresent()) && answers(first, "/readyz"));
    second.start();
    admin(scene, "activate", second);
    awaitHealthy(scene, copies);
  }

  /// "Two replicas of a partition are down" and "A majority of the catalog is down".
  static void majorityDown(FaultContext scene) throws IOException, InterruptedException {
    List<FaultyMachine> down = scene.allBut(List.of(scene.any(scene.rig().machines())));
    scene.tally().inject("majority-down", down);
    var copies = CopyCount.take(scene);
    down.forEach(FaultyMachine::kill);
    scene.waitSeconds(2, 4);
    scene.rig().restore();
    awaitHealthy(scene, copies);
  }

  /// "A disk fills".
  static void diskFills(FaultContext scene) throws IOException, InterruptedException {
    Fault.FULL_DISK.strike(scene, scene.any(holders(scene)));
  }

  /// "Backup and restore". The restored cluster, backed up in turn, must give the same drops.
  static void backupAndRestore(FaultContext scene) throws IOException, InterruptedException {
    Path home =
        Files.createTempDirectory(scene.fragile().directory().resolveSibling(""), "restore");
    scene.tally().inject("backup-and-restore", home);
    ClusterStatus before = ClusterStatus.fetch(scene.rig().operator());
    DepotProcess.run(
        "backup", "--url", scene.any(scene.rig().urls()), "--out", home.resolve("first"));
    Path cluster = home.resolve("cluster");
    try {
      DepotProcess.run(
          "up",
          "--port",
          0,
          "--dir",
          cluster,
          "--nodes",
          1,
          "--single-copy",
          "--partitions",
          before.partitionCount(),
          "--space",
          before.space());
      String url = ClusterFile.read(cluster).nodes().getFirst().url();
      DepotProcess.run("restore", home.resolve("first"), "--url", url);
      DepotProcess.run("backup", "--url", url, "--out", home.resolve("second"));
    } finally {
      LocalCluster.down(cluster);
    }
    for (int partition = 0; partition < before.partitionCount(); partition++) {
      List<String> saved = sortedRows(home.resolve("first"), partition);
      if (saved.size() < before.partitions().get(partition).drops().orElse(0L)
          || !saved.equals(sortedRows(home.resolve("second"), partition))) {
        throw new BrokenPromiseException(
            SAVED_ONCE.broken("partition %d lacks drops in %s", partition, home));
      }
    }
    DurableFiles.deleteTree(home);
  }

  private static List<String> sortedRows(Path backup, int partition) throws IOException {
    try (Stream<String> rows = Files.lines(backup.resolve(partition + ".csv"))) {
      return rows.skip(1).sorted().toList();
    }
  }

  /// Returns the first status that says `healthy`, after counting the copies on the disks.
  static ClusterStatus awaitHealthy(FaultContext scene, CopyCount copies)
      throws IOException, InterruptedException {
    ClusterStatus status = await(scene, "a healthy cluster", it -> it.state().equals("healthy"));
    fail(copies.check(status));
    return status;
  }

  static void awaitWaitingFor(FaultContext scene, FaultyMachine restarted, FaultyMachine gone)
      throws IOException, InterruptedException {
    await(
        scene,
        restarted + " to wait for " + gone,
        status ->
            status.groupsOf(gone.id()).isEmpty()
                || status.groupsOf(gone.id()).stream()
                    .flatMap(group -> group.replicas().stream())
                    .anyMatch(it ->
                        it.node().equals(restarted.id())
                            && it.detail().orElse("").contains(gone.id())));
  }

  private static ClusterStatus await(
      FaultContext scene, String what, Predicate<ClusterStatus> condition)
      throws IOException, InterruptedException {
    String last = "no status";
    for (long end = System.nanoTime() + RecoveryCheck.LIMIT.toNanos(); System.nanoTime() < end; ) {
      try {
        ClusterStatus status = ClusterStatus.fetch(scene.rig().operator());
        if (condition.test(status)) {
          scene.tally().note("  waited for " + what);
          return status;
        }
        last = status.state() + " " + status.problems();
      } catch (IOException noStatus) {
        last = noStatus.toString();
      }
      Thread.sleep(POLL);
    }
    throw new BrokenPromiseException(RECOVERS.broken("waited in vain for %s: %s", what, last));
  }

  private static boolean answers(FaultyMachine machine, String path) {
    try (var connection =
        new ClusterConnection(List.of(machine.url()), Optional.empty(), Duration.ZERO)) {
      connection.getJson(path);
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  /// Runs `depot admin` against a node that serves.
  private static void admin(
      FaultContext scene, String action, FaultyMachine machine, String... options)
      throws IOException, InterruptedException {
    URI url =
        scene.allBut(List.of(machine)).stream()
            .filter(it -> answers(it, "/v1/status"))
            .findFirst()
            .orElseThrow()
            .url();
    var arguments = new ArrayList<Object>(List.of("admin", action, machine.id(), "--url", url));
    arguments.addAll(List.of(options));
    try {
      DepotProcess.run(arguments.toArray());
    } catch (IOException failed) {
      throw new BrokenPromiseException(RECOVERS.broken("%s", failed));
    }
    scene.tally().note("  depot " + arguments);
  }

  private static List<FaultyMachine> holders(FaultContext scene) {
    return scene.rig().machines().stream().filter(it -> !scene.groupsOf(it).isEmpty()).toList();
  }

  /// Another member of one of its groups.
  static FaultyMachine peerOf(FaultContext scene, FaultyMachine machine) {
    return scene.any(
        scene.groupsOf(machine).stream()
            .flatMap(group -> group.replicas().stream())
            .filter(copy -> !copy.node().equals(machine.id()))
            .map(copy -> scene.rig().machine(copy.node()))
            .toList());
  }

  /// A machine that may go for good: never the first, since new nodes need one seed.
  private static FaultyMachine dispensable(FaultContext scene) {
    return holders(scene).get(1);
  }

  private static void fail(Optional<Violation> violation) throws BrokenPromiseException {
    if (violation.isPresent()) {
      throw new BrokenPromiseException(violation.get());
    }
  }
}
