package depot.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.raft.TestGroup.Node;
import depot.raft.ratis.RunningReplica;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.server.DivisionInfo;

/// Writes to and reads from every replica of a group that has a witness, until it is closed. It
/// checks that all replies and readings fit one history, that a reading has all that came before
/// it, that a term has one leader, and that a faulty disk catches up before it runs.
final class CheckedTraffic implements AutoCloseable {

  /// A follower's reading moves the mark, which hides a commit that has none.
  volatile Optional<Node> onlyReader = Optional.empty();

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<Integer, String> history = new ConcurrentHashMap<>();
  private final AtomicInteger length = new AtomicInteger();
  private final AtomicInteger serial = new AtomicInteger();
  private final AtomicLong committedIndex = new AtomicLong();
  private final Map<Node, Long> owedIndex = new ConcurrentHashMap<>();
  private final Map<Long, Node> leaders = new ConcurrentHashMap<>();
  private final AtomicReference<String> breach = new AtomicReference<>();
  private volatile boolean hasRead;
  private volatile int lengthAtEnd;

  CheckedTraffic(TestGroup group) {
    for (Node node : group.nodes()) {
      repeat(Duration.ofMillis(70), () -> write(node));
      repeat(Duration.ofMillis(110), () -> read(node));
      repeat(Duration.ofMillis(20), () -> watch(node));
    }
  }

  /// The first.
  Optional<String> breach() {
    return Optional.ofNullable(breach.get());
  }

  /// Of the history, as far as it has been acknowledged or read.
  int length() {
    return length.get();
  }

  boolean hasRead() {
    return hasRead;
  }

  /// Call it while the node is stopped.
  void expectToCatchUp(Node node) {
    owedIndex.put(node, committedIndex.get());
  }

  /// Call it once the member has applied a write that followed [#close].
  void checkAtEnd(Node member) {
    check(member, member.machine.lines(), lengthAtEnd);
  }

  private void write(Node node) {
    String line = node.id() + serial.incrementAndGet();
    var _ =
        node.hosted()
            .orElseThrow()
            .submit(line.getBytes(UTF_8), Duration.ofSeconds(10))
            .thenAccept(reply -> {
              if (reply instanceof RaftReply.Done(byte[] place)) {
                note(Integer.parseInt(new String(place, UTF_8)), line);
              }
            });
  }

  private void read(Node node) {
    if (!onlyReader.orElse(node).equals(node)) {
      return;
    }
    int needed = length();
    node.hosted()
        .orElseThrow()
        .readLocally(() -> Optional.of(node.machine.lines()))
        .ifPresent(reading -> {
          check(node, reading.value(), needed);
          hasRead = true;
        });
  }

  private void watch(Node node) {
    require(!Files.exists(node.replicaDir().differing()), node.id() + " differs");
    long owed = owedIndex.getOrDefault(node, -1L);
    RunningReplica replica = Stalls.running(node);
    require(
        !replica.members().includes(node.id()) || replica.peerState().last().index() >= owed,
        node.id() + " runs without entry " + owed);
    committedIndex.accumulateAndGet(replica.log().getLastCommittedIndex(), Math::max);

    DivisionInfo info = Stalls.division(node).getInfo();
    long term = info.getCurrentTerm();
    if (info.isLeader()
        && node.id().equals(String.valueOf(info.getLeaderId()))
        && info.getCurrentTerm() == term) {
      require(leaders.computeIfAbsent(term, _ -> node).equals(node), "two led term " + term);
    }
  }

  private void check(Node node, List<String> lines, int needed) {
    require(
        lines.size() >= needed,
        "%s read %d of %d lines".formatted(node.id(), lines.size(), needed));
    for (int i = 0; i < lines.size(); i++) {
      note(i + 1, lines.get(i));
    }
  }

  private void note(int place, String line) {
    require(history.computeIfAbsent(place, _ -> line).equals(line), "line " + place + " changed");
    length.accumulateAndGet(place, Math::max);
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      breach.compareAndSet(null, otherwise);
    }
  }

  private void repeat(Duration pause, Runnable step) {
    threads.execute(() -> {
      while (!threads.isShutdown()) {
        try {
          step.run();
        } catch (NoSuchElementException | IllegalStateException notRunning) {
          // It is outside the group, starting or stopping.
        } catch (RuntimeException unexpected) {
          require(false, unexpected.toString());
        }
        LockSupport.parkNanos(pause.toNanos());
      }
    });
  }

  @Override
  public void close() {
    threads.close();
    lengthAtEnd = length();
  }
}
