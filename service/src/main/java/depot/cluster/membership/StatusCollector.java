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

/// Collects the nodes' reports. A large cluster is asked through deputies, so that no node calls
/// many more than the square root of their number.
final class StatusCollector {
  private static final String ONE = "node.report";
  private static final String DISTRICT = "node.district";
  private static final int MAX_ASKED_DIRECTLY = 64;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration DEPUTY_TIMEOUT = TIMEOUT.multipliedBy(2);

  record Returns(Map<String, NodeReport> byNode) {}

  private final RpcTransport wire;

  StatusCollector(RpcTransport wire, Supplier<NodeReport> own) {
    this.wire = wire;
    wire.handle(ONE, _ -> JsonCodec.encode(own.get()));
    wire.handle(
        DISTRICT,
        district -> JsonCodec.encode(askEach(List.of(JsonCodec.decode(district, Member[].class)))));
  }

  /// The reports of those that answer, by name.
  ///
  /// @param members in order of name, so that the nodes of a machine mostly share a deputy
  Map<String, NodeReport> of(List<Member> members) {
    if (members.size() <= MAX_ASKED_DIRECTLY) {
      return askEach(members).byNode();
    }
    List<List<Member>> districts =
        members.stream().gather(Gatherers.windowFixed((int) Math.sqrt(members.size()))).toList();
    var reports = new HashMap<String, NodeReport>();
    BoundedFanOut.map(districts, this::askThroughDeputy)
        .forEach(part -> reports.putAll(part.byNode()));
    return reports;
  }

  Optional<NodeReport> of(Member node) {
    return ask(node, ONE, new byte[0], TIMEOUT, NodeReport.class);
  }

  private Returns askThroughDeputy(List<Member> district) {
    byte[] request = JsonCodec.encode(district);
    return Stream.of(district.getFirst(), district.getLast())
        .flatMap(deputy -> ask(deputy, DISTRICT, request, DEPUTY_TIMEOUT, Returns.class).stream())
        .findFirst()
        .orElseGet(() -> askEach(district));
  }

  private Returns askEach(List<Member> members) {
    List<Optional<NodeReport>> answers = BoundedFanOut.map(members, this::of);
    var reports = new HashMap<String, NodeReport>();
    for (int i = 0; i < members.size(); i++) {
      String id = members.get(i).id();
      answers.get(i).ifPresent(report -> reports.put(id, report));
    }
    return new Returns(reports);
  }

  private <T> Optional<T> ask(
      Member node, String method, byte[] request, Duration patience, Class<T> type) {
    try {
      return Optional.of(
          JsonCodec.decode(wire.call(node.endpoint(), method, request, patience), type));
    } catch (RpcException silent) {
      return Optional.empty();
    }
  }
}
