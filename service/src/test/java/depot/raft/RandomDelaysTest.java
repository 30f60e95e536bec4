package depot.raft;

import static depot.raft.Stalls.division;
import static depot.raft.Stalls.running;
import static depot.raft.TestGroup.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.SlowLinks.Link;
import depot.raft.SlowLinks.Valve;
import depot.raft.TestGroup.Node;
import depot.raft.ratis.RunningReplica;
import depot.raft.storage.Checkpoint;
import depot.raft.storage.LogFile;
import depot.store.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.ratis.server.DivisionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Several groups at once, each under seeded storms: links hold bytes back and recover in a random
/// order, and leaders hand over. Every replica is asked to write all the time. In half of the
/// groups disks are also slow, threads of elections stall, members move and take checkpoints, and
/// nodes restart, some on an old or empty disk. Half of those have fences.
///
/// `lab/storms` makes a long run. The seed fixes the choices, but not the timing.
class RandomDelaysTest {
  private static final int STORMS_PER_GROUP = Integer.getInteger("delays.storms", 12);
  private static final int GROUPS = Integer.getInteger("delays.groups", 8);
  private static final long SEED = Long.getLong("delays.seed", 1);
  // Gains twice as many storms of links alone; whether they find more was not measured. Off,
  // because it leaves out restarts and faulty disks. Turn it on to look for a race like that of
  // journal/bugs/vote-during-append.md.
  private static final boolean ONLY_LINKS = "links".equals(System.getProperty("delays.only"));
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /// The first of each group, by its seed.
  private final Map<Long, String> breaches = new ConcurrentHashMap<>();

  private final AtomicInteger storms = new AtomicInteger();
  private final AtomicInteger acknowledgments = new AtomicInteger();
  private final AtomicInteger diskChecks = new AtomicInteger();
  private final AtomicInteger restarts = new AtomicInteger();
  private final AtomicInteger fences = new AtomicInteger();

  @Test
  void everyAcknowledgedEntryIsInItsPlaceOnEveryMember(@TempDir Path root) throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Boolean>> runs =
          IntStream.range(0, GROUPS)
              .mapToObj(i -> threads.submit(() -> new Run(SEED * 1000 + i).play(root)))
              .toList();
      for (Future<Boolean> run : runs) {
        run.get();
      }
    }
    System.out.printf(
        "%s storms, %s restarts, %s fences, %s acknowledgments, %s checked on the disks%n",
        storms, restarts, fences, acknowledgments, diskChecks);
    assertThat(breaches).as("after %s storms", storms).isEmpty();
    assertThat(diskChecks).hasPositiveValue();
  }

  /// One group's storms, and what it has acknowledged.
  private final class Run {
    private final long seed;
    private final Random random;
    private final Random stallRandom;
    private final boolean onlyLinks;
    private final Optional<FenceRegistry> registry;
    private final AtomicBoolean checkingDisks = new AtomicBoolean();

    /// The last storm in which each node's disk was put back or emptied.
    private final Map<Node, Integer> faultyInStorm = new ConcurrentHashMap<>();

    /// By the place in the history that the reply named.
    private final Map<Integer, String> acknowledged = new ConcurrentHashMap<>();

    private final Map<Long, String> leaders = new ConcurrentHashMap<>();
    private final Set<RunningReplica> slowed = ConcurrentHashMap.newKeySet();
    private final Map<Node, Long> diskBusyUntil = new ConcurrentHashMap<>();
    private volatile boolean stormy;
    private volatile boolean over;
    private final AtomicInteger storm = new AtomicInteger();

    Run(long seed) {
      this.seed = seed;
      this.random = new Random(seed);
      this.stallRandom = new Random(~seed);
      this.onlyLinks = ONLY_LINKS || seed % 2 == 0;
      var catalog = new MemoryFenceRegistry();
      catalog.delays =
          command -> {
            if (command instanceof FenceCommand.SetFence) {
              fences.incrementAndGet();
            }
            return false;
          };
      this.registry = !onlyLinks && seed % 4 == 3 ? Optional.of(catalog) : Optional.empty();
    }

    boolean play(Path root) throws Exception {
      try (var group = new TestGroup(root.resolve("seed-" + seed), 3, onlyLinks ? 3 : 4, registry);
          var links = new SlowLinks(group);
          var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        try {
          List<Node> members = new CopyOnWriteArrayList<>(group.nodes().subList(0, 3));
          for (Node spare : group.nodes().subList(3, group.nodes().size())) {
            spare.start();
            links.attach(spare);
          }
          group.nodes().forEach(node -> threads.execute(() -> write(group, node)));
          threads.execute(() -> watch(group));
          while (storm.get() < STORMS_PER_GROUP && breaches.isEmpty()) {
            storm(group, links, members);
          }
          over = true;
          if (breaches.isEmpty()) {
            check(group, members);
          }
        } finally {
          over = true;
          // A call that outlives its node throws, and Awaitility would blame the next test.
          Thread.sleep(3000);
        }
      }
      return true;
    }

    private void storm(TestGroup group, SlowLinks links, List<Node> members) throws Exception {
      storm.incrementAndGet();
      storms.incrementAndGet();
      Node victim = pick(members);
      Optional<Callable<?>> whileDown =
          onlyLinks ? Optional.empty() : planRestart(group, members, victim);
      boolean faultyDisk = faultyInStorm.containsValue(storm.get());
      stormy = true;
      if (!onlyLinks && !faultyDisk && random.nextInt(4) == 0) {
        move(group, members);
      }
      if (!onlyLinks && random.nextBoolean()) {
        pick(members).requestCheckpoint();
      }
      if (random.nextInt(3) == 0) {
        String successor = pick(members).id();
        members.forEach(it -> ignore(it.replica().transferLeadership(successor, PATIENCE)));
        Thread.sleep(random.nextInt(10));
      }
      // First the links of one node stall, or any half of all, and then perhaps the others.
      Node leader =
          members.stream()
              .filter(it -> it.phase() == ReplicaStatus.Phase.LEADING)
              .findAny()
              .orElse(pick(members));
      List<Link> first =
          switch (random.nextInt(4)) {
            case 0 -> links.all().stream().filter(_ -> random.nextBoolean()).toList();
            case 1 -> links.of(pick(members));
            default -> links.of(leader);
          };
      long term = highestTerm(members);
      long later = System.nanoTime() + random.nextInt(1500) * 1_000_000L;
      BooleanSupplier second =
          switch (random.nextInt(4)) {
            case 0 -> () -> false;
            case 1 -> () -> System.nanoTime() - later >= 0;
            default -> () -> highestTerm(members) > term;
          };
      boolean oneWay = random.nextInt(4) == 0;
      for (Link link : links.all()) {
        for (Valve valve : List.of(link.calls(), link.replies())) {
          if (!oneWay || random.nextBoolean()) {
            valve.holdWhile(first.contains(link) ? () -> true : second);
          }
        }
      }
      Thread.sleep(random.nextInt(4) == 0 ? random.nextInt(4000) : 1200 + random.nextInt(1400));
      if (whileDown.isPresent()) {
        restarts.incrementAndGet();
        victim.stop();
        whileDown.get().call();
        victim.knownMembers = TestGroup.peers(members);
        victim.start();
        links.attach(victim);
      }

      // They recover in any order, or one node first: what comes to it, and then what it sends.
      List<Link> recovering = new ArrayList<>(links.all());
      Collections.shuffle(recovering, random);
      if (random.nextInt(4) > 0) {
        Node early = pick(members);
        recovering.sort(
            Comparator.comparingInt(
                it -> it.to().equals(early) ? 0 : it.from().equals(early) ? 1 : 2));
      }
      int pause = pick(List.of(20, 60, 300)) * 6 / recovering.size() + 1;
      for (Link link : recovering) {
        if (!onlyLinks && random.nextInt(recovering.size()) == 0) {
          diskBusyUntil.put(pick(members), System.nanoTime() + random.nextInt(2500) * 1_000_000L);
        }
        link.release();
        Thread.sleep(random.nextInt(pause));
      }
      stormy = false;
      if (faultyDisk) {
        eventually(() -> victim.phase().running());
      }
      // Half of the storms begin before the group has got over the last.
      if (random.nextBoolean()) {
        int before = acknowledged.size();
        Stalls.happensWithin(PATIENCE, () -> acknowledged.size() > before + 3);
      }
      Thread.sleep(random.nextInt(200));
      if (random.nextInt(4) > 0) {
        group.nodes().forEach(Stalls::forgetDelays);
      }
    }

    /// What happens to the victim's disk while it is down, if it restarts in this storm.
    private Optional<Callable<?>> planRestart(TestGroup group, List<Node> members, Node victim)
        throws IOException {
      int choice = random.nextInt(6);
      if (choice > 1) {
        return choice == 2 ? Optional.of(() -> victim) : Optional.empty();
      }
      // The victim must be a member, so that its running again shows that it has been repaired.
      group.changeMembers(members.toArray(Node[]::new));
      faultyInStorm.put(victim, storm.get());
      return Optional.of(choice == 0 ? victim.backUp() : victim::wipe);
    }

    private static long highestTerm(List<Node> nodes) {
      return nodes.stream()
          .flatMap(it -> it.hosted().stream())
          .mapToLong(it -> it.status().term())
          .max()
          .orElse(0);
    }

    /// Only asks. The next leader may have to finish it.
    private void move(TestGroup group, List<Node> members) {
      Node spare = pick(group.nodes().stream().filter(it -> !members.contains(it)).toList());
      members.set(random.nextInt(members.size()), spare);
      List<RaftMember> target = TestGroup.peers(members);
      group.nodes().forEach(it -> ignore(it.replica().changeMembers(target, PATIENCE)));
    }

    private void write(TestGroup group, Node node) {
      for (int count = 0; !over; count++) {
        String line = node.id() + count;
        int sentIn = storm.get();
        node.hosted()
            .ifPresent(replica ->
                ignore(
                    replica
                        .submit(command(line).getBytes(UTF_8), PATIENCE)
                        .thenAccept(reply -> {
                          if (reply instanceof RaftReply.Done(byte[] value)) {
                            record(line, Integer.parseInt(new String(value, UTF_8)));
                            checkDisks(group, line, sentIn);
                          }
                        })));
        LockSupport.parkNanos(40_000_000);
      }
    }

    private void record(String line, int place) {
      acknowledgments.incrementAndGet();
      String other = acknowledged.putIfAbsent(place, line);
      if (other != null) {
        breach("%s and %s were both acknowledged as line %d".formatted(other, line, place));
      }
    }

    /// Looks at once, unless it is still looking for another line. A disk that has been faulty
    /// since the line was sent counts as a copy.
    private void checkDisks(TestGroup group, String line, int sentInStorm) {
      if (checkingDisks.compareAndSet(false, true)) {
        List<String> holders =
            group.nodes().stream()
                .filter(node ->
                    holds(node, line) || faultyInStorm.getOrDefault(node, -1) >= sentInStorm)
                .map(Node::id)
                .limit(2)
                .toList();
        if (holders.size() < 2) {
          breach("%s was acknowledged while only %s had it on disk".formatted(line, holders));
        }
        diskChecks.incrementAndGet();
        checkingDisks.set(false);
      }
    }

    /// Checks that a term has one leader, and adds the stalls to each new run and election.
    private void watch(TestGroup group) {
      while (!over) {
        for (Node node : group.nodes()) {
          if (Files.exists(node.replicaDir().differing())) {
            breach(node.id() + " differs in a committed entry");
          }
          try {
            DivisionInfo info = division(node).getInfo();
            long term = info.getCurrentTerm();
            boolean leads = info.isLeader() && node.id().equals(String.valueOf(info.getLeaderId()));
            if (leads && info.getCurrentTerm() == term) {
              String other = leaders.putIfAbsent(term, node.id());
              if (other != null && !other.equals(node.id())) {
                breach("%s and %s both led term %d".formatted(other, node.id(), term));
                return;
              }
            }
            if (!onlyLinks) {
              if (slowed.add(running(node))) {
                Stalls.slowLog(node, () -> disk(node), () -> disk(node));
              }
              Stalls.watchElection(node, this::stallElection);
            }
          } catch (NoSuchElementException notRunning) {
            // It is outside the group, or starting.
          }
        }
        LockSupport.parkNanos(5_000_000);
      }
    }

    private CompletableFuture<Void> disk(Node node) {
      long nanos = diskBusyUntil.getOrDefault(node, System.nanoTime()) - System.nanoTime();
      return nanos <= 0
          ? Stalls.noWait()
          : new CompletableFuture<Void>().completeOnTimeout(null, nanos, TimeUnit.NANOSECONDS);
    }

    private void stallElection(String step) {
      if ((step.equals("changeToLeader") || step.equals("initElection"))
          && stormy
          && stallRandom.nextInt(6) == 0) {
        long end = System.nanoTime() + stallRandom.nextInt(6000) * 1_000_000L;
        while (!over && System.nanoTime() - end < 0) {
          LockSupport.parkNanos(5_000_000);
        }
      }
    }

    private void check(TestGroup group, List<Node> members) {
      group.changeMembers(members.toArray(Node[]::new));
      group.write(1);
      for (Node node : members) {
        try {
          eventually(() -> node.machine.lines().contains("line1"));
        } catch (RuntimeException late) {
          breach("%s never catches up: %s".formatted(node.id(), node.replica().status()));
          return;
        }
        List<String> lines = node.machine.lines();
        acknowledged.entrySet().stream()
            .filter(it ->
                it.getKey() > lines.size() || !lines.get(it.getKey() - 1).equals(it.getValue()))
            .findFirst()
            .ifPresent(it -> breach("%s lacks the acknowledged line %s".formatted(node.id(), it)));
      }
    }

    private void breach(String what) {
      breaches.putIfAbsent(seed, "storm %s: %s".formatted(storm, what));
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }

  private static String command(String line) {
    return line + " ;";
  }

  /// Reads the replica's log, newest file first, and then its checkpoint. A file may be renamed
  /// meanwhile, so a miss counts only if the names have not changed.
  private static boolean holds(Node node, String line) {
    while (true) {
      try {
        List<Path> files = files(node);
        for (Path file : files) {
          String text = Files.readString(file, ISO_8859_1);
          if (text.contains(command(line)) || text.contains(line + "\n")) {
            return true;
          }
        }
        if (files.equals(files(node))) {
          return false;
        }
      } catch (NoSuchFileException renamed) {
        // It is listed again.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static List<Path> files(Node node) throws IOException {
    var files = new ArrayList<Path>();
    LogFile.all(node.replicaDir().log()).reversed().forEach(file -> files.add(file.path()));
    for (Checkpoint checkpoint : Checkpoint.all(node.replicaDir().directory())) {
      files.addAll(DurableFiles.list(checkpoint.files()));
    }
    return files;
  }

  private static void ignore(Future<?> unused) {}
}
