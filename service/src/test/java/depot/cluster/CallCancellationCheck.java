package depot.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcTransport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;

/// Checks that a transport tells a handler when its caller is interrupted, and not before.
public final class CallCancellationCheck {
  private CallCancellationCheck() {}

  public static void check(RpcTransport callee, RpcTransport caller, RpcEndpoint endpoint) {
    var signal = new CompletableFuture<BooleanSupplier>();
    var checked = new CompletableFuture<byte[]>();
    RpcTransport.Handler<byte[], byte[]> handler =
        (_, deadline) -> {
          signal.complete(deadline::passed);
          return checked.join();
        };
    callee.handle("long", handler);
    var call =
        new FutureTask<>(() -> caller.send(endpoint, "long", new byte[1], Duration.ofHours(1)));
    Thread.startVirtualThread(call);
    try {
      await().atMost(Duration.ofMinutes(1)).until(signal::isDone);
      BooleanSupplier abandoned = signal.join();
      await().during(Duration.ofMillis(200)).until(() -> !abandoned.getAsBoolean());
      assertThat(call.cancel(true)).isTrue();
      await().atMost(Waits.PROMPTLY).until(abandoned::getAsBoolean);
    } finally {
      checked.complete(new byte[0]);
    }
  }
}
