package depot.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.raft.replica.RatisReplication;
import depot.raft.storage.RepairMarkers;
import depot.raft.storage.ReplicaDirectory;
import depot.store.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Nodes in this process, with real sockets and disks, that host one group. Each pair is joined by
/// a [TcpRelay] in each direction.
public final class TestGroup implements AutoCloseable {
  public static final String GROUP = "diary";
  public static final Duration TIMEOUT = Duration.ofSeconds(90);

  /// Long enough for several elections, had they been possible.
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(3);

  private final Map<String, Node> nodes = new TreeMap<>();
  private final Map<List<String>, TcpRelay> links = new HashMap<>();
  private final List<String> acknowledged = Collections.synchronizedList(new ArrayList<>());
  private final Map<Thread, List<String>> byWriter = new ConcurrentHashMap<>();
  private final Optional<FenceRegistry> fences;
  private final AtomicInteger serial = new AtomicInteger();
  private volatile boolean switchIsDue;

  private volatile Duration repeatWriteAfter = Duration.ofSeconds(2);

  /// See [Replication#holdStartsAgainst].
  volatile RecordedMembers recordedMembers = RecordedMembers.NONE;

  public final class Node {
    final RaftMember peer;
    final Path directory;
    final LineListMachine machine;
    public List<RaftMember> knownMembers = List.of();
    String machineLabel;
    UUID cluster = new UUID(0, 0);
    Optional<String> secret;
    volatile InetSocketAddress bind = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private volatile @Nullable Replication replication;
    private volatile @Nullable Replica replica;

    Node(String id, Path root) {
      peer = new RaftMember(id, "127.0.0.1:1");
      machineLabel = id;
      // A node of another test's group may take the port of a stopped one, and has the same name.
      secret = Optional.of(root.toString());
      directory = root.resolve(id);
      machine = new LineListMachine(root.resolve(id + "-diary"));
    }

    void listen() throws IOException {
      for (int attempt = 0; replication == null; attempt++) {
        try (var probe = new ServerSocket(0)) {
          bind = new InetSocketAddress(InetAddress.getLoopbackAddress(), probe.getLocalPort());
        }
        try {
          replication =
              RatisReplication.start(
                  new Replication.Settings(
                      cluster, peer, machineLabel, bind, directory, secret, Optional.empty()));
        } catch (IOException portTaken) {
          assertThat(attempt).as("%s", portTaken).isLessThan(3);
        }
      }
      replication().switchToThreeDisks(_ -> switchIsDue);
      replication().holdStartsAgainst(_ -> recordedMembers);
      for (Node other : nodes.values()) {
        replication().locate(new RaftMember(other.id(), link(this, other).address()));
      }
    }

    public void start() throws IOException {
      listen();
      replica = replication().host(GROUP, knownMembers, machine, fences);
    }

    public void stop() {
      Replication running = replication;
      replica = null;
      replication = null;
      if (running != null) {
        running.close();
      }
    }

    String id() {
      return peer.id();
    }

    public Replication replication() {
      return requireNonNull(replication);
    }

    public Replica replica() {
      return requireNonNull(replica);
    }

    /// Empty while the node is stopped.
    Optional<Replica> hosted() {
      return Optional.ofNullable(replica);
    }

    public ReplicaStatus.Phase phase() {
      Replica hosted = replica;
      return hosted == null ? ReplicaStatus.Phase.FAILED : hosted.status().phase();
    }

    public ReplicaDirectory replicaDir() {
      return ReplicaDirectory.of(directory, cluster, GROUP);
    }

    /// Copies the disk, and returns what puts the copy back.
    public Callable<Path> backUp() throws IOException {
      Path copy = directory.resolveSibling(id() + "-backup");
      copyTree(directory, copy);
      return () -> {
        wipe();
        return Files.move(copy, directory);
      };
    }

    /// In one step, since a replica that runs may add a marker to a directory that is being
    /// emptied.
    public Path wipe() throws IOException {
      if (Files.exists(directory)) {
        DurableFiles.deleteTree(Files.move(directory, directory.resolveSibling(id() + "-wiped")));
      }
      return directory;
    }

    void requestCheckpoint() {
      Optional.ofNullable(replica).ifPresent(Replica::requestCheckpoint);
    }
  }

  /// Starts the first `members` of `count` nodes, and waits until they run.
  public TestGroup(Path root, int members, int count) throws IOException {
    this(root, members, count, Optional.empty());
  }

  TestGroup(Path root, int members, int count, Optional<FenceRegistry> fences) throws IOException {
    this.fences = fences;
    for (char id = 'a'; id < 'a' + count; id++) {
      nodes.put(String.valueOf(id), new Node(String.valueOf(id), root));
    }
    List<Node> founders = nodes().subList(0, members);
    for (Node from : nodes()) {
      from.knownMembers = peers(founders);
      for (Node to : nodes()) {
        links.put(List.of(from.id(), to.id()), new TcpRelay(() -> to.bind));
      }
    }
    for (Node founder : founders) {
      founder.start();
    }
    eventually(() -> founders.stream().allMatch(node -> node.phase().running()));
  }

  /// Like `cp -r` on a running node: what vanishes meanwhile is left out.
  public static void copyTree(Path from, Path to) throws IOException {
    try {
      Files.copy(from, to);
    } catch (NoSuchFileException vanished) {
      return;
    }
    if (Files.isDirectory(to)) {
      for (Path entry : DurableFiles.list(from)) {
        copyTree(entry, to.resolve(DurableFiles.name(entry)));
      }
    }
  }

  static void flipBit(Path path, long offset) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int old = file.read();
      file.seek(offset);
      file.write(old ^ 4);
    }
  }

  public static List<RaftMember> peers(List<Node> nodes) {
    return nodes.stream().map(node -> node.peer).toList();
  }

  public static void eventually(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(20)).atMost(TIMEOUT).until(condition);
  }

  public static void holdsThroughout(Callable<Boolean> condition) throws Exception {
    for (long end = System.nanoTime() + OBSERVATION_TIME.toNanos(); System.nanoTime() < end; ) {
      assertThat(condition.call()).isTrue();
      Thread.sleep(20);
    }
  }

  public List<Node> nodes() {
    return List.copyOf(nodes.values());
  }

  public Node node(String id) {
    return requireNonNull(nodes.get(id));
  }

  public TcpRelay link(Node from, Node to) {
    return requireNonNull(links.get(List.of(from.id(), to.id())));
  }

  void isolate(Node node, boolean cut) {
    for (Node other : nodes()) {
      link(node, other).cut(cut);
      link(other, node).cut(cut);
    }
  }

  public Node leader() {
    return request(replica -> replica.submit(new byte[0], Duration.ofSeconds(2)));
  }

  void makeLeader(Node node) {
    eventually(() -> {
      leader().replica().transferLeadership(node.id(), Duration.ofSeconds(2)).join();
      return leader().equals(node);
    });
  }

  /// Returns once every replica that runs knows of the switch.
  public void switchToThreeDisks() {
    switchIsDue = true;
    eventually(() ->
        nodes().stream()
            .filter(node -> node.phase().running())
            .allMatch(node -> new RepairMarkers(node.replicaDir()).switched()));
  }

  public List<Node> followers() {
    Node leader = leader();
    return nodes().stream().filter(n -> !n.equals(leader) && n.phase().running()).toList();
  }

  /// Repeats a request on whichever node leads, and returns the one that carried it out.
  public Node request(Function<Replica, CompletableFuture<RaftReply>> request) {
    var done = new AtomicReference<Node>();
    Callable<Boolean> attempt =
        () -> {
          for (Node node : nodes()) {
            Replica replica = node.replica;
            if (replica != null && request.apply(replica).join() instanceof RaftReply.Done) {
              done.set(node);
              return true;
            }
          }
          return false;
        };
    await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .atMost(TIMEOUT)
        .until(attempt);
    return requireNonNull(done.get());
  }

  /// For a test that compares whole lists of lines: a slow write is waited for, and not repeated.
  void waitForSlowWrites() {
    repeatWriteAfter = TIMEOUT;
  }

  void write(int lines, int paddingBytes) {
    for (int i = 0; i < lines; i++) {
      String line = "line" + serial.incrementAndGet();
      byte[] command = (line + " " + "x".repeat(paddingBytes)).getBytes(UTF_8);
      request(replica -> replica.submit(command, repeatWriteAfter));
      acknowledged.add(line);
      byWriter.computeIfAbsent(Thread.currentThread(), _ -> new ArrayList<>()).add(line);
    }
  }

  public void write(int lines) {
    write(lines, 0);
  }

  public void changeMembers(Node... members) {
    request(replica -> replica.changeMembers(peers(List.of(members)), Duration.ofSeconds(5)));
  }

  /// The group takes a write, and then these nodes all hold the same, with every writer's
  /// acknowledged lines in that writer's order.
  public void assertNothingLost(List<Node> members) {
    write(1);
    String last = acknowledged.getLast();
    for (Node node : members) {
      eventually(() -> node.phase().running() && node.machine.lines().contains(last));
      for (List<String> written : byWriter.values()) {
        assertThat(node.machine.lines()).as(node.id()).containsSubsequence(written);
      }
    }
    eventually(() -> members.stream().map(node -> node.machine.lines()).distinct().count() == 1);
  }

  public void assertNothingLost() {
    assertNothingLost(nodes());
  }

  public void stopAll() {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes().forEach(node -> threads.execute(node::stop));
    }
  }

  @Override
  public void close() throws IOException {
    stopAll();
    for (TcpRelay link : links.values()) {
      link.close();
    }
  }
}
