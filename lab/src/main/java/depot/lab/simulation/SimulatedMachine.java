package depot.lab.simulation;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A host: its disk, its process of the moment, and the faults that slow it.
final class SimulatedMachine {
  private static final long MIN_SYNC_NANOS = 200_000;
  private static final long MAX_SYNC_NANOS = 3_000_000;

  /// While a machine is starved, its threads wait this many times as long for a core.
  private static final int STARVATION_FACTOR = 200;

  private final EventLoop loop;
  private final SimulatedNetwork network;
  private final String name;
  private final int zone;
  private final List<Duration> syncDelays = new ArrayList<>();
  private final SimulatedDisk disk;
  private SimulatedProcess process;
  private boolean powered = true;
  private int starvations;

  /// How far its time of day is wrong.
  long clockOffsetNanos;

  /// The server of the process, once it listens.
  @Nullable SimulatedHttpServer listener;

  /// The replicas of the process, once it has found its cluster.
  @Nullable SimulatedReplication replication;

  /// Absent where calls and connections cost nothing.
  @Nullable SimulatedProcessor processor;

  SimulatedMachine(EventLoop loop, SimulatedNetwork network, String name, int zone) {
    this.loop = loop;
    this.network = network;
    this.name = name;
    this.zone = zone;
    disk = new SimulatedDisk(Path.of(name));
    process = new SimulatedProcess(loop, this);
  }

  String name() {
    return name;
  }

  int zone() {
    return zone;
  }

  SimulatedNetwork network() {
    return network;
  }

  SimulatedDisk disk() {
    return disk;
  }

  SimulatedProcess process() {
    return process;
  }

  /// A machine without power is silent. One whose process is dead refuses connections.
  boolean isPowered() {
    return powered;
  }

  void kill(boolean cutPower) {
    powered = !cutPower;
    listener = null;
    replication = null;
    process.kill();
  }

  /// Returns a new process, once the last has been killed.
  SimulatedProcess boot() {
    powered = true;
    process = new SimulatedProcess(loop, this);
    return process;
  }

  /// While any is listed, a sync takes up to that much longer.
  List<Duration> syncDelays() {
    return syncDelays;
  }

  long syncNanos() {
    return loop.random().nextLong(MIN_SYNC_NANOS, MAX_SYNC_NANOS)
        + syncDelays.stream().mapToLong(delay -> loop.random().nextLong(delay.toNanos())).sum();
  }

  /// Returns the action that ends it.
  Runnable starve() {
    starvations++;
    return () -> starvations--;
  }

  long slowed(long nanos) {
    return starvations > 0 ? STARVATION_FACTOR * nanos : nanos;
  }

  @Override
  public String toString() {
    return name;
  }
}
