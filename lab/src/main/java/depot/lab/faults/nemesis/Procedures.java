package depot.lab.faults.nemesis;

import static depot.lab.faults.history.Promise.RECOVERS;
import static depot.lab.faults.history.Promise.SAVED_ONCE;

import depot.cli.local.ClusterFile;
import depot.cli.local.LocalCluster;
import depot.cluster.membership.ClusterStatus;
import depot.lab.DepotProcess;
import depot.lab.faults.history.Violation;
import depot.lab.faults.rig.FaultyMachine;
import depot.store.DurableFiles;
import java.io.IOException;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// The procedures of docs/operate, with the commands that it gives. Each step is taken the moment
/// that the status allows it.
final class Procedures {
  private static final int PROBE_TIMEOUT_MILLIS = 15_000;

  private static final Duration POLL = Duration.ofMillis(20);

  /// Inside a node's reserve, and yet enough for all that it writes in a round.
  private static final long NEARLY_FULL_BYTES = 500 << 20;

  private Procedures() {}

  /// "Upgrade or reboot".
  static void rollingRestart(FaultContext context) throws IOException, InterruptedException {
    for (FaultyMachine machine : context.rig().machines()) {
      context.faultLog().inject("rolling-restart", machine);
      machine.stop();
      var copies = CopyCountCheck.take(context);
      machine.start();
      awaitHealthy(context, copies);
    }
  }

  /// "Its disk is empty, old or corrupt", for every disk in turn.
  static void diskReplacement(FaultContext context) throws IOException, InterruptedException {
    for (FaultyMachine machine : context.rig().machines()) {
      context.faultLog().inject("disk-replacement", machine);
      var copies = CopyCountCheck.take(context);
      machine.kill();
      machine.disk().wipe();
      machine.start();
      awaitHealthy(context, copies);
    }
  }

  /// "Add a node", "Remove" and "Replace a catalog member". The last seed stays.
  static void machineReplacement(FaultContext context) throws IOException, InterruptedException {
    FaultyMachine old = dispensable(context);
    context.faultLog().inject("machine-replacement", old);
    FaultyMachine added = context.rig().addLike(old);
    added.start();
    await(
        context,
        added + " to join",
        status -> status.nodes().stream().anyMatch(it -> it.id().equals(added.id())));
    var copies = CopyCountCheck.take(context);
    admin(context, "remove", old);
    context.rig().destroy(old);
    // Removal alone promises that every copy is elsewhere.
    fail(copies.check(context.rig().machines()));
  }

  /// "Add a node", "Drain" and "Undo any of these". A drained node's disk may go at once.
  static void drainAndActivate(FaultContext context) throws IOException, InterruptedException {
    FaultyMachine drained = context.rig().machines().getLast();
    context.faultLog().inject("drain-and-activate", drained);
    FaultyMachine added = context.rig().addLike(drained);
    added.start();
    await(
        context,
        added + " to join",
        status -> status.nodes().stream().anyMatch(it -> it.id().equals(added.id())));
    var copies = CopyCountCheck.take(context);
    admin(context, "drain", drained);
    drained.kill();
    drained.disk().wipe();
    fail(copies.check(context.rig().machines()));
    drained.start();
    admin(context, "activate", drained);
    awaitHealthy(context, copies);
  }

  /// "A replica stays `waiting`" and "Lost for good".
  static void lostForGood(FaultContext context) throws IOException, InterruptedException {
    FaultyMachine gone = dispensable(context);
    context.faultLog().inject("lost-for-good", gone);
    var copies = CopyCountCheck.take(context);
    context.rig().destroy(gone);
    FaultyMachine restarted = peerOf(context, gone);
    restarted.kill();
    restarted.start();
    awaitWaitingFor(context, restarted, gone);
    admin(context, "lost", gone, "--accept-risk");
    context.rig().addLike(gone).start();
    awaitHealthy(context, copies);
  }

  /// "Two disks of a group are gone". A batch that only those two held would be lost, as
  /// documented, so the second disk goes once the groups have committed without the first.
  static void twoDisksGone(FaultContext context) throws IOException, InterruptedException {
    FaultyMachine first = context.any(holders(context));
    FaultyMachine second = peerOf(context, first);
    context.faultLog().inject("two-disks-gone", List.of(first, second));
    second.kill();
    var copies = CopyCountCheck.take(context);
    first.kill();
    first.disk().wipe();
    second.disk().wipe();

    first.start();
    await(context, first + " to listen", _ -> answers(first, "/healthz"));
    admin(context, "lost", second, "--accept-risk");
    await(
        context,
        first + " to copy",
        status ->
            status.groups().allMatch(it -> it.leader().isPresent()) && answers(first, "/readyz"));
    second.start();
    admin(context, "activate", second);
    awaitHealthy(context, copies);
  }

  /// "Two replicas of a partition are down" and "A majority of the catalog is down".
  static void majorityDown(FaultContext context) throws IOException, InterruptedException {
    List<FaultyMachine> down = context.allBut(List.of(context.any(context.rig().machines())));
    context.faultLog().inject("majority-down", down);
    var copies = CopyCountCheck.take(context);
    down.forEach(FaultyMachine::kill);
    context.waitSeconds(2, 4);
    context.rig().restore();
    awaitHealthy(context, copies);
  }

  /// "A disk fills".
  static void diskFills(FaultContext context) throws IOException, InterruptedException {
    Fault.FULL_DISK.inject(context, context.any(holders(context)));
  }

  /// "Full disks". Nobody frees any space until a leader has handed over and, if there is a spare
  /// machine, its replicas have moved.
  static void diskNearlyFull(FaultContext context) throws IOException, InterruptedException {
    FaultyMachine full = context.leaderOf(context.any(context.status().partitions()));
    context.faultLog().inject("disk-nearly-full", full);
    full.controls().fillDisk(NEARLY_FULL_BYTES);
    await(
        context,
        full + " to hand over its partitions",
        status ->
            status.partitions().stream()
                .allMatch(it -> it.leader().filter(id -> !id.equals(full.id())).isPresent()));
    if (context.rig().machines().size() > 3) {
      await(
          context,
          "its replicas to move",
          status -> status.groupsOf(full.id()).stream().allMatch(it -> it.partition().isEmpty()));
    }
    var copies = CopyCountCheck.take(context);
    full.controls().freeDisk();
    awaitHealthy(context, copies);
  }

  /// "Backup and restore". The restored cluster, backed up in turn, must give the same drops.
  static void backupAndRestore(FaultContext context) throws IOException, InterruptedException {
    Path home =
        Files.createTempDirectory(context.damageable().directory().resolveSibling(""), "restore");
    context.faultLog().inject("backup-and-restore", home);
    ClusterStatus before = ClusterStatus.fetch(context.rig().operator());
    DepotProcess.run(
        "backup", "--url", context.any(context.rig().urls()), "--out", home.resolve("first"));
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
  static ClusterStatus awaitHealthy(FaultContext context, CopyCountCheck copies)
      throws IOException, InterruptedException {
    ClusterStatus status = await(context, "a healthy cluster", it -> it.state().equals("healthy"));
    fail(copies.check(status));
    return status;
  }

  static void awaitWaitingFor(FaultContext context, FaultyMachine restarted, FaultyMachine gone)
      throws IOException, InterruptedException {
    await(
        context,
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
      FaultContext context, String what, Predicate<ClusterStatus> condition)
      throws IOException, InterruptedException {
    String last = "no status";
    for (long end = System.nanoTime() + RecoveryCheck.LIMIT.toNanos(); System.nanoTime() < end; ) {
      try {
        ClusterStatus status = ClusterStatus.fetch(context.rig().operator());
        if (condition.test(status)) {
          context.faultLog().note("  waited for " + what);
          return status;
        }
        last = status.state() + " " + status.problems();
      } catch (IOException noStatus) {
        last = noStatus.toString();
      }
      Thread.sleep(POLL);
    }
    throw new BrokenPromiseException(RECOVERS.broken("timed out waiting for %s: %s", what, last));
  }

  /// Without the client, which asks nothing of a node that has not found its cluster.
  private static boolean answers(FaultyMachine machine, String path) {
    try {
      URLConnection probe = machine.url().resolve(path).toURL().openConnection();
      probe.setReadTimeout(PROBE_TIMEOUT_MILLIS);
      probe.getInputStream().close();
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  /// Runs `depot admin` against a node that serves.
  private static void admin(
      FaultContext context, String action, FaultyMachine machine, String... options)
      throws IOException, InterruptedException {
    URI url =
        context.allBut(List.of(machine)).stream()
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
    context.faultLog().note("  depot " + arguments);
  }

  private static List<FaultyMachine> holders(FaultContext context) {
    return context.rig().machines().stream().filter(it -> !context.groupsOf(it).isEmpty()).toList();
  }

  /// Another member of one of its groups.
  static FaultyMachine peerOf(FaultContext context, FaultyMachine machine) {
    return context.any(
        context.groupsOf(machine).stream()
            .flatMap(group -> group.replicas().stream())
            .filter(copy -> !copy.node().equals(machine.id()))
            .map(copy -> context.rig().machine(copy.node()))
            .toList());
  }

  /// A machine that may go for good: never the first, since new nodes need one seed.
  private static FaultyMachine dispensable(FaultContext context) {
    return holders(context).get(1);
  }

  private static void fail(Optional<Violation> violation) throws BrokenPromiseException {
    if (violation.isPresent()) {
      throw new BrokenPromiseException(violation.get());
    }
  }
}
