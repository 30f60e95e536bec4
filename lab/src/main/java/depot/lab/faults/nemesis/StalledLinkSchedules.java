package depot.lab.faults.nemesis;

import static depot.lab.faults.rig.FaultyNetwork.Ports.REPLICATION;

import depot.cluster.membership.ClusterStatus.Group;
import depot.lab.faults.history.Violation;
import depot.lab.faults.rig.FaultyLink;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.FaultyNetwork;
import depot.lab.faults.rig.FaultyNetwork.Impairment;
import depot.lab.faults.rig.ReplicaFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/// Links between replicas stall, and recover one by one. No byte is lost, no node stops and no disk
/// is damaged: old appends and requests for votes only arrive in an unlucky order.
final class StalledLinkSchedules {
  private static final int TURNS = 9;

  /// Gives the schedule time to see a candidate's new term before its request has passed.
  private static final FaultyLink SLOW = FaultyLink.slow(Duration.ofMillis(120));

  private StalledLinkSchedules() {}

  static void recoverInTurn(FaultContext context) throws IOException, InterruptedException {
    for (int turn = 0; turn < TURNS; turn++) {
      var recovery = new RecoveryCheck(context.rig(), context.traffic());
      Optional<Violation> violation = recovery.await();
      if (violation.isPresent()) {
        throw new BrokenPromiseException(violation.get());
      }
      FaultContext current = context.at(recovery.healthy().orElseThrow());
      Group group = current.any(current.status().partitions());
      GroupRoles roles = current.announce("stalled-links", GroupRoles.of(current, group));
      if (turn % 3 == 2) {
        inAnyOrder(current, roles);
      } else {
        appendBeforeVote(current, roles);
      }
    }
  }

  private static void inAnyOrder(FaultContext context, GroupRoles roles)
      throws InterruptedException {
    var stalls = new ArrayList<Impairment>();
    for (FaultyMachine caller : context.rig().machines()) {
      for (FaultyMachine callee : context.allBut(List.of(caller))) {
        stalls.add(context.rig().network().stall(caller, callee));
      }
    }
    context.traffic().sendWriteAndRead(roles.leader().url(), roles.partition());
    context.waitSeconds(0.5, 2);
    for (Impairment stall : context.shuffled(stalls)) {
      stall.close();
      context.waitSeconds(0, 3.0 / stalls.size());
    }
  }

  /// B stands for the next term, and C for one of its own. C then gets the old leader's append, and
  /// just after it B's request for a vote. It must not grant the vote and acknowledge the append.
  private static void appendBeforeVote(FaultContext context, GroupRoles roles)
      throws InterruptedException {
    FaultyNetwork network = context.rig().network();
    FaultyMachine a = roles.leader();
    FaultyMachine b = roles.b();
    FaultyMachine c = roles.c().getFirst();
    var files = new ReplicaFiles(b.disk(), "partition-" + roles.partition());
    Optional<String> termBefore = term(files);
    try (var _ = network.impair(List.of(b), List.of(c), REPLICATION, SLOW);
        var _ = network.stall(a, b);
        var _ = network.stall(b, a);
        var _ = network.stall(c, a);
        var _ = network.stall(c, b);
        var append = network.stall(a, c)) {
      long stalledNanos = System.nanoTime();
      context.traffic().sendWriteAndRead(a.url(), roles.partition());
      context.await(
          3, () -> term(files).filter(it -> !termBefore.equals(Optional.of(it))).isPresent());
      try (var _ = network.stall(b, c)) {
        // C stands one to two seconds after the stall began, and A steps down soon after that.
        double elapsed = (System.nanoTime() - stalledNanos) / 1e9;
        context.waitSeconds(Math.max(0, 1.6 - elapsed), Math.max(0, 2 - elapsed));
        append.close();
        context.waitSeconds(0.06, 0.1);
      }
      context.waitSeconds(2, 2.5);
    }
  }

  /// The line of the replica's stored term, unless its file is being replaced.
  private static Optional<String> term(ReplicaFiles files) {
    try {
      return Files.readAllLines(files.logDirectory().resolve("raft-meta")).stream()
          .filter(line -> line.startsWith("term="))
          .findFirst();
    } catch (IOException beingReplaced) {
      return Optional.empty();
    }
  }
}
