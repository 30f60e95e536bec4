package depot.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.search.Deadline;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/// The calls that this node is answering, so that their callers can cancel them by a further call.
/// To close the connection would say the same, and cost the next call a handshake.
public final class RunningCalls {
  /// The request is a call's id.
  static final String CANCEL = "node.cancel";

  private final Map<String, AtomicBoolean> cancelledById = new ConcurrentHashMap<>();

  /// Runs a handler under a deadline that also ends if the call is cancelled.
  public byte[] answer(
      String id, RpcTransport.Handler<byte[], byte[]> handler, byte[] request, Deadline deadline)
      throws Exception {
    var cancelled = new AtomicBoolean();
    cancelledById.put(id, cancelled);
    try {
      return handler.answer(request, deadline.orWhen(cancelled::get));
    } finally {
      cancelledById.remove(id, cancelled);
    }
  }

  /// The reply is empty if no such call is running.
  byte[] cancel(byte[] id) {
    AtomicBoolean cancelled = cancelledById.get(new String(id, UTF_8));
    if (cancelled == null) {
      return new byte[0];
    }
    cancelled.set(true);
    return id;
  }
}
