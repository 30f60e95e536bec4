package depot.cluster.partition;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.Member;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import depot.plan.ShardId;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/// The shard is on n0, n1 and n2, and n3 forwards to it.
class LeaderForwarderTest {
  private final FakeNetwork network = new FakeNetwork(4, 1);
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final CompletableFuture<Void> silentOneAsked = new CompletableFuture<>();

  @AfterEach
  void end() {
    ended.complete(null);
  }

  @Test
  void aSlowLeadersReplyDoesNotWaitForASilentFollower() throws Exception {
    replica("n0", "n0", silentOneAsked);
    replica("n2", "n0", CompletableFuture.completedFuture(null));
    assertThat(submit().leader()).contains("n0");
  }

  @Test
  void aSuccessorIsFoundPastASilentFollowerAndGetsTheCommandNext() throws Exception {
    network.paused.add("n0");
    replica("n0", "n0", ended);
    replica("n2", "n2", CompletableFuture.completedFuture(null));
    assertThat(submit().leader()).contains("n2");
  }

  private void replica(String node, String leader, CompletableFuture<Void> answersAfter) {
    Peers peers = network.peersOf(node);
    peers.serve(LeaderHints.WHO_LEADS, (_, _) -> new LeaderHints.Hint(Optional.of(leader)));
    peers.serve(
        LeaderForwarder.SUBMIT,
        (_, _) -> {
          answersAfter.join();
          return PartitionReply.of(node.equals(leader) ? Kind.DONE : Kind.NOT_LEADER, leader);
        });
  }

  private PartitionReply submit() throws Exception {
    var peers =
        new Peers(
            "n3",
            withoutN1(network.transportOf("n3")),
            id -> network.member(id).map(Member::endpoint),
            () -> {},
            System::nanoTime);
    var forwarder = new LeaderForwarder(network.topologyOf("n3"), peers, _ -> Optional.empty());
    var reply =
        new FutureTask<>(() ->
            forwarder.submit(
                new PartitionCommand.Pin(ShardId.root(0)), Timeouts.after(Duration.ofMinutes(2))));
    Thread.startVirtualThread(reply);
    return reply.get(1, MINUTES);
  }

  /// A call to n1 outlasts the test, so whatever waits for one fails it.
  private RpcTransport withoutN1(RpcTransport transport) {
    return new RpcTransport() {
      @Override
      public byte[] send(RpcEndpoint node, String method, byte[] request, Duration timeout)
          throws RpcException {
        if (node.node().equals("n1")) {
          silentOneAsked.complete(null);
          ended.join();
        }
        return transport.send(node, method, request, timeout);
      }

      @Override
      public void handle(String method, Handler<byte[], byte[]> handler) {
        transport.handle(method, handler);
      }
    };
  }
}
