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
  private record PendingFault(Fault fault, FaultyMachine victim, FaultContext context) {}

  private RandomFaults() {}

  static void run(FaultContext context) throws IOException, InterruptedException {
    Deque<PendingFault> queue = new ArrayDeque<>();
    for (Fault fault : context.shuffled(List.of(Fault.values()))) {

      FaultyMachine victim =
          fault.damagesDisk() ? context.damageable() : context.any(context.rig().machines());
      queue.add(new PendingFault(fault, victim, context.split()));
    }
    var busy = new ArrayList<FaultyMachine>();
    var lanes = new ArrayList<Callable<Boolean>>();
    for (int lane = 2 + context.random().nextInt(2); lane > 0; lane--) {
      lanes.add(() -> injectAll(queue, busy));
    }
    try (var threads = Executors.newCachedThreadPool()) {
      for (Future<Boolean> lane : threads.invokeAll(lanes)) {
        lane.get();
      }
    } catch (ExecutionException failure) {
      throw new IOException("a fault could not be injected", failure.getCause());
    }
  }

  /// Two faults never affect the same machine at once, because one would end the other.
  private static boolean injectAll(Deque<PendingFault> queue, List<FaultyMachine> busy)
      throws IOException, InterruptedException {
    while (true) {
      PendingFault pending;
      synchronized (queue) {
        pending =
            queue.stream().filter(next -> !busy.contains(next.victim)).findFirst().orElse(null);
        if (pending == null) {
          return true;
        }
        queue.remove(pending);
        busy.add(pending.victim);
      }
      pending.fault.inject(pending.context, pending.victim);
      pending.context.waitSeconds(0, 1.5);
      synchronized (queue) {
        busy.remove(pending.victim);
      }
    }
  }
}
