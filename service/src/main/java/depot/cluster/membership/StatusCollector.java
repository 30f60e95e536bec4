package depot.cluster.membership;

import depot.cluster.catalog.Member;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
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
  private static final String ONE = "node.report";
  private static final String DISTRICT = "node.district";
  private static final int MAX_ASKED_DIRECTLY = 64;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration DEPUTY_TIMEOUT = TIMEOUT.multipliedBy(2);

  record Reports(Map<String, NodeReport> byNode) {}

  private final RpcTransport wire;

  StatusCollector(RpcTransport wire, Supplier<NodeReport> own) {
    this.wire = wire;
    wire.handle(ONE, _ -> JsonCodec.encode(own.get()));
    wire.handle(
        DISTRICT,
        subset -> JsonCodec.encode(askEach(List.of(JsonCodec.decode(subset, Member[].class)))));
  }

  /// The reports of those that answer, by name.
  ///
  /// @param members in order of name, so that the nodes of a machine mostly share an aggregator
  Map<String, NodeReport> of(List<Member> members) {
    if (members.size() <= MAX_ASKED_DIRECTLY) {
      return askEach(members).byNode();
    }
    List<List<Member>> subsets =
        members.stream().gather(Gatherers.windowFixed((int) Math.sqrt(members.size()))).toList();
    var reports = new HashMap<String, NodeReport>();
    BoundedFanOut.map(subsets, this::askThroughAggregator)
        .forEach(part -> reports.putAll(part.byNode()));
    return reports;
  }

  Optional<NodeReport> of(Member node) {
    return ask(node, ONE, new byte[0], TIMEOUT, NodeReport.class);
  }

  private Reports askThroughAggregator(List<Member> subset) {
    byte[] request = JsonCodec.encode(subset);
    return Stream.of(subset.getFirst(), subset.getLast())
        .flatMap(aggregator ->
            ask(aggregator, DISTRICT, request, DEPUTY_TIMEOUT, Reports.class).stream())
        .findFirst()
        .orElseGet(() -> askEach(subset));
  }

  private Reports askEach(List<Member> members) {
    List<Optional<NodeReport>> answers = BoundedFanOut.map(members, this::of);
    var reports = new HashMap<String, NodeReport>();
    for (int i = 0; i < members.size(); i++) {
      String id = members.get(i).id();
      answers.get(i).ifPresent(report -> reports.put(id, report));
    }
    return new Reports(reports);
  }

  private <T> Optional<T> ask(
      Member node, String method, byte[] request, Duration timeout, Class<T> type) {
    try {
      return Optional.of(
          JsonCodec.decode(wire.call(node.endpoint(), method, request, timeout), type));
    } catch (RpcException silent) {
      return Optional.empty();
    }
  }
}
