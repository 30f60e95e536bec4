package depot.cluster.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.cluster.catalog.Member;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/// Whom other replicas believe to lead. Hundreds of commands may be waiting for one election, and
/// if each asked for itself they would smother it; so they share a question, and its answer.
final class LeaderHints {
  static final String METHOD = "partition.leader";

  private static final Duration TIMEOUT = Duration.ofMillis(300);
  private static final long FRESH_MILLIS = 50;

  private record Subject(String node, int partition) {}

  private final RpcTransport wire;
  private final Map<Subject, CompletableFuture<Optional<String>>> fresh = new ConcurrentHashMap<>();

  /// @param believedLeader by this node's own replica of a partition
  LeaderHints(RpcTransport wire, IntFunction<Optional<String>> believedLeader) {
    this.wire = wire;
    wire.handle(
        METHOD,
        request ->
            believedLeader.apply(ByteBuffer.wrap(request).getInt()).orElse("").getBytes(UTF_8));
  }

  /// The id of the node that a replica follows, or its own; blank if it knows of none or is down.
  /// Empty if it is slow to answer, when it may well be a busy leader.
  Optional<String> from(Member node, int partition) {
    var subject = new Subject(node.id(), partition);
    return fresh
        .computeIfAbsent(
            subject,
            _ ->
                CompletableFuture.supplyAsync(() -> ask(node, subject), Thread::startVirtualThread))
        .join();
  }

  private Optional<String> ask(Member node, Subject subject) {
    byte[] question = ByteBuffer.allocate(Integer.BYTES).putInt(subject.partition).array();
    try {
      return Optional.of(new String(wire.call(node.endpoint(), METHOD, question, TIMEOUT), UTF_8));
    } catch (RpcException failure) {
      return failure.kind() == RpcException.Kind.UNREACHABLE ? Optional.of("") : Optional.empty();
    } finally {
      CompletableFuture.delayedExecutor(FRESH_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> fresh.remove(subject));
    }
  }
}
