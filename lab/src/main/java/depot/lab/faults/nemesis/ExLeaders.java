package depot.lab.faults.nemesis;

import depot.lab.faults.rig.Link;
import depot.lab.faults.rig.Machine;
import depot.lab.faults.rig.Network.Ports;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/// Schedules in which a leader is deposed without knowing it, and is asked for the latest. Ratis's
/// own linearizable reads return stale data in the first two.
final class ExLeaders {
  private static final Duration PESTERING = Duration.ofMillis(40);

  private ExLeaders() {}

  static void partitioned(Scene scene) throws InterruptedException {
    Cast cast = scene.announce("partitioned-ex-leader", Cast.of(scene, scene.status().catalog()));
    List<Machine> leader = List.of(cast.leader());
    // The last replies come late, so that the leader outlives its term by as much as it can.
    var late = Link.slow(Duration.ofSeconds(1));
    try (var _ =
        scene.rig().network().impair(scene.allBut(leader), leader, Ports.REPLICATION, late)) {
      scene.waitSeconds(0.5, 1);
      try (var _ =
          scene.rig().network().impair(leader, scene.allBut(leader), Ports.REPLICATION, Link.CUT)) {
        for (int request = 0; request < 100; request++) {
          scene.load().pester(cast.leader().url(), cast.partition());
          Thread.sleep(PESTERING);
        }
      }
    }
  }

  /// The requests wait in its sockets, so they are the first thing that it sees on waking.
  static void paused(Scene scene) throws IOException, InterruptedException {
    Cast cast = scene.announce("paused-ex-leader", Cast.of(scene, scene.status().catalog()));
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

  /// By default, Ratis closes for good after a pause of a minute.
  static void pausedForLong(Scene scene) throws IOException, InterruptedException {
    Machine victim = scene.any(scene.rig().machines());
    scene.tally().inject("long-pause", victim);
    victim.pause();
    scene.waitSeconds(65, 70);
  }
}
