package depot.cluster.membership;

import depot.cluster.catalog.Member;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/// Collects the nodes' reports. A large cluster is asked through a tree, since most of these calls
/// need a new connection, and a TLS handshake takes a one-core node up to 20 ms.
final class StatusCollector {
  private static final RpcMethod<RpcMethod.Empty, NodeReport> REPORT =
      RpcMethod.of("node.report", NodeReport.class);
  private static final RpcMethod<Member[], Reports> COLLECT =
      RpcMethod.of("node.collect-reports", Member[].class, Reports.class);
  private static final int MAX_ASKED_DIRECTLY = 64;
  private static final int FAN_OUT = 16;

  record Reports(Map<String, NodeReport> byNode) {}

  private final RpcTransport transport;

  StatusCollector(RpcTransport transport, Supplier<NodeReport> own) {
    this.transport = transport;
    transport.serve(REPORT, (_, _) -> own.get());
    transport.serve(COLLECT, (members, _) -> askTree(List.of(members), FAN_OUT));
  }

  /// The reports of those that answer, by name.
  ///
  /// @param members in order of name, so that the nodes of a machine mostly share a subtree
  Map<String, NodeReport> of(List<Member> members) {
    return askTree(
            members.stream().sorted(Comparator.comparing(Member::zone)).toList(),
            members.size() <= MAX_ASKED_DIRECTLY ? MAX_ASKED_DIRECTLY : FAN_OUT)
        .byNode();
  }

  Optional<NodeReport> of(Member node) {
    return transport.tryCall(node.endpoint(), REPORT, new RpcMethod.Empty(), Timeouts.CALL);
  }

  private Reports askTree(List<Member> members, int fanOut) {
    int size = Math.max(1, Math.ceilDiv(members.size(), fanOut));
    var reports = new HashMap<String, NodeReport>();
    BoundedFanOut.map(
            members.stream().gather(Gatherers.windowFixed(size)).toList(), this::askSubtree)
        .forEach(reports::putAll);
    return new Reports(reports);
  }

  /// The first node collects from the others once it has shown that it answers. If it does not,
  /// this node takes its place. So silent nodes cost one timeout for each level.
  private Map<String, NodeReport> askSubtree(List<Member> members) {
    Member head = members.getFirst();
    List<Member> rest = members.subList(1, members.size());
    Optional<NodeReport> own = of(head);
    Duration timeout = Timeouts.CALL.multipliedBy(1L + levelsOf(rest.size()));
    var reports =
        new HashMap<>(
            own.filter(_ -> !rest.isEmpty())
                .flatMap(_ ->
                    transport.tryCall(
                        head.endpoint(), COLLECT, rest.toArray(Member[]::new), timeout))
                .orElseGet(() -> askTree(rest, FAN_OUT))
                .byNode());
    own.ifPresent(report -> reports.put(head.id(), report));
    return reports;
  }

  private static int levelsOf(int nodes) {
    return nodes == 0 ? 0 : 1 + levelsOf(Math.ceilDiv(nodes, FAN_OUT) - 1);
  }
}
