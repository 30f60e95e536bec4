package depot.lab.faults.nemesis;

import depot.lab.faults.rig.FaultyMachine;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/// Every kind of [Fault] once, in a random order, up to three at a time.
final class RandomFaults {
  private record Blow(Fault fault, FaultyMachine victim, FaultContext scene) {}

  private RandomFaults() {}

  static void rage(FaultContext scene) throws IOException, InterruptedException {
    Deque<Blow> blows = new ArrayDeque<>();
    for (Fault fault : scene.shuffled(List.of(Fault.values()))) {

      FaultyMachine victim =
          fault.damagesDisk() ? scene.fragile() : scene.any(scene.rig().machines());
      blows.add(new Blow(fault, victim, scene.split()));
    }
    var busy = new ArrayList<FaultyMachine>();
    var lanes = new ArrayList<Callable<Boolean>>();
    for (int lane = 2 + scene.random().nextInt(2); lane > 0; lane--) {
      lanes.add(() -> deal(blows, busy));
    }
    try (var threads = Executors.newCachedThreadPool()) {
      for (Future<Boolean> lane : threads.invokeAll(lanes)) {
        lane.get();
      }
    } catch (ExecutionException failure) {
      throw new IOException("a fault could not be injected", failure.getCause());
    }
  }

  /// Two faults never hold the same machine at once, for one would end the other.
  private static boolean deal(Deque<Blow> blows, List<FaultyMachine> busy)
      throws IOException, InterruptedException {
    while (true) {
      Blow blow;
      synchronized (blows) {
        blow = blows.stream().filter(next -> !busy.contains(next.victim)).findFirst().orElse(null);
        if (blow == null) {
          return true;
        }
        blows.remove(blow);
        busy.add(blow.victim);
      }
      blow.fault.strike(blow.scene, blow.victim);
      blow.scene.waitSeconds(0, 1.5);
      synchronized (blows) {
        busy.remove(blow.victim);
      }
    }
  }
}
