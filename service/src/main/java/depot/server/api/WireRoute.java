package depot.server.api;

import depot.cluster.wire.HttpWire;
import depot.cluster.wire.Wire;
import depot.cluster.wire.WireException;
import depot.server.http.Call;
import depot.server.http.ProblemException;
import depot.server.http.Reply;
import depot.server.http.Router;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The receiving end of [HttpWire].
public final class WireRoute {
  private static final Logger log = LoggerFactory.getLogger(WireRoute.class);

  private WireRoute() {}

  public static void addTo(Router router, HttpWire wire) {
    router.post(HttpWire.PATH, call -> answer(wire, call));
  }

  private static Reply answer(HttpWire wire, Call call) {
    String node = call.path("node");
    String method = call.path("method");
    Wire.Handler handler;
    try {
      handler = wire.handler(node, call.header(HttpWire.CLUSTER_HEADER), method);
    } catch (WireException refused) {
      int status = refused.kind() == WireException.Kind.UNREACHABLE ? HttpWire.MISDIRECTED : 403;
      throw new ProblemException(status, String.valueOf(refused.getMessage()));
    }
    byte[] request = call.body(Wire.LARGEST_MESSAGE_BYTES);
    try {
      return Reply.of(
          200, "application/octet-stream", handler.answer(request, call::clientHasLeft));
    } catch (Exception e) {
      log.warn("{} failed: {}", method, e.toString());
      log.debug("{} failed", method, e);
      throw new ProblemException(500, e.toString());
    }
  }
}
