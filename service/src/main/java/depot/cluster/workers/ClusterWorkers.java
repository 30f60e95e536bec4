package depot.cluster.workers;

import depot.cluster.rpc.HeaderAndPayload;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.Timeouts;
import depot.cluster.workers.WorkerCalls.Address;
import depot.cluster.workers.WorkerCalls.Holder;
import depot.cluster.workers.WorkerCalls.Offer;
import depot.search.Deadline;
import depot.search.Worker;
import depot.search.Workers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The threads that the [WorkerHost]s of a planner's zone have leased to one of its searches. A
/// node whose call fails or is abandoned is left out until it grants a lease again.
public final class ClusterWorkers implements Workers, AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(ClusterWorkers.class);

  /// The search itself decides when a worker is late, and far sooner.
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration LEASE_RETRY_PAUSE = Duration.ofMillis(500);

  private final Peers peers;
  private final Holder holder;
  private final int maxThreads;
  private final List<WorkerNode> nodes;
  private final LongAdder answered = new LongAdder();
  private final LongAdder unanswered = new LongAdder();
  private final LongAdder bytes = new LongAdder();
  private volatile boolean closed;

  /// Starts to ask for leases, in the background.
  ///
  /// @param maxThreads on all nodes together
  /// @param scheduled whether the search is for the nightly question
  public ClusterWorkers(WorkerPlacement placement, Peers peers, int maxThreads, boolean scheduled) {
    this.peers = peers;
    this.holder = new Holder(UUID.randomUUID().toString(), scheduled);
    this.maxThreads = maxThreads;
    List<String> candidates = maxThreads > 0 ? placement.nodes() : List.of();
    nodes =
        peers.detector().unsuspected(candidates).stream()
            .limit(maxThreads)
            .map(WorkerNode::new)
            .toList();
    nodes.forEach(WorkerNode::leaseIfDue);
  }

  @Override
  public List<Worker> ready() {
    nodes.forEach(WorkerNode::leaseIfDue);
    return nodes.stream().flatMap(node -> node.leased().stream()).limit(maxThreads).toList();
  }

  @Override
  public void close() {
    closed = true;
    nodes.forEach(node -> Thread.startVirtualThread(node::release));
    if (answered.sum() + unanswered.sum() > 0) {
      log.info(
          "Workers took {} steps of the search, in {} MB of messages, and failed or were late in {}",
          answered.sum(),
          bytes.sum() / 1_000_000,
          unanswered.sum());
    }
  }

  private final class WorkerNode {
    private final String name;
    private int threads;
    private boolean asking;
    private Deadline pause = Timeouts.after(Duration.ZERO);

    WorkerNode(String name) {
      this.name = name;
    }

    synchronized List<Worker> leased() {
      return IntStream.range(0, threads)
          .<Worker>mapToObj(thread -> new RemoteThread(this, thread))
          .toList();
    }

    synchronized void leaseIfDue() {
      if (threads == 0 && !asking && !closed && pause.passed()) {
        asking = true;
        Thread.startVirtualThread(() -> {
          noteOffer(peers.tryCall(name, WorkerCalls.LEASE, holder, Timeouts.SLOW_CALL));
          if (closed) {
            release();
          }
        });
      }
    }

    private synchronized void noteOffer(Optional<Offer> offer) {
      threads = offer.map(Offer::threads).orElse(0);
      asking = false;
      pause = Timeouts.after(LEASE_RETRY_PAUSE);
    }

    private synchronized void noteFailure() {
      unanswered.increment();
      threads = 0;
      leaseIfDue();
    }

    void release() {
      var _ = peers.tryCall(name, WorkerCalls.RELEASE, holder, Timeouts.SLOW_CALL);
    }

    CompletableFuture<byte[]> call(int thread, byte[] message) {
      var reply = new CompletableFuture<byte[]>();
      Thread caller =
          Thread.startVirtualThread(() -> {
            var request = HeaderAndPayload.of(new Address(holder, thread), message);
            peers
                .tryCall(name, WorkerCalls.STEP, request, STEP_TIMEOUT)
                .filter(answer -> answer.length > 0)
                .ifPresentOrElse(reply::complete, () -> reply.cancel(false));
          });
      var _ =
          reply.whenComplete((answer, failure) -> {
            if (failure == null) {
              answered.increment();
              bytes.add(message.length + (long) answer.length);
            } else {
              caller.interrupt();
              noteFailure();
            }
          });
      return reply;
    }
  }

  private record RemoteThread(WorkerNode node, int thread) implements Worker {
    @Override
    public CompletableFuture<byte[]> call(byte[] message) {
      return node.call(thread, message);
    }
  }
}
