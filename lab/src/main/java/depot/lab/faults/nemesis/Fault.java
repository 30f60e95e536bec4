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

/// The single faults, which overlap at random. Each affects one machine, lasts some seconds, and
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
    void inject(FaultContext context, FaultyMachine victim)
        throws IOException, InterruptedException;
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

  void inject(FaultContext context, FaultyMachine victim) throws IOException, InterruptedException {
    context.faultLog().inject(toString(), victim);
    action.inject(context, victim);
    context.faultLog().note("  end of %s %s".formatted(this, victim));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static void kill(FaultContext context, FaultyMachine victim)
      throws IOException, InterruptedException {
    victim.kill();
    context.waitSeconds(0, 3);
    victim.start();
  }

  private static void stop(FaultContext context, FaultyMachine victim)
      throws IOException, InterruptedException {
    victim.stop();
    victim.start();
  }

  private static void pause(FaultContext context, FaultyMachine victim)
      throws IOException, InterruptedException {
    victim.pause();
    context.waitSeconds(0.5, 6);
    victim.resume();
  }

  /// A slow disk first, so that there is something to lose.
  private static void powerLoss(FaultContext context, FaultyMachine victim)
      throws IOException, InterruptedException {
    victim.controls().delaySyncs(Duration.ofMillis(context.random().nextInt(400)));
    context.waitSeconds(0.3, 0.8);
    try (var _ = context.isolate(victim)) {
      context.cutPower(List.of(victim));
      context.waitSeconds(0, 3);
    }
    victim.controls().syncAsUsual();
    victim.start();
  }

  private static void partition(FaultContext context, FaultyMachine victim)
      throws InterruptedException {
    List<FaultyMachine> side = sideOf(context, victim);
    try (var _ = context.cut(side, context.allBut(side), anyPorts(context), FaultyLink.CUT)) {
      context.waitSeconds(1, 6);
    }
  }

  private static void oneWayPartition(FaultContext context, FaultyMachine victim)
      throws InterruptedException {
    List<FaultyMachine> side = sideOf(context, victim);
    List<List<FaultyMachine>> ends = context.shuffled(List.of(side, context.allBut(side)));
    FaultyLink link = context.any(List.of(FaultyLink.CUT, FaultyLink.FIREWALLED));
    try (var cut = context.rig().network().impair(ends.get(0), ends.get(1), Ports.ALL, link)) {
      if (link.refusing()) {
        cut.breakConnections();
      }
      context.waitSeconds(1, 6);
    }
  }

  /// The victim is cut off from some machines, while the rest still reach both sides.
  private static void bridge(FaultContext context, FaultyMachine victim)
      throws InterruptedException {
    List<FaultyMachine> others = context.shuffled(context.allBut(List.of(victim)));
    List<FaultyMachine> lost = others.subList(0, 1 + context.random().nextInt(others.size() - 1));
    try (var _ = context.cut(List.of(victim), lost, Ports.ALL, FaultyLink.CUT)) {
      context.waitSeconds(2, 6);
    }
  }

  private static void delay(FaultContext context, FaultyMachine victim)
      throws InterruptedException {
    degrade(
        context,
        victim,
        FaultyLink.slow(Duration.ofMillis(context.any(List.of(20, 150, 600, 1_800)))));
  }

  private static void loss(FaultContext context, FaultyMachine victim) throws InterruptedException {
    degrade(context, victim, FaultyLink.lossy(context.any(List.of(0.05, 0.2, 0.5))));
  }

  private static void clockJump(FaultContext context, FaultyMachine victim)
      throws IOException, InterruptedException {
    long seconds =
        context.any(List.of(5L, 90L, 7_200L, 400 * 86_400L)) * context.any(List.of(-1, 1));
    try (var _ = context.traffic().clients().distrustClocks()) {
      victim.controls().offsetClock(Duration.ofSeconds(seconds));
      context.waitSeconds(1, 4);
      victim.controls().offsetClock(Duration.ZERO);
    }
  }

  private static void slowDisk(FaultContext context, FaultyMachine victim)
      throws InterruptedException {
    victim.controls().delaySyncs(Duration.ofMillis(context.any(List.of(50, 400, 2_500))));
    context.waitSeconds(1, 5);
    victim.controls().syncAsUsual();
  }

  /// Sometimes the node must also start on the full disk.
  private static void fullDisk(FaultContext context, FaultyMachine victim)
      throws IOException, InterruptedException {
    victim.controls().fillDisk(context.any(List.of(0, 0, 20_000, 3_000_000)));
    if (context.random().nextInt(3) == 0) {
      kill(context, victim);
    }
    context.waitSeconds(3, 7);
    victim.controls().freeDisk();
    victim.start();
  }

  private static void wipedDisk(FaultContext context, FaultyMachine victim)
      throws IOException, InterruptedException {
    victim.kill();
    victim.disk().wipe();
    context.waitSeconds(0, 2);
    victim.start();
  }

  /// The disk is from an earlier cluster with the same names and addresses.
  private static void foreignDisk(FaultContext context, FaultyMachine victim)
      throws IOException, InterruptedException {
    victim.kill();
    if (!victim.disk().replaceWithForeign()) {
      context.faultLog().note("  %s was in no earlier cluster, and is emptied".formatted(victim));
    }
    victim.start();
    context.waitSeconds(1, 4);
  }

  /// The copy is seconds old, or from some earlier round.
  private static void rolledBackDisk(FaultContext context, FaultyMachine victim)
      throws IOException, InterruptedException {
    if (context.random().nextBoolean() || !victim.disk().hasCopy()) {
      victim.disk().copy();
      context.waitSeconds(0.5, 3);
    }
    victim.kill();
    victim.disk().rollBack();
    victim.start();
  }

  private static void flippedBits(FaultContext context, FaultyMachine victim)
      throws IOException, InterruptedException {
    damageFiles(
        context,
        victim,
        "flipped",
        (file, offset) -> victim.disk().flipBit(file, offset, context.random().nextInt(Byte.SIZE)));
  }

  private static void failedReads(FaultContext context, FaultyMachine victim)
      throws IOException, InterruptedException {
    damageFiles(context, victim, "bad sector in", victim.disk()::addBadSector);
  }

  /// Damages one to four files, under a running node or a stopped one.
  private static void damageFiles(
      FaultContext context, FaultyMachine victim, String what, FileDamage damage)
      throws IOException, InterruptedException {
    context.await(10, victim.disk()::holdsReplicas);
    boolean running = context.random().nextBoolean();
    if (running) {
      victim.pause();
    } else {
      victim.kill();
    }
    for (int files = 1 + context.random().nextInt(4); files > 0; files--) {
      Optional<Path> file = victim.disk().anyFile(context.random());
      if (file.isPresent()) {
        int offset = context.random().nextInt(NodeDisk.usedBytes(file.get()));
        damage.apply(file.get(), offset);
        context
            .faultLog()
            .note(
                "  %s %s@%d".formatted(what, victim.disk().root().relativize(file.get()), offset));
      }
    }
    victim.resume();
    victim.start();
    context.waitSeconds(1, 2);
  }

  /// One to four syncs fail. The bytes that they dropped are lost at the next power loss, which
  /// follows soon half of the time.
  private static void failedSyncs(FaultContext context, FaultyMachine victim)
      throws IOException, InterruptedException {
    for (int syncs = 1 + context.random().nextInt(4); syncs > 0; syncs--) {
      String glob = context.any(List.of("*", "*/log_*", "!(*/log_*)"));
      boolean failed = context.await(5, victim.controls().failNextSync(glob));
      context
          .faultLog()
          .note("  a sync of %s %s".formatted(glob, failed ? "failed" : "did not come"));
    }
    victim.controls().failNoSyncs();
    context.waitSeconds(1, 4);
    if (context.random().nextBoolean()) {
      powerLoss(context, victim);
    }
  }

  private static void degrade(FaultContext context, FaultyMachine victim, FaultyLink link)
      throws InterruptedException {
    List<FaultyMachine> side = sideOf(context, victim);
    try (var _ = context.cut(side, context.allBut(side), Ports.ALL, link)) {
      context.waitSeconds(2, 5);
    }
  }

  /// The victim alone, or with one other.
  private static List<FaultyMachine> sideOf(FaultContext context, FaultyMachine victim) {
    return context.random().nextBoolean()
        ? List.of(victim)
        : List.of(victim, context.any(context.allBut(List.of(victim))));
  }

  private static Ports anyPorts(FaultContext context) {
    return context.any(List.of(Ports.ALL, Ports.ALL, Ports.REPLICATION, Ports.CALLS));
  }
}
