package depot.lab.faults.nemesis;

import static depot.lab.faults.rig.FaultyNetwork.Ports.ALL;
import static depot.lab.faults.rig.FaultyNetwork.Ports.REPLICATION;

import depot.cluster.membership.ClusterStatus.Copy;
import depot.cluster.membership.ClusterStatus.Group;
import depot.lab.faults.rig.FaultyLink;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.FaultyNetwork;
import depot.runtime.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/// Schedules for what makes a failover quick: takeovers, handovers from a slow disk, hedged calls
/// and pins that need no leader.
final class FailoverSchedules {
  /// A partition then differs from the catalog, and has no witness yet.
  static final int MIN_MACHINES_FOR_PIN = 4;

  private static final int FREEZES = 12;
  private static final Duration ONE_WAY_BETWEEN_ZONES = Duration.ofMillis(25);
  private static final Duration SLOW_SYNC = Duration.ofMillis(2_500);

  private FailoverSchedules() {}

  /// Each freeze lasts about as long as a takeover, so a leader wakes before, during or just after
  /// the election of its successor. In half of the rounds the machines are far apart.
  static void briefFreezes(FaultContext context) throws IOException, InterruptedException {
    List<FaultyMachine> all = context.rig().machines();
    FaultyLink link =
        context.any(List.of(FaultyLink.SOUND, FaultyLink.slow(ONE_WAY_BETWEEN_ZONES)));
    try (var _ = context.rig().network().impair(all, all, ALL, link)) {
      for (int freeze = 0; freeze < FREEZES; freeze++) {
        FaultyMachine victim = context.any(all);
        context.faultLog().inject("brief-freeze", victim);
        victim.pause();
        context.traffic().askForPlan(context.any(all).url());
        context.waitSeconds(0.2, 0.9);
        victim.resume();
        context.waitSeconds(0, 0.6);
      }
    }
  }

  /// The leader hands over with entries that it has not synced, and then loses them.
  static void slowLeaderLosesPower(FaultContext context) throws IOException, InterruptedException {
    Group group = context.any(context.groupsOf(context.any(context.rig().machines())));
    GroupRoles roles = context.announce("slow-leader-loses-power", GroupRoles.of(context, group));
    roles.leader().controls().delaySyncs(SLOW_SYNC);
    roles.commit();
    context.waitSeconds(0, 1);
    context.cutPower(List.of(roles.leader()));
  }

  /// A acknowledges a batch that B holds and C lacks, and B never hears that it is committed. The
  /// two can then reach each other only for calls, so they elect nobody, and a plan can pin the
  /// partition only by asking them. They have applied the same version, which is stale.
  ///
  /// They are asked only once A has stepped down, so the cut outlasts that. The plan also needs the
  /// catalog, which the cut stops unless it has a member outside the partition.
  static void pinWithoutLeader(FaultContext context) throws InterruptedException {
    FaultyMachine catalogLeader = context.leaderOf(context.status().catalog());
    List<String> catalog = nodesOf(context.status().catalog());
    Group group =
        context.shuffled(context.status().partitions()).stream()
            .min(
                Comparator.comparing((Group it) -> nodesOf(it).containsAll(catalog))
                    .thenComparing(it -> context.leaderOf(it).equals(catalogLeader)))
            .orElseThrow();
    GroupRoles roles = context.announce("pin-without-leader", GroupRoles.of(context, group));
    FaultyNetwork network = context.rig().network();
    List<FaultyMachine> b = List.of(roles.b());
    try (var _ = context.cut(b, roles.c(), REPLICATION, FaultyLink.CUT);
        var _ = network.impair(roles.a(), roles.c(), REPLICATION, FaultyLink.CUT);
        var _ =
            network.impair(b, roles.a(), REPLICATION, FaultyLink.slow(Duration.ofMillis(200)))) {
      context.traffic().sendWriteAndRead(roles.leader().url(), roles.partition());
      context.waitSeconds(0.1, 0.15);
      try (var _ = network.impair(roles.a(), b, REPLICATION, FaultyLink.CUT)) {
        for (int request = 0; request < 10; request++) {
          context.waitSeconds(0.2, 0.4);
          context.traffic().askForPlan(roles.b().url());
        }
        Thread.sleep(Timing.Raft.QUORUM_TIMEOUT);
      }
    }
  }

  private static List<String> nodesOf(Group group) {
    return group.replicas().stream().map(Copy::node).toList();
  }
}
