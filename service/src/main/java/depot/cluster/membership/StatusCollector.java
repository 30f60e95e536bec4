package depot.cluster.membership;

import depot.cluster.catalog.Member;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/// Collects the nodes' reports. A large cluster is split into subsets, each collected by one of its
/// nodes (the aggregator), so that no node calls many more than the square root of the number of
/// nodes.
final class StatusCollector {
  private static final RpcMethod<RpcMethod.Empty, NodeReport> REPORT =
      RpcMethod.of("node.report", NodeReport.class);
  private static final RpcMethod<Member[], Reports> COLLECT =
      RpcMethod.of("node.collect-reports", Member[].class, Reports.class);
  private static final int MAX_ASKED_DIRECTLY = 64;

  record Reports(Map<String, NodeReport> byNode) {}

  private final RpcTransport transport;

  StatusCollector(RpcTransport transport, Supplier<NodeReport> own) {
    this.transport = transport;
    transport.serve(REPORT, (_, _) -> own.get());
    transport.serve(
        COLLECT,
        (members, deadline) -> askEach(List.of(members), Timeouts.within(deadline, Timeouts.CALL)));
  }

  /// The reports of those that answer, by name.
  ///
  /// @param members in order of name, so that the nodes of a machine mostly share an aggregator
  Map<String, NodeReport> of(List<Member> members) {
    if (members.size() <= MAX_ASKED_DIRECTLY) {
      return askEach(members, Timeouts.CALL).byNode();
    }
    List<List<Member>> subsets =
        members.stream().gather(Gatherers.windowFixed((int) Math.sqrt(members.size()))).toList();
    var reports = new HashMap<String, NodeReport>();
    BoundedFanOut.map(subsets, this::askThroughAggregator)
        .forEach(part -> reports.putAll(part.byNode()));
    return reports;
  }

  Optional<NodeReport> of(Member node) {
    return ask(node, Timeouts.CALL);
  }

  private Reports askThroughAggregator(List<Member> subset) {
    Member[] request = subset.toArray(Member[]::new);
    // One call to the aggregator, which makes one to each node.
    Duration timeout = Timeouts.CALL.multipliedBy(2);
    return Stream.of(subset.getFirst(), subset.getLast())
        .flatMap(aggregator ->
            transport.tryCall(aggregator.endpoint(), COLLECT, request, timeout).stream())
        .findFirst()
        .orElseGet(() -> askEach(subset, Timeouts.CALL));
  }

  private Reports askEach(List<Member> members, Duration timeout) {
    List<Optional<NodeReport>> answers = BoundedFanOut.map(members, node -> ask(node, timeout));
    var reports = new HashMap<String, NodeReport>();
    for (int i = 0; i < members.size(); i++) {
      String id = members.get(i).id();
      answers.get(i).ifPresent(report -> reports.put(id, report));
    }
    return new Reports(reports);
  }

  private Optional<NodeReport> ask(Member node, Duration timeout) {
    return transport.tryCall(node.endpoint(), REPORT, new RpcMethod.Empty(), timeout);
  }
}
