package depot.lab.faults.nemesis;

import static depot.lab.faults.rig.FaultyNetwork.Ports.REPLICATION;

import depot.cluster.membership.ClusterStatus.Group;
import depot.lab.faults.rig.FaultyLink;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.FaultyNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/// Schedules in which a leader is deposed without knowing it, and is asked for the latest. Ratis's
/// own linearizable reads return stale data in the first two.
final class DeposedLeaderSchedules {
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(100);

  private DeposedLeaderSchedules() {}

  /// A leader steps down when replies stop. So its followers' last replies come late, one after the
  /// other, and it still believes that it leads for a second or two after it is replaced. Meanwhile
  /// the next one takes writes.
  static void partitioned(FaultContext context) throws InterruptedException {
    FaultyMachine catalogLeader = context.leaderOf(context.status().catalog());
    Group group =
        context.shuffled(context.status().partitions()).stream()
            .min(Comparator.comparing(it -> context.leaderOf(it).equals(catalogLeader)))
            .orElseThrow();
    GroupRoles roles = context.announce("partitioned-ex-leader", GroupRoles.of(context, group));
    FaultyNetwork network = context.rig().network();
    List<FaultyMachine> followers = context.allBut(roles.a());
    try (var _ =
            network.impair(
                followers, roles.a(), REPLICATION, FaultyLink.slow(Duration.ofSeconds(1)));
        var _ =
            network.impair(
                roles.c(), roles.a(), REPLICATION, FaultyLink.slow(Duration.ofSeconds(2)))) {
      context.waitSeconds(0.1, 0.2);
      try (var _ = network.impair(roles.a(), followers, REPLICATION, FaultyLink.CUT)) {
        for (int request = 0; request < 40; request++) {
          for (FaultyMachine member : List.of(roles.leader(), roles.b(), roles.c().getFirst())) {
            context.traffic().sendWriteAndRead(member.url(), roles.partition());
          }
          context.traffic().askForPlan(roles.leader().url());
          Thread.sleep(REQUEST_INTERVAL);
        }
      }
    }
  }

  /// The requests wait in its sockets, so they are the first thing that it sees on waking.
  static void paused(FaultContext context) throws IOException, InterruptedException {
    GroupRoles roles =
        context.announce("paused-ex-leader", GroupRoles.of(context, context.status().catalog()));
    try (var _ = roles.cutReplication(List.of(roles.leader()))) {
      roles.leader().pause();
      roles.commit();
      for (int request = 0; request < 20; request++) {
        context.traffic().sendWriteAndRead(roles.leader().url(), roles.partition());
      }
      context.waitSeconds(0.2, 0.3);
      roles.leader().resume();
      context.waitSeconds(1, 2);
    }
  }

  /// The next leader replaces the entries that this one could not commit. Then its power fails, and
  /// they come back, because Ratis does not sync a truncation.
  static void replacedTail(FaultContext context) throws IOException, InterruptedException {
    GroupRoles roles =
        context.announce(
            "replaced-tail", GroupRoles.of(context, context.any(context.status().partitions())));
    try (var _ = roles.cutReplication(roles.a())) {
      context.traffic().sendWriteAndRead(roles.leader().url(), roles.partition());
      roles.commit();
    }
    context.waitSeconds(1, 3);
    context.cutPower(roles.a());
  }

  /// By default, Ratis closes permanently after a pause of a minute.
  static void pausedForLong(FaultContext context) throws IOException, InterruptedException {
    FaultyMachine victim = context.any(context.rig().machines());
    context.faultLog().inject("long-pause", victim);
    victim.pause();
    context.waitSeconds(65, 70);
  }
}
