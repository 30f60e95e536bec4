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
  private static final Duration PESTERING = Duration.ofMillis(100);

  private DeposedLeaderSchedules() {}

  /// A leader steps down when replies stop. So its followers' last replies come late, one after the
  /// other, and it outlives its term by a second or two. Meanwhile the next one takes writes.
  static void partitioned(FaultContext scene) throws InterruptedException {
    FaultyMachine catalogLeader = scene.leaderOf(scene.status().catalog());
    Group group =
        scene.shuffled(scene.status().partitions()).stream()
            .min(Comparator.comparing(it -> scene.leaderOf(it).equals(catalogLeader)))
            .orElseThrow();
    GroupRoles cast = scene.announce("partitioned-ex-leader", GroupRoles.of(scene, group));
    FaultyNetwork network = scene.rig().network();
    List<FaultyMachine> followers = scene.allBut(cast.a());
    try (var _ =
            network.impair(
                followers, cast.a(), REPLICATION, FaultyLink.slow(Duration.ofSeconds(1)));
        var _ =
            network.impair(
                cast.c(), cast.a(), REPLICATION, FaultyLink.slow(Duration.ofSeconds(2)))) {
      scene.waitSeconds(0.1, 0.2);
      try (var _ = network.impair(cast.a(), followers, REPLICATION, FaultyLink.CUT)) {
        for (int request = 0; request < 40; request++) {
          for (FaultyMachine member : List.of(cast.leader(), cast.b(), cast.c().getFirst())) {
            scene.load().pester(member.url(), cast.partition());
          }
          scene.load().askForPlan(cast.leader().url());
          Thread.sleep(PESTERING);
        }
      }
    }
  }

  /// The requests wait in its sockets, so they are the first thing that it sees on waking.
  static void paused(FaultContext scene) throws IOException, InterruptedException {
    GroupRoles cast =
        scene.announce("paused-ex-leader", GroupRoles.of(scene, scene.status().catalog()));
    try (var _ = cast.estrange(List.of(cast.leader()))) {
      cast.leader().pause();
      cast.commit();
      for (int request = 0; request < 20; request++) {
        scene.load().pester(cast.leader().url(), cast.partition());
      }
      scene.waitSeconds(0.2, 0.3);
      cast.leader().resume();
      scene.waitSeconds(1, 2);
    }
  }

  /// The next leader replaces the entries that this one could not commit. Then its power fails, and
  /// they come back, for Ratis does not sync a truncation.
  static void replacedTail(FaultContext scene) throws IOException, InterruptedException {
    GroupRoles cast =
        scene.announce(
            "replaced-tail", GroupRoles.of(scene, scene.any(scene.status().partitions())));
    try (var _ = cast.estrange(cast.a())) {
      scene.load().pester(cast.leader().url(), cast.partition());
      cast.commit();
    }
    scene.waitSeconds(1, 3);
    scene.cutPower(cast.a());
  }

  /// By default, Ratis closes for good after a pause of a minute.
  static void pausedForLong(FaultContext scene) throws IOException, InterruptedException {
    FaultyMachine victim = scene.any(scene.rig().machines());
    scene.tally().inject("long-pause", victim);
    victim.pause();
    scene.waitSeconds(65, 70);
  }
}
