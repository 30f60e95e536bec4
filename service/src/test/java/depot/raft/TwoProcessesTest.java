package depot.raft;

import static depot.raft.TestGroup.eventually;
import static depot.raft.TestGroup.holdsThroughout;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.KnownBug;
import depot.raft.TestGroup.Node;
import depot.raft.replica.RatisReplication;
import depot.raft.transport.StartTable;
import depot.raft.transport.UnnumberedCall;
import depot.runtime.Timing;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// A group of a, b and c. While a is cut off, as if paused, a second process starts under its name.
/// If that one commits with b while the first commits with c, the group has two logs.
@Execution(ExecutionMode.CONCURRENT)
class TwoProcessesTest {
  /// What happens to c's memory of the second process.
  enum Witness {
    RUNS_ON,
    RESTARTS,
    IS_EMPTIED
  }

  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final MemoryFenceRegistry registry = new MemoryFenceRegistry();
  @TempDir private Path root;

  @AfterEach
  void stop() throws Exception {
    while (!opened.isEmpty()) {
      opened.pop().close();
    }
  }

  @ParameterizedTest
  @EnumSource
  void theEarlierProcessCommitsNothingAndEnds(Witness witness) throws Exception {
    TestGroup group = open(new TestGroup(root, 3, 3));
    Node a = group.node("a");
    Node b = group.node("b");
    Node c = group.node("c");
    group.write(2);
    group.isolate(a, true);
    var second = new Namesake(a, Optional.empty());
    second.connect(b);
    second.connect(c);
    second.start();
    if (witness != Witness.RUNS_ON) {
      c.stop();
      if (witness == Witness.IS_EMPTIED) {
        c.wipe();
      }
      c.start();
      second.connect(c);
      eventually(() -> c.phase().running());
    }

    assertOnlyTheSecondCommits(group, second);
  }

  /// The second process starts with only b's answer, so c has to learn of it from the registry.
  @Test
  void aHolderThatTheLaterProcessSkippedRefusesTheEarlier() throws Exception {
    TestGroup group = open(new TestGroup(root, 3, 3, Optional.of(registry)));
    Node a = group.node("a");
    Node b = group.node("b");
    Node c = group.node("c");
    group.makeLeader(b);
    group.isolate(a, true);
    eventually(() -> registry.record().fences("a"));
    var second = new Namesake(a, Optional.of(registry));
    group.link(c, b).cut(true);
    group.link(b, c).cut(true);
    second.connect(b);
    second.start();

    assertOnlyTheSecondCommits(group, second);
  }

  /// All three names acknowledge, so no mark shows that the first process is behind.
  @Test
  void theWitnessDoesNotVouchForTheEarlierProcess() throws Exception {
    registry.mayFence = false;
    TestGroup group = open(new TestGroup(root, 3, 3, Optional.of(registry)));
    Node a = group.node("a");
    Node b = group.node("b");
    Node c = group.node("c");
    group.switchToThreeDisks();
    eventually(() -> registry.record().adopted());
    registry.delays = it -> it instanceof FenceCommand.Mark || it instanceof FenceCommand.Read;
    group.assertNothingLost();
    group.isolate(a, true);

    var second = new Namesake(a, Optional.of(registry));
    second.connect(b);
    second.connect(c);
    second.start();
    eventually(() -> commits(b.replica()) || commits(c.replica()) || commits(second.replica()));

    Thread reader = Thread.currentThread();
    registry.delays = _ -> !Thread.currentThread().equals(reader);
    assertThat(a.replica().readLocally(() -> Optional.of(a.machine.lines()))).isEmpty();
  }

  /// The second process starts after d has caught up, and before it is listed, so neither asks the
  /// other.
  @Test
  void aNewcomerThatTheLaterProcessNeverCalledRefusesTheEarlier() throws Exception {
    TestGroup group = open(new TestGroup(root, 3, 4));
    Node a = group.node("a");
    Node b = group.node("b");
    Node c = group.node("c");
    Node d = group.node("d");
    group.makeLeader(b);
    group.isolate(a, true);
    d.start();
    List<RaftMember> four = TestGroup.peers(group.nodes());
    Predicate<List<String>> onlyInvite = _ -> !d.phase().running();
    eventually(() -> {
      group.leader().replica().changeMembers(four, onlyInvite, Duration.ofMillis(300)).join();
      return d.phase().running();
    });
    var second = new Namesake(a, Optional.empty());
    second.connect(b);
    second.connect(c);
    second.connect(d);
    second.start();

    changeMembersThroughB(group, second, group.nodes());

    assertRefusesTheFirst(group, d);
  }

  /// The member that it skipped could later make a majority with the first process, or answer for
  /// an emptied disk beside it.
  @Test
  void theLaterProcessSkipsNoMemberOfFour() throws Exception {
    TestGroup group = open(new TestGroup(root, 4, 4));
    Node d = group.node("d");
    group.makeLeader(group.node("b"));
    group.isolate(group.node("a"), true);
    group.write(1);
    var second = new Namesake(group.node("a"), Optional.empty());
    second.connect(group.node("b"));
    second.connect(group.node("c"));
    second.host();
    eventually(() -> second.replica().status().detail().contains("[d], since this disk"));

    second.connect(d);
    eventually(() -> second.replica().status().phase().running());

    assertRefusesTheFirst(group, d);
  }

  private static void assertEmptiedMemberWaitsUntilTheFirstEnds(TestGroup group) {
    eventually(() -> {
      assertThat(group.node("c").phase().running())
          .as("c runs on the first process's log")
          .isFalse();
      return group.node("a").replication().displaced().isDone();
    });
  }

  /// Before the founding is recorded, a start needs only one peer.
  @Test
  void aGroupThatBothProcessesFoundedTakesCommandsOnlyFromTheLater() throws Exception {
    registry.founded = false;
    registry.mayFence = false;
    TestGroup group = open(new TestGroup(root, 0, 3, Optional.of(registry)));
    group.nodes().forEach(node -> node.knownMembers = TestGroup.peers(group.nodes()));
    Node a = group.node("a");
    Node b = group.node("b");
    Node c = group.node("c");
    group.isolate(b, true);
    a.start();
    c.start();
    eventually(() -> a.phase().running() && c.phase().running());
    b.start();
    var second = new Namesake(a, Optional.of(registry));
    second.connect(b);
    second.start();

    registry.founded = true;

    eventually(() -> commits(b.replica()) || commits(second.replica()));
    eventually(() -> {
      assertThat(confirms(a, c) || confirms(c, a)).as("a pin of the first process and c").isFalse();
      assertThat(commits(a.replica()) || commits(c.replica())).as("the first commits").isFalse();
      return !a.phase().running();
    });
    assertThat(second.replication.displaced()).isNotDone();
  }

  /// No peer would know of it, if they restarted before they had read the registry.
  @Test
  void noReplicaOfAnUnfoundedGroupRunsUnheard() throws Exception {
    registry.founded = false;
    TestGroup group = open(new TestGroup(root, 3, 3, Optional.of(registry)));
    group.stopAll();

    group.node("a").start();

    holdsThroughout(() -> !group.node("a").phase().running());
  }

  /// The first process still has its promise for an earlier fence, and so passes for a holder. The
  /// emptied c hears only from it and the registry.
  @Test
  void anEmptiedHolderDoesNotTakeTheEarlierProcessForTheOther() throws Exception {
    TestGroup group = open(new TestGroup(root, 3, 3, Optional.of(registry)));
    Node a = group.node("a");
    Node b = group.node("b");
    Node c = group.node("c");
    group.makeLeader(a);
    group.isolate(b, true);
    eventually(() -> {
      group.makeLeader(a);
      return a.replica().status().detail().contains("b is fenced");
    });
    // Once it had stepped down, it would read the record, which would end its promise.
    var done = new CompletableFuture<Void>();
    opened.push(() -> done.complete(null));
    Stalls.keepLeading(Stalls.running(a), done);
    registry.mayFence = false;
    group.isolate(a, true);
    group.link(b, c).cut(false);
    group.link(c, b).cut(false);
    eventually(() -> registry.record().fence().isEmpty());
    eventually(() -> !c.replica().status().detail().contains("b "));
    var second = new Namesake(a, Optional.of(registry));
    second.connect(b);
    second.connect(c);
    second.start();
    b.stop();
    registry.mayFence = true;
    eventually(() -> registry.record().fences("b"));

    second.disconnect(c);
    c.stop();
    c.wipe();
    c.start();
    group.link(c, a).cut(false);

    assertEmptiedMemberWaitsUntilTheFirstEnds(group);
  }

  /// A peer that loses power after its answer must still refuse the earlier process.
  @Test
  void aStartIsOnTheDiskBeforeItIsAnswered() throws Exception {
    TestGroup group = open(new TestGroup(root, 1, 2));
    Node a = group.node("a");
    Node b = group.node("b");
    Path file = a.directory.resolve("starts.json");
    for (int number = 1; number <= 20; number++) {
      b.listen();
      long askedAtNanos = System.nanoTime();
      boolean answered = answers(group, b, a);
      String saved = Files.exists(file) ? Files.readString(file) : "";
      Duration waited = Duration.ofNanos(System.nanoTime() - askedAtNanos);
      // A disk that is this slow counts as hung, and is not waited for.
      if (!answered || waited.compareTo(Timing.Replicas.SAVE_STARTS_TIMEOUT) >= 0) {
        return;
      }
      assertThat(saved).contains("\"b\":{\"number\":%d,".formatted(number));
      b.stop();
    }
  }

  @Test
  void aStartThatCannotBeSavedIsAnsweredAndSavedLater() throws Exception {
    TestGroup group = open(new TestGroup(root, 1, 2));
    Node a = group.node("a");
    Node b = group.node("b");
    Path file = a.directory.resolve("starts.json");
    Path obstacle = Files.createDirectories(file.resolve("obstacle"));
    b.listen();
    eventually(() -> answers(group, b, a));

    Files.delete(obstacle);
    Files.delete(file);

    eventually(() -> Files.exists(file));
  }

  @Test
  void aStartWaitsUntilOneOfItsPeersHasSavedIt() throws Exception {
    TestGroup group = open(new TestGroup(root, 3, 3));
    group.stopAll();
    Path obstacle = root;
    for (String peer : List.of("b", "c")) {
      Path file = group.node(peer).directory.resolve("starts.json");
      Files.delete(file);
      obstacle = Files.createDirectories(file.resolve("obstacle"));
      group.node(peer).start();
    }
    Node a = group.node("a");
    a.start();
    group.write(1);
    TestGroup.holdsThroughout(() -> !a.phase().running());

    Files.delete(obstacle);
    Files.delete(obstacle.getParent());

    group.assertNothingLost();
  }

  @Test
  void theEarlierProcessEndsHoweverOftenTheLaterHasRestarted() throws Exception {
    TestGroup group = open(new TestGroup(root, 3, 3));
    group.isolate(group.node("a"), true);

    startAndStopNamesakes(group, 12);

    assertRefusesTheFirst(group, group.node("b"));
  }

  @Test
  void theEarlierProcessEndsHoweverOftenACopyOfItsDiskHasRestarted() throws Exception {
    TestGroup group = open(new TestGroup(root, 3, 3));
    copyStartsFrom(restartAndIsolateTheFirst(group));

    startAndStopNamesakes(group, 12);

    assertRefusesTheFirst(group, group.node("b"));
  }

  /// Nothing on a copy of a disk shows that its last process has ended, or that it has not.
  @Test
  void theEarlierProcessEndsHoweverOftenItsDiskIsCopiedOn() throws Exception {
    TestGroup group = open(new TestGroup(root, 3, 3));
    Path disk = restartAndIsolateTheFirst(group);

    for (int copy = 0; copy < 6; copy++) {
      copyStartsFrom(disk);
      startAndStopNamesakes(group, 1);
      disk = Files.move(root.resolve("second"), root.resolve("copy-" + copy));
    }

    KnownBug.expectFailure(
        "KL1", "to be false but was true", () -> assertRefusesTheFirst(group, group.node("b")));
  }

  /// Returns its directory.
  private static Path restartAndIsolateTheFirst(TestGroup group) throws IOException {
    Node a = group.node("a");
    a.stop();
    a.start();
    Path starts = a.directory.resolve("starts.json");
    eventually(() -> Files.readString(starts).contains("\"a\":{\"number\":2,"));
    group.isolate(a, true);
    return a.directory;
  }

  private void copyStartsFrom(Path disk) throws IOException {
    Path second = Files.createDirectory(root.resolve("second"));
    Files.copy(disk.resolve("starts.json"), second.resolve("starts.json"));
  }

  private void startAndStopNamesakes(TestGroup group, int starts) throws Exception {
    Node b = group.node("b");
    for (int i = 0; i < starts; i++) {
      var second = new Namesake(group.node("a"), Optional.empty());
      var peer = new RaftMember(b.id(), open(new TcpRelay(() -> b.bind)).address());
      eventually(() -> second.replication.answers(peer, List.of()));
      opened.remove(second.replication);
      second.replication.close();
    }
  }

  @Test
  void aCallerThatStatesNoStartIsRefused() throws Exception {
    TestGroup group = open(new TestGroup(root, 3, 3));
    Node a = group.node("a");
    Node b = group.node("b");
    a.stop();

    assertThat(UnnumberedCall.isAnswered(a.peer, b.id(), b.bind, a.secret)).isFalse();
  }

  /// The second process has the first one's start, as a copy of its memory would.
  @Test
  void twoProcessesWithTheSameStartBothCommit() throws Exception {
    TestGroup group = open(new TestGroup(root, 3, 3));
    Node a = group.node("a");
    Node b = group.node("b");
    Node c = group.node("c");
    group.write(2);
    group.isolate(a, true);
    var second = new Namesake(a, Optional.empty());
    field(StartTable.class, "own")
        .set(startsOf(second.replication), startsOf(a.replication()).own());
    second.connect(b);
    second.connect(c);
    second.start();

    splitOffTheFirstAndC(group, second);
    joinTheFirstWithC(group);

    eventually(() -> commits(a.replica()) || commits(c.replica()));
  }

  private static StartTable startsOf(Replication replication) throws ReflectiveOperationException {
    return (StartTable) field(replication.getClass(), "starts").get(replication);
  }

  private static Field field(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  /// Only d, which is down at first, knows of the start that a's disk has forgotten.
  @Test
  void aProcessThatHearsLateOfAnEndedStartGoesOn() throws Exception {
    TestGroup group = open(new TestGroup(root, 3, 4));
    List<Node> members = group.nodes().subList(0, 3);
    Node a = group.node("a");
    Node d = group.node("d");
    group.write(2);
    d.listen();
    a.stop();
    Callable<Path> oldDisk = a.backUp();
    members.forEach(peer -> group.link(a, peer).cut(true));
    members.forEach(peer -> group.link(peer, a).cut(true));
    a.listen();
    eventually(() -> answers(group, a, d));
    a.stop();
    d.stop();
    oldDisk.call();
    group.isolate(a, false);
    a.start();
    group.assertNothingLost(members);

    // It cannot know that the other has ended, so it must hear from every member again.
    group.node("b").stop();
    d.listen();
    eventually(() -> answers(group, a, d));
    holdsThroughout(() -> !a.phase().running());
    group.node("b").start();

    group.assertNothingLost(members);
    assertThat(a.replication().displaced()).isNotDone();
  }

  /// The catalog's leader probes the newcomers of all groups, and may be one.
  @Test
  void aProcessAnswersItself() throws IOException {
    TestGroup group = open(new TestGroup(root, 1, 1));

    eventually(() -> answers(group, group.node("a"), group.node("a")));
  }

  @Test
  void aDamagedRecordOfStartsIsReplaced() throws Exception {
    TestGroup group = open(new TestGroup(root, 3, 3));
    Node a = group.node("a");
    group.write(1);
    a.stop();
    Path file = a.directory.resolve("starts.json");
    String damaged = Files.readString(file).replace("\"number\":1", "\"number\":9");
    Files.writeString(file, damaged);

    a.start();

    group.assertNothingLost();
    a.stop();
    assertThat(file).content().contains("\"number\":1,").doesNotContain("\"number\":9");
  }

  @Test
  void aRecordOfStartsFromAnEarlierReleaseIsRead() throws Exception {
    TestGroup group = open(new TestGroup(root, 3, 3));
    Node a = group.node("a");
    group.write(1);
    a.stop();
    Path file = a.directory.resolve("starts.json");
    String earlier = Files.readString(file).replaceFirst(",\"place\":\"[^\"]*\"", "");
    assertThat(earlier).doesNotContain("place");
    Files.writeString(file, earlier);

    a.listen();

    assertThat(startsOf(a.replication()).own().number()).isEqualTo(2);
  }

  private static boolean answers(TestGroup group, Node from, Node to) {
    var peer = new RaftMember(to.id(), group.link(from, to).address());
    return from.replication().answers(peer, List.of());
  }

  /// Returns once d has the list. The second process must not lead, or it would call d.
  private static void changeMembersThroughB(TestGroup group, Namesake second, List<Node> members) {
    Duration timeout = Duration.ofSeconds(5);
    Replica d = group.node("d").replica();
    eventually(() -> {
      for (Replica other : List.of(second.replica(), group.node("c").replica(), d)) {
        other.transferLeadership("b", timeout).join();
      }
      return group.node("b").replica().changeMembers(TestGroup.peers(members), timeout).join()
              instanceof RaftReply.Done
          && d.status().members().size() == members.size();
    });
  }

  private static void assertRefusesTheFirst(TestGroup group, Node peer) {
    Node a = group.node("a");
    group.link(a, peer).cut(false);
    eventually(() -> {
      assertThat(answers(group, a, peer)).as("the first process is answered").isFalse();
      return a.replication().displaced().isDone();
    });
  }

  private static void assertOnlyTheSecondCommits(TestGroup group, Namesake second)
      throws Exception {
    Node a = group.node("a");
    Node c = group.node("c");
    splitOffTheFirstAndC(group, second);
    assertThat(confirms(a, c) || confirms(c, a)).as("a pin of the first process and c").isFalse();
    assertTheFirstEndsWithoutACommit(group, second);
  }

  @Test
  void aLostNodeThatStillRunsCommitsWithAReplacedProcess() throws Exception {
    TestGroup group = open(new TestGroup(root, 3, 3));
    Node b = group.node("b");
    group.assertNothingLost();
    group.isolate(b, true);
    var second = new Namesake(group.node("a"), Optional.empty());
    second.connect(b);
    List.of(second.replication, b.replication()).forEach(it -> it.declareLost("c"));
    second.start();
    eventually(() -> commits(b.replica()) || commits(second.replica()));

    boolean otherSideCommits =
        Stalls.happensWithin(
            Duration.ofMinutes(2),
            () -> commits(group.node("a").replica()) || commits(group.node("c").replica()));

    assertThat(otherSideCommits).isTrue();
  }

  /// Returns once b has committed with the second process.
  private static void splitOffTheFirstAndC(TestGroup group, Namesake second) {
    group.isolate(group.node("c"), true);
    second.disconnect(group.node("c"));
    eventually(() -> commits(group.node("b").replica()) || commits(second.replica()));
  }

  private static void joinTheFirstWithC(TestGroup group) throws Exception {
    Node a = group.node("a");
    Node c = group.node("c");
    c.replication().locate(new RaftMember("a", group.link(c, a).address()));
    group.link(a, c).cut(false);
    group.link(c, a).cut(false);
  }

  private static void assertTheFirstEndsWithoutACommit(TestGroup group, Namesake second)
      throws Exception {
    Node a = group.node("a");
    Node c = group.node("c");
    joinTheFirstWithC(group);

    Callable<Boolean> firstCommits = () -> commits(a.replica()) || commits(c.replica());
    eventually(() -> {
      assertThat(firstCommits.call()).as("the first process commits with c").isFalse();
      return a.replication().displaced().isDone() && !a.phase().running();
    });
    holdsThroughout(() -> !firstCommits.call());
    assertThat(second.replication.displaced()).isNotDone();
  }

  private static boolean confirms(Node one, Node other) {
    Function<Node, Optional<LogReport>> report =
        node -> node.replica().readLocally(() -> Optional.of("")).map(Replica.Reading::report);
    return report
        .apply(one)
        .flatMap(it -> report.apply(other).filter(it::isConfirmedBy))
        .isPresent();
  }

  private static boolean commits(Replica replica) {
    return replica.submit("line".getBytes(UTF_8), Duration.ofSeconds(1)).join()
        instanceof RaftReply.Done;
  }

  private <T extends AutoCloseable> T open(T part) {
    opened.push(part);
    return part;
  }

  /// A second process under a node's name, with an empty disk and links of its own.
  private final class Namesake {
    private final Node first;
    private final Optional<FenceRegistry> fences;
    private volatile InetSocketAddress bind = new InetSocketAddress(0);
    private final Replication replication;
    private final Map<Node, List<TcpRelay>> links = new HashMap<>();
    private Optional<Replica> replica = Optional.empty();

    Namesake(Node first, Optional<FenceRegistry> fences) throws IOException {
      this.first = first;
      this.fences = fences;
      replication = open(listen());
    }

    /// Another test may take the port between the probe and the start.
    private Replication listen() throws IOException {
      for (int attempt = 0; ; attempt++) {
        try (var probe = new ServerSocket(0)) {
          bind = new InetSocketAddress(InetAddress.getLoopbackAddress(), probe.getLocalPort());
        }
        try {
          return RatisReplication.start(
              new Replication.Settings(first.peer, bind, root.resolve("second"), first.secret));
        } catch (IOException portTaken) {
          assertThat(attempt).as("%s", portTaken).isLessThan(3);
        }
      }
    }

    void connect(Node peer) throws IOException {
      disconnect(peer);
      TcpRelay out = open(new TcpRelay(() -> peer.bind));
      TcpRelay in = open(new TcpRelay(() -> bind));
      links.put(peer, List.of(out, in));
      replication.locate(new RaftMember(peer.id(), out.address()));
      peer.replication().locate(new RaftMember(first.id(), in.address()));
    }

    void disconnect(Node peer) {
      links.getOrDefault(peer, List.of()).forEach(link -> link.cut(true));
    }

    void start() {
      host();
      eventually(() -> replica().status().phase().running());
    }

    void host() {
      var machine = new LineListMachine(root.resolve("second-diary"));
      replica = Optional.of(replication.host(TestGroup.GROUP, first.knownMembers, machine, fences));
    }

    Replica replica() {
      return replica.orElseThrow();
    }
  }
}
