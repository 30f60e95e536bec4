package depot.lab.faults.nemesis;

import depot.lab.faults.rig.FaultyLink;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.FaultyNetwork.Ports;
import depot.lab.faults.rig.NodeDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/// The single faults, which overlap at random. Each strikes one machine, lasts some seconds, and
/// ends with that machine switched on and its hardware sound.
enum Fault {
  KILL(Fault::kill),
  STOP(Fault::stop),
  PAUSE(Fault::pause),
  POWER_LOSS(Fault::powerLoss),
  PARTITION(Fault::partition),
  ONE_WAY_PARTITION(Fault::oneWayPartition),
  BRIDGE(Fault::bridge),
  DELAY(Fault::delay),
  LOSS(Fault::loss),
  CLOCK_JUMP(Fault::clockJump),
  SLOW_DISK(Fault::slowDisk),
  FULL_DISK(Fault::fullDisk),
  WIPED_DISK(Fault::wipedDisk),
  ROLLED_BACK_DISK(Fault::rolledBackDisk),
  FOREIGN_DISK(Fault::foreignDisk),
  FLIPPED_BITS(Fault::flippedBits),
  FAILED_READS(Fault::failedReads),
  FAILED_SYNCS(Fault::failedSyncs);

  private interface Action {
    void strike(FaultContext scene, FaultyMachine victim) throws IOException, InterruptedException;
  }

  private interface FileDamage {
    void apply(Path file, long offset) throws IOException;
  }

  @SuppressWarnings("ImmutableEnumChecker")
  private final Action action;

  Fault(Action action) {
    this.action = action;
  }

  boolean damagesDisk() {
    return this == WIPED_DISK
        || this == ROLLED_BACK_DISK
        || this == FOREIGN_DISK
        || this == FLIPPED_BITS
        || this == FAILED_READS
        || this == FAILED_SYNCS;
  }

  void strike(FaultContext scene, FaultyMachine victim) throws IOException, InterruptedException {
    scene.tally().inject(toString(), victim);
    action.strike(scene, victim);
    scene.tally().note("  end of %s %s".formatted(this, victim));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static void kill(FaultContext scene, FaultyMachine victim)
      throws IOException, InterruptedException {
    victim.kill();
    scene.waitSeconds(0, 3);
    victim.start();
  }

  private static void stop(FaultContext scene, FaultyMachine victim)
      throws IOException, InterruptedException {
    victim.stop();
    victim.start();
  }

  private static void pause(FaultContext scene, FaultyMachine victim)
      throws IOException, InterruptedException {
    victim.pause();
    scene.waitSeconds(0.5, 6);
    victim.resume();
  }

  /// A slow disk first, so that there is something to lose.
  private static void powerLoss(FaultContext scene, FaultyMachine victim)
      throws IOException, InterruptedException {
    victim.dials().delaySyncs(Duration.ofMillis(scene.random().nextInt(400)));
    scene.waitSeconds(0.3, 0.8);
    try (var _ = scene.isolate(victim)) {
      scene.cutPower(List.of(victim));
      scene.waitSeconds(0, 3);
    }
    victim.dials().syncAsUsual();
    victim.start();
  }

  private static void partition(FaultContext scene, FaultyMachine victim)
      throws InterruptedException {
    List<FaultyMachine> side = sideOf(scene, victim);
    try (var _ = scene.cut(side, scene.allBut(side), anyPorts(scene), FaultyLink.CUT)) {
      scene.waitSeconds(1, 6);
    }
  }

  private static void oneWayPartition(FaultContext scene, FaultyMachine victim)
      throws InterruptedException {
    List<FaultyMachine> side = sideOf(scene, victim);
    List<List<FaultyMachine>> ends = scene.shuffled(List.of(side, scene.allBut(side)));
    FaultyLink link = scene.any(List.of(FaultyLink.CUT, FaultyLink.FIREWALLED));
    try (var cut = scene.rig().network().impair(ends.get(0), ends.get(1), Ports.ALL, link)) {
      if (link.refusing()) {
        cut.breakConnections();
      }
      scene.waitSeconds(1, 6);
    }
  }

  /// The victim loses some machines, and the rest still reach both.
  private static void bridge(FaultContext scene, FaultyMachine victim) throws InterruptedException {
    List<FaultyMachine> others = scene.shuffled(scene.allBut(List.of(victim)));
    List<FaultyMachine> lost = others.subList(0, 1 + scene.random().nextInt(others.size() - 1));
    try (var _ = scene.cut(List.of(victim), lost, Ports.ALL, FaultyLink.CUT)) {
      scene.waitSeconds(2, 6);
    }
  }

  private static void delay(FaultContext scene, FaultyMachine victim) throws InterruptedException {
    degrade(
        scene, victim, FaultyLink.slow(Duration.ofMillis(scene.any(List.of(20, 150, 600, 1_800)))));
  }

  private static void loss(FaultContext scene, FaultyMachine victim) throws InterruptedException {
    degrade(scene, victim, FaultyLink.lossy(scene.any(List.of(0.05, 0.2, 0.5))));
  }

  private static void clockJump(FaultContext scene, FaultyMachine victim)
      throws IOException, InterruptedException {
    long seconds = scene.any(List.of(5L, 90L, 7_200L, 400 * 86_400L)) * scene.any(List.of(-1, 1));
    try (var _ = scene.load().clients().distrustClocks()) {
      victim.dials().offsetClock(Duration.ofSeconds(seconds));
      scene.waitSeconds(1, 4);
      victim.dials().offsetClock(Duration.ZERO);
    }
  }

  private static void slowDisk(FaultContext scene, FaultyMachine victim)
      throws InterruptedException {
    victim.dials().delaySyncs(Duration.ofMillis(scene.any(List.of(50, 400, 2_500))));
    scene.waitSeconds(1, 5);
    victim.dials().syncAsUsual();
  }

  /// Sometimes the node must also start on the full disk.
  private static void fullDisk(FaultContext scene, FaultyMachine victim)
      throws IOException, InterruptedException {
    victim.dials().fillDisk(scene.any(List.of(0, 0, 20_000, 3_000_000)));
    if (scene.random().nextInt(3) == 0) {
      kill(scene, victim);
    }
    scene.waitSeconds(3, 7);
    victim.dials().freeDisk();
    victim.start();
  }

  private static void wipedDisk(FaultContext scene, FaultyMachine victim)
      throws IOException, InterruptedException {
    victim.kill();
    victim.disk().wipe();
    scene.waitSeconds(0, 2);
    victim.start();
  }

  /// The disk is from an earlier cluster with the same names and addresses.
  private static void foreignDisk(FaultContext scene, FaultyMachine victim)
      throws IOException, InterruptedException {
    victim.kill();
    if (!victim.disk().replaceWithForeign()) {
      scene.tally().note("  %s was in no earlier cluster, and is emptied".formatted(victim));
    }
    victim.start();
    scene.waitSeconds(1, 4);
  }

  /// The copy is seconds old, or from some earlier round.
  private static void rolledBackDisk(FaultContext scene, FaultyMachine victim)
      throws IOException, InterruptedException {
    if (scene.random().nextBoolean() || !victim.disk().hasCopy()) {
      victim.disk().copy();
      scene.waitSeconds(0.5, 3);
    }
    victim.kill();
    victim.disk().rollBack();
    victim.start();
  }

  private static void flippedBits(FaultContext scene, FaultyMachine victim)
      throws IOException, InterruptedException {
    damageFiles(
        scene,
        victim,
        "flipped",
        (file, offset) -> victim.disk().flipBit(file, offset, scene.random().nextInt(Byte.SIZE)));
  }

  private static void failedReads(FaultContext scene, FaultyMachine victim)
      throws IOException, InterruptedException {
    damageFiles(scene, victim, "bad sector in", victim.disk()::addBadSector);
  }

  /// Damages one to four files, under a running node or a stopped one.
  private static void damageFiles(
      FaultContext scene, FaultyMachine victim, String what, FileDamage damage)
      throws IOException, InterruptedException {
    scene.await(10, victim.disk()::holdsReplicas);
    boolean running = scene.random().nextBoolean();
    if (running) {
      victim.pause();
    } else {
      victim.kill();
    }
    for (int files = 1 + scene.random().nextInt(4); files > 0; files--) {
      Optional<Path> file = victim.disk().anyFile(scene.random());
      if (file.isPresent()) {
        int offset = scene.random().nextInt(NodeDisk.usedBytes(file.get()));
        damage.apply(file.get(), offset);
        scene
            .tally()
            .note(
                "  %s %s@%d".formatted(what, victim.disk().root().relativize(file.get()), offset));
      }
    }
    victim.resume();
    victim.start();
    scene.waitSeconds(1, 2);
  }

  /// One to four syncs fail. The bytes that they dropped are lost at the next power loss, which
  /// follows soon half of the time.
  private static void failedSyncs(FaultContext scene, FaultyMachine victim)
      throws IOException, InterruptedException {
    for (int syncs = 1 + scene.random().nextInt(4); syncs > 0; syncs--) {
      String glob = scene.any(List.of("*", "*/log_*", "!(*/log_*)"));
      boolean failed = scene.await(5, victim.dials().failNextSync(glob));
      scene.tally().note("  a sync of %s %s".formatted(glob, failed ? "failed" : "did not come"));
    }
    victim.dials().failNoSyncs();
    scene.waitSeconds(1, 4);
    if (scene.random().nextBoolean()) {
      powerLoss(scene, victim);
    }
  }

  private static void degrade(FaultContext scene, FaultyMachine victim, FaultyLink link)
      throws InterruptedException {
    List<FaultyMachine> side = sideOf(scene, victim);
    try (var _ = scene.cut(side, scene.allBut(side), Ports.ALL, link)) {
      scene.waitSeconds(2, 5);
    }
  }

  /// The victim alone, or with one other.
  private static List<FaultyMachine> sideOf(FaultContext scene, FaultyMachine victim) {
    return scene.random().nextBoolean()
        ? List.of(victim)
        : List.of(victim, scene.any(scene.allBut(List.of(victim))));
  }

  private static Ports anyPorts(FaultContext scene) {
    return scene.any(List.of(Ports.ALL, Ports.ALL, Ports.REPLICATION, Ports.CALLS));
  }
}
