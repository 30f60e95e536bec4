package depot.server.api;

import depot.cluster.rpc.HttpRpcTransport;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The receiving end of [HttpRpcTransport].
public final class RpcRoute {
  private static final Logger log = LoggerFactory.getLogger(RpcRoute.class);

  private RpcRoute() {}

  public static void addTo(Router router, HttpRpcTransport wire) {
    router.post(HttpRpcTransport.PATH, call -> answer(wire, call));
  }

  private static HttpReply answer(HttpRpcTransport wire, HttpCall call) {
    String node = call.path("node");
    String method = call.path("method");
    RpcTransport.Handler handler;
    try {
      handler = wire.handler(node, call.header(HttpRpcTransport.CLUSTER_HEADER), method);
    } catch (RpcException refused) {
      int status =
          refused.kind() == RpcException.Kind.UNREACHABLE ? HttpRpcTransport.MISDIRECTED : 403;
      throw new ProblemException(status, String.valueOf(refused.getMessage()));
    }
    byte[] request = call.body(RpcTransport.LARGEST_MESSAGE_BYTES);
    try {
      return HttpReply.of(
          200, "application/octet-stream", handler.answer(request, call::clientDisconnected));
    } catch (Exception e) {
      log.warn("{} failed: {}", method, e.toString());
      log.debug("{} failed", method, e);
      throw new ProblemException(500, e.toString());
    }
  }
}
