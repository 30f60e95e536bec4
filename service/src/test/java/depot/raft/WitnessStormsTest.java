package depot.raft;

import static depot.raft.TestGroup.eventually;
import static depot.raft.TestGroup.peers;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.SlowLinks.Link;
import depot.raft.TestGroup.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Groups with a witness under seeded storms. In each, one member's links hold their bytes back
/// while the others go on, and then another's. The third may restart on an old or empty disk.
/// Meanwhile commands to the witness are late, lost or repeated, and members may move.
///
/// The properties make a long run. The seed fixes the choices, but not the timing.
class WitnessStormsTest {
  private static final int STORMS_PER_GROUP = Integer.getInteger("witness.storms", 1);
  private static final int GROUPS = Integer.getInteger("witness.groups", 4);
  private static final long SEED = Long.getLong("witness.seed", 1);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  @Test
  void nothingThatWasAcknowledgedOrReadIsLost(@TempDir Path root) throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Boolean>> runs =
          IntStream.range(0, GROUPS)
              .mapToObj(i -> threads.submit(() -> play(root, SEED * 1000 + i)))
              .toList();
      for (Future<Boolean> run : runs) {
        run.get();
      }
    }
  }

  private static boolean play(Path root, long seed) throws Exception {
    var registry = new UnreliableRegistry(seed);
    registry.mayFence = false;
    try (var group = new TestGroup(root.resolve("seed-" + seed), 3, 5, Optional.of(registry));
        var links = new SlowLinks(group)) {
      group.switchToThreeDisks();
      eventually(() -> registry.record().adopted());
      for (Node spare : group.nodes().subList(3, 5)) {
        spare.start();
        links.attach(spare);
      }
      var traffic = new CheckedTraffic(group);
      var storms = new Storms(group, links, registry, traffic, new SplittableRandom(seed));
      try (traffic) {
        for (int i = 0; i < STORMS_PER_GROUP; i++) {
          storms.play(seed + i);
          assertThat(traffic.breach()).as("seed %s, storm %s", seed, i).isEmpty();
        }
        storms.settle();
        eventually(traffic::hasRead);
      }
      List<Node> members = storms.settle();
      group.assertNothingLost(members);
      members.forEach(traffic::checkAtEnd);
      assertThat(traffic.breach()).as("seed %s", seed).isEmpty();
      assertThat(registry.lossIsRecorded).as("seed %s records a loss", seed).isFalse();
    }
    return true;
  }

  private record Storms(
      TestGroup group,
      SlowLinks links,
      UnreliableRegistry registry,
      CheckedTraffic traffic,
      SplittableRandom random) {

    /// @param kind any four in a row have a restart and a mute member in every combination
    void play(long kind) throws Exception {
      boolean restarts = kind % 2 == 0;
      boolean mutes = kind / 2 % 2 == 0;
      var members = new ArrayList<>(settle());
      Collections.shuffle(members, random);
      Node first = members.get(0), second = members.get(1), third = members.get(2);
      registry.faultPercent = random.nextInt(3) * 15;
      if (random.nextInt(3) == 0) {
        beginMove(members);
      }
      if (random.nextBoolean()) {
        pick(members).requestCheckpoint();
      }

      if (mutes) {
        // It still gets entries, and so may reach the mark.
        links.of(first).forEach(it -> it.replies().hold());
        traffic.onlyReader = Optional.of(first);
        long marked = registry.record().witness().orElseThrow().markIndex();
        Stalls.happensWithin(
            PATIENCE, () -> registry.record().witness().orElseThrow().markIndex() > marked + 5);
      }
      links.of(first).forEach(Link::hold);
      Callable<Path> faultyDisk =
          random.nextInt(3) == 0 || !restarts ? third::wipe : third.backUp();
      int before = traffic.length();
      Stalls.happensWithin(PATIENCE, () -> traffic.length() > before + 5);

      if (random.nextBoolean()) {
        registry.successors =
            silent ->
                Optional.of(group.nodes().stream().filter(it -> !silent.contains(it.id())).toList())
                    .filter(rest -> rest.size() == 3)
                    .map(TestGroup::peers);
      }
      links.of(second).forEach(Link::hold);
      if (restarts) {
        third.stop();
        faultyDisk.call();
        traffic.expectToCatchUp(third);
        third.start();
        links.attach(third);
      }
      traffic.onlyReader = Optional.empty();
      if (restarts || random.nextBoolean()) {
        release(links.all().stream().filter(it -> !links.of(second).contains(it)).toList());
      }
      Thread.sleep(random.nextInt(1500, 4500));
      registry.successors = _ -> Optional.empty();
      release(List.copyOf(links.all()));
      registry.faultPercent = 0;
      group.nodes().forEach(Stalls::forgetDelays);
    }

    /// Ends any change of members, and waits until all three run, so that no disk is still faulty.
    List<Node> settle() {
      List<Node> members =
          group.leader().replica().status().members().stream()
              .limit(3)
              .map(it -> group.node(it.id()))
              .toList();
      if (members.size() < 3) {
        // That leader has stopped meanwhile.
        return settle();
      }
      for (Node node : group.nodes()) {
        node.knownMembers = peers(members);
        node.replica().updateKnownMembers(node.knownMembers);
      }
      group.changeMembers(members.toArray(Node[]::new));
      eventually(() -> members.stream().allMatch(it -> it.phase().running()));
      return members;
    }

    private void beginMove(List<Node> members) {
      var target = new ArrayList<>(members);
      target.set(
          random.nextInt(3),
          pick(group.nodes().stream().filter(it -> !members.contains(it)).toList()));
      var _ = group.leader().replica().changeMembers(peers(target), PATIENCE);
    }

    private void release(List<Link> held) throws InterruptedException {
      var order = new ArrayList<>(held);
      Collections.shuffle(order, random);
      for (Link link : order) {
        link.release();
        Thread.sleep(random.nextInt(30));
      }
    }

    private Node pick(List<Node> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }

  private static final class UnreliableRegistry extends MemoryFenceRegistry {
    private final Random random;
    volatile int faultPercent;

    UnreliableRegistry(long seed) {
      random = new Random(seed);
    }

    @Override
    @SuppressWarnings("UnsynchronizedOverridesSynchronized") // Commands must overtake each other.
    public Optional<FenceRecord> submit(FenceCommand command) {
      if (random.nextInt(100) >= faultPercent) {
        return super.submit(command);
      }
      Thread.startVirtualThread(() -> {
        pauseUpTo(6000);
        var _ = super.submit(command);
      });
      pauseUpTo(1000);
      Optional<FenceRecord> reply = random.nextBoolean() ? super.submit(command) : Optional.empty();
      pauseUpTo(1000);
      return reply;
    }

    private void pauseUpTo(int millis) {
      LockSupport.parkNanos(random.nextInt(millis) * 1_000_000L);
    }
  }
}
