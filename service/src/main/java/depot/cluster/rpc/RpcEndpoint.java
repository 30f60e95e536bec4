package depot.cluster.rpc;

/// Where a node takes calls. A call names the node that it is meant for, so that another process
/// which has since taken the port refuses it.
public record RpcEndpoint(String node, String host, int port) {
  /// In place of a name, when only the address is known, as it is for a seed.
  public static final String ANY_NODE = "*";

  public RpcEndpoint {
    if (node.isEmpty() || host.isEmpty() || port < 1 || port > 65_535) {
      throw new IllegalArgumentException("node '%s' at '%s' port %s".formatted(node, host, port));
    }
  }

  /// `host:port`, in the form used in a URL.
  public String address() {
    return "%s:%s".formatted(host.contains(":") ? "[" + host + "]" : host, port);
  }
}
