package depot.server.api;

import depot.cluster.rpc.HttpRpcTransport;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import depot.formats.RequestIntegrity;
import depot.search.Deadline;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The receiving end of [HttpRpcTransport].
public final class RpcRoute {
  private static final Logger log = LoggerFactory.getLogger(RpcRoute.class);

  private RpcRoute() {}

  public static void addTo(Router router, HttpRpcTransport transport) {
    router.post(HttpRpcTransport.PATH, call -> answer(transport, call));
  }

  private static HttpReply answer(HttpRpcTransport transport, HttpCall call) {
    String node = call.path("node");
    String method = call.path("method");
    RpcTransport.Handler<byte[], byte[]> handler;
    try {
      handler = transport.handler(node, call.header(HttpRpcTransport.CLUSTER_HEADER), method);
    } catch (RpcException refused) {
      int status =
          refused.kind() == RpcException.Kind.UNREACHABLE ? HttpRpcTransport.MISDIRECTED : 403;
      throw new ProblemException(status, String.valueOf(refused.getMessage()));
    }
    Deadline deadline = Timeouts.forCallee(callersTimeout(call)).orWhen(call::clientDisconnected);
    byte[] request = call.body(RpcTransport.MAX_MESSAGE_BYTES);
    if (!HttpRpcTransport.isIntact(request, call.header(HttpRpcTransport.CHECKSUM_HEADER))) {
      log.warn("a request for {} fails its checksum: the network damages messages", method);
      throw new ProblemException(HttpRpcTransport.MISDIRECTED, "the request fails its checksum");
    }
    if (!call.header(HttpRpcTransport.DIGEST_HEADER).stream()
        .allMatch(it -> it.equals(RequestIntegrity.digest(request)))) {
      throw new ProblemException(403, "the request is not the one that its proof was made for");
    }
    try {
      byte[] reply =
          transport
              .running()
              .answer(
                  call.header(HttpRpcTransport.CALL_HEADER).orElse(""), handler, request, deadline);
      if (reply.length > RpcTransport.MAX_MESSAGE_BYTES) {
        // The caller would cut it off, and take this node for a silent one.
        throw new IllegalStateException(
            "the reply has %s bytes, and the limit is %s"
                .formatted(reply.length, RpcTransport.MAX_MESSAGE_BYTES));
      }
      return HttpReply.of(200, "application/octet-stream", reply)
          .withHeader(HttpRpcTransport.CHECKSUM_HEADER, HttpRpcTransport.checksum(reply));
    } catch (Exception e) {
      log.warn("{} failed: {}", method, e.toString());
      log.debug("{} failed", method, e);
      throw new ProblemException(500, e.toString());
    }
  }

  /// A call that states none, such as an operator's `node.hello` by curl, counts as a small one.
  private static Duration callersTimeout(HttpCall call) {
    Optional<String> header = call.header(HttpRpcTransport.TIMEOUT_HEADER);
    try {
      return header.map(Integer::parseInt).map(Duration::ofMillis).orElse(Timeouts.CALL);
    } catch (NumberFormatException _) {
      throw new ProblemException(
          400, HttpRpcTransport.TIMEOUT_HEADER + " must be a whole number of milliseconds");
    }
  }
}
