package depot.lab.tree;

import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/// A network in which each node sends and receives 33 MB a second, half a millisecond from any
/// other.
final class ModelLinks {
  private static final double NANOS_PER_BYTE = 1e9 / 33e6;
  private static final long ONE_WAY_NANOS = 500_000;

  /// TCP would not make a single packet wait behind whole transfers.
  private static final int PACKET_BYTES = 1_500;

  private final Map<String, RpcTransport.Handler<byte[], byte[]>> handlers =
      new ConcurrentHashMap<>();
  private final Map<String, Long> busyUntilNanos = new ConcurrentHashMap<>();
  private final Map<String, Long> pausedUntilNanos = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> received = new ConcurrentHashMap<>();

  void pause(String node, Duration time) {
    pausedUntilNanos.put(node, System.nanoTime() + time.toNanos());
  }

  long mostBytesReceivedByANode() {
    return received.values().stream().mapToLong(LongAdder::sum).max().orElse(0);
  }

  RpcTransport transportOf(String self) {
    return new RpcTransport() {
      @Override
      public byte[] send(RpcEndpoint to, String method, byte[] request, Duration timeout)
          throws RpcException {
        try {
          carry(self, to.node(), request.length);
          sleepUntil(pausedUntilNanos.getOrDefault(to.node(), System.nanoTime()));
          byte[] reply =
              Objects.requireNonNull(handlers.get(to.node() + method))
                  .answer(request, Timeouts.forCallee(timeout));
          carry(to.node(), self, reply.length);
          return reply;
        } catch (Exception e) {
          throw new RpcException(RpcException.Kind.NO_REPLY, e.toString());
        }
      }

      @Override
      public void handle(String method, Handler<byte[], byte[]> handler) {
        handlers.put(self + method, handler);
      }
    };
  }

  private void carry(String from, String to, int bytes) throws InterruptedException {
    received.computeIfAbsent(to, _ -> new LongAdder()).add(bytes);
    long doneNanos =
        bytes <= PACKET_BYTES
            ? System.nanoTime()
            : Math.max(reserve(from + " out", bytes), reserve(to + " in", bytes));
    sleepUntil(doneNanos + ONE_WAY_NANOS);
  }

  private long reserve(String link, int bytes) {
    long now = System.nanoTime();
    long nanos = (long) (bytes * NANOS_PER_BYTE);
    return busyUntilNanos.merge(link, now + nanos, (busy, _) -> Math.max(busy, now) + nanos);
  }

  private static void sleepUntil(long nanos) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(nanos - System.nanoTime()));
  }
}
