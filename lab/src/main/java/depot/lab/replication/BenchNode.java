package depot.lab.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.raft.Replication;
import depot.raft.StateMachine;
import depot.raft.replica.RatisReplication;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/// One process of [ReplicationBench]: replication alone, over a state machine that keeps nothing.
/// It answers each line of its input with one number.
public final class BenchNode {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final List<Replica> replicas = new ArrayList<>();

  private static final class NoOpStateMachine implements StateMachine {
    @Override
    public void restore(Path checkpoint) {}

    @Override
    public byte[] apply(byte[] command) {
      return new byte[0];
    }

    @Override
    public void checkpoint(Path directory) {}

    @Override
    public void verify(Path file) {}
  }

  private BenchNode(Path directory, int groups, int self, List<RaftMember> peers)
      throws IOException {
    int port = Integer.parseInt(peers.get(self).address().split(":", 2)[1]);
    var bind = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    Replication replication =
        RatisReplication.start(
            new Replication.Settings(peers.get(self), bind, directory, Optional.empty()));
    for (int group = 0; group < groups; group++) {
      replicas.add(replication.host("group-" + group, peers, new NoOpStateMachine()));
    }
  }

  /// Arguments: directory, number of groups, own index, and every node's port.
  public static void main(String[] arguments) throws IOException {
    List<RaftMember> peers =
        IntStream.range(3, arguments.length)
            .mapToObj(i -> new RaftMember("node-" + (i - 3), "127.0.0.1:" + arguments[i]))
            .toList();
    int groups = Integer.parseInt(arguments[1]);
    var node = new BenchNode(Path.of(arguments[0]), groups, Integer.parseInt(arguments[2]), peers);
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line; (line = input.readLine()) != null; ) {
      System.out.println(node.answer(line.split(" ", -1)));
    }
    System.exit(0);
  }

  private long answer(String[] words) {
    return switch (words[0]) {
      case "running" -> replicas.stream().filter(it -> it.status().phase().running()).count();
      case "leading" -> led().size();
      case "terms" -> replicas.stream().mapToLong(it -> it.status().term()).sum();
      case "write" ->
          writeFor(
              Integer.parseInt(words[1]),
              Integer.parseInt(words[2]),
              Duration.ofSeconds(Long.parseLong(words[3])));
      default -> throw new IllegalArgumentException("unknown command " + words[0]);
    };
  }

  private List<Replica> led() {
    return replicas.stream()
        .filter(it -> it.status().phase() == ReplicaStatus.Phase.LEADING)
        .toList();
  }

  /// Returns how many commands were committed, in the groups that this node leads.
  private long writeFor(int bytes, int inFlight, Duration length) {
    List<Replica> led = led();
    var done = new AtomicLong();
    var turn = new AtomicInteger();
    long end = System.nanoTime() + length.toNanos();
    Runnable writer =
        () -> {
          while (!led.isEmpty() && System.nanoTime() < end) {
            Replica replica = led.get(turn.getAndIncrement() % led.size());
            if (replica.submit(new byte[bytes], TIMEOUT).join() instanceof RaftReply.Done) {
              done.incrementAndGet();
            }
          }
        };
    try (var writers = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, inFlight).forEach(_ -> writers.execute(writer));
    }
    return done.get();
  }
}
