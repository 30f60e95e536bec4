package depot.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.Waits;
import depot.cluster.catalog.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PeersTest {
  private static final RpcMethod<String, String> ECHO =
      RpcMethod.of("echo", String.class, String.class);

  private final FakeNetwork network = new FakeNetwork(5, 1);
  private final Peers peers =
      Stream.of("n0", "n1", "n2", "n3", "n4").map(network::peersOf).toList().getFirst();
  private final ReplicaSelector selector = peers.select(() -> List.of("n1", "n2", "n1", "n3"));

  @Test
  void aRoundOffersEachNodeOnceAndFollowsHintsThatFormACycle() {
    assertThat(round(Map.of())).containsExactly("n1", "n2", "n3");
    assertThat(round(Map.of("n1", "n3", "n3", "n1"))).containsExactly("n1", "n3", "n2");
    assertThat(round(Map.of("n1", "n4"))).containsExactly("n1", "n4", "n2", "n3");
  }

  @Test
  void aNodeThatLeavesACallUnansweredComesLastDespiteHintsUntilItReturns() {
    network.peersOf("n1").serve(ECHO, (text, _) -> text);
    network.paused.add("n1");
    assertThat(peers.tryCall("n1", ECHO, "", Duration.ofMillis(600))).isEmpty();
    network.dead.add("n1");
    assertThat(round(Map.of("n2", "n1"))).containsExactly("n2", "n3", "n1");

    network.dead.clear();
    network.paused.clear();
    await().atMost(Waits.PROMPTLY).until(() -> round(Map.of()).getFirst().equals("n1"));
  }

  /// After some stalls a ping has up to 24 s.
  @Test
  void aLostPingDoesNotKeepANodeSuspectedUntilItTimesOut() throws InterruptedException {
    var nanos = new AtomicLong();
    var first = new CompletableFuture<Thread>();
    var timedOut = new CompletableFuture<String>();
    FailureDetector.Pinger losesTheFirst =
        (_, _) -> {
          if (first.complete(Thread.currentThread())) {
            throw new RpcException(RpcException.Kind.NO_REPLY, timedOut.join());
          }
        };
    var detector = new FailureDetector("n0", losesTheFirst, nanos::get);
    detector.probe("n1");
    Thread lost = first.join();
    nanos.set(Duration.ofSeconds(1).toNanos());
    assertThat(detector.isSuspected("n1")).isTrue();

    nanos.set(Duration.ofSeconds(4).toNanos());

    await().atMost(Duration.ofSeconds(30)).until(() -> !detector.isSuspected("n1"));
    timedOut.complete("lost");
    lost.join();
    assertThat(detector.hasFailed("n1")).isFalse();
  }

  @Test
  void whereLiveNodesAreSlowOneThatHasJustRepliedIsNotPinged() throws InterruptedException {
    var nanos = new AtomicLong();
    var pings = new LinkedBlockingQueue<Thread>();
    var held = new CompletableFuture<String>();
    FailureDetector.Pinger slow =
        (node, _) -> {
          if (node.equals("n2")) {
            var _ = held.join();
          }
          nanos.addAndGet(Duration.ofMillis(1_400).toNanos());
          pings.add(Thread.currentThread());
        };
    var detector = new FailureDetector("n0", slow, nanos::get);
    for (int stall = 0; stall < 3; stall++) {
      nanos.addAndGet(Duration.ofSeconds(2).toNanos());
      detector.probe("n1");
      pings.take().join();
    }
    detector.noteReply("n2");
    nanos.addAndGet(Duration.ofMillis(550).toNanos());

    detector.probeIfQuiet("n2");

    // A ping that is under way shows as a suspicion.
    nanos.addAndGet(Duration.ofSeconds(2).toNanos());
    assertThat(detector.isSuspected("n2")).isFalse();
    detector.probeIfQuiet("n2");
    nanos.addAndGet(Duration.ofSeconds(2).toNanos());
    assertThat(detector.isSuspected("n2")).isTrue();
    held.complete("answered");
  }

  @Test
  void aFailedCallToALiveNodeLeavesItUnsuspected() {
    assertThat(peers.tryCall("n1", ECHO, "not served", Timeouts.CALL)).isEmpty();
    await().until(() -> network.sent.contains(new FakeNetwork.Sent("n0", "n1", "node.ping")));
    await().atMost(Waits.PROMPTLY).until(() -> !peers.detector().isSuspected("n1"));
  }

  @Test
  void aCallerThatWasItselfPausedSuspectsNobody() {
    var nanos = new AtomicLong();
    LongSupplier leaping = () -> nanos.getAndSet(Duration.ofMinutes(1).toNanos());
    var woken =
        new Peers(
            "n0",
            network.transportOf("n0"),
            id -> network.member(id).map(Member::endpoint),
            () -> {},
            leaping);
    network.peersOf("n1").serve(ECHO, (text, _) -> text);
    network.paused.add("n1");

    assertThat(woken.tryCall("n1", ECHO, "", Duration.ofMillis(400))).isEmpty();
    assertThat(woken.detector().isSuspected("n1")).isFalse();
  }

  @Test
  void aSlowCallIsKeptUntilThereIsABetterNodeToAsk() {
    network.peersOf("n1").serve(ECHO, (text, _) -> text);
    network.paused.add("n1");
    Duration hour = Duration.ofHours(1);
    assertThat(peers.tryCallUnless("n1", ECHO, "a", hour, () -> true)).isEmpty();

    BooleanSupplier wakeAndKeep =
        () -> {
          network.paused.clear();
          return false;
        };
    assertThat(peers.tryCallUnless("n1", ECHO, "b", hour, wakeAndKeep)).contains("b");
  }

  @Test
  void noRoundBeginsAfterTheDeadline() throws InterruptedException {
    assertThat(selector.awaitNextRound(Timeouts.after(Duration.ofHours(1)))).isTrue();
    assertThat(selector.awaitNextRound(Timeouts.after(Duration.ZERO))).isFalse();
  }

  private List<String> round(Map<String, String> hints) {
    var offered = new ArrayList<String>();
    for (String node : selector) {
      offered.add(node);
      String hint = hints.get(node);
      if (hint != null) {
        selector.tryNext(hint);
      }
    }
    return offered;
  }
}
