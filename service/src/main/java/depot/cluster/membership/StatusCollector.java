package depot.cluster.membership;

import depot.cluster.catalog.Member;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/// Collects the nodes' reports. Many are asked through a tree, since most of these calls need a new
/// connection, and a TLS handshake takes a one-core node up to 20 ms.
///
/// The tree's inner nodes are *helpers* from this node's zone, whoever is asked. So the nodes of a
/// silent zone are all leaves, and together cost one timeout.
final class StatusCollector {
  private static final RpcMethod<RpcMethod.Empty, NodeReport> REPORT =
      RpcMethod.of("node.report", NodeReport.class);
  private static final RpcMethod<Subtree, Reports> COLLECT =
      RpcMethod.of("node.collect-subtree", Subtree.class, Reports.class);
  private static final int MAX_ASKED_DIRECTLY = 64;
  private static final int FAN_OUT = 16;

  /// For one place in the tree. If none of them answers, the parent takes it.
  private static final int MAX_HELPERS_TRIED = 3;

  /// @param timeoutMillis for each of the `asked`
  record Subtree(List<RpcEndpoint> asked, List<RpcEndpoint> helpers, long timeoutMillis) {}

  record Reports(Map<String, NodeReport> byNode) {}

  private final RpcTransport transport;
  private final Member self;
  private final Supplier<List<Member>> usable;
  private final Duration patience;

  /// @param usable the nodes that may help
  /// @param patience how long a helper may be silent before the next is asked too
  StatusCollector(
      RpcTransport transport,
      Member self,
      Supplier<List<Member>> usable,
      Duration patience,
      Supplier<NodeReport> own) {
    this.transport = transport;
    this.self = self;
    this.usable = usable;
    this.patience = patience;
    transport.serve(REPORT, (_, _) -> own.get());
    transport.serve(COLLECT, (subtree, _) -> collect(subtree));
  }

  /// The reports of those that answer, by name.
  Map<String, NodeReport> of(List<Member> members, Duration timeout) {
    List<RpcEndpoint> asked = members.stream().map(Member::endpoint).toList();
    List<RpcEndpoint> helpers =
        asked.size() <= MAX_ASKED_DIRECTLY ? List.of() : helpersFor(asked.size());
    return collect(new Subtree(asked, helpers, timeout.toMillis())).byNode();
  }

  Optional<NodeReport> of(Member node) {
    return ask(node.endpoint(), Timeouts.CALL);
  }

  private Optional<NodeReport> ask(RpcEndpoint node, Duration timeout) {
    return transport.tryCall(node, REPORT, new RpcMethod.Empty(), timeout);
  }

  /// One on each machine, so that no two share a core. Other zones help only if this one is small.
  private List<RpcEndpoint> helpersFor(int asked) {
    var machines = new HashSet<>(List.of(self.machine()));
    List<Member> all =
        usable.get().stream()
            .filter(node -> machines.add(node.machine()))
            .sorted(Comparator.comparing(node -> !node.zone().equals(self.zone())))
            .toList();
    long near = all.stream().filter(node -> node.zone().equals(self.zone())).count();
    long needed = asked / FAN_OUT + 2L * FAN_OUT;
    return all.stream().limit(Math.max(near, needed)).map(Member::endpoint).toList();
  }

  private Reports collect(Subtree tree) {
    var reports = new HashMap<String, NodeReport>();
    if (tree.asked.size() <= FAN_OUT || tree.helpers.isEmpty()) {
      Duration timeout = Duration.ofMillis(tree.timeoutMillis);
      BoundedFanOut.map(tree.asked, node -> Map.entry(node.node(), ask(node, timeout)))
          .forEach(it -> it.getValue().ifPresent(report -> reports.put(it.getKey(), report)));
      return new Reports(reports);
    }
    int parts = Math.min(Math.ceilDiv(tree.asked.size(), FAN_OUT), FAN_OUT);
    int count = Math.min(parts, tree.helpers.size());
    BoundedFanOut.map(
            IntStream.range(0, count).boxed().toList(),
            i ->
                delegate(
                    new Subtree(
                        part(tree.asked, i, count),
                        part(tree.helpers, i, count),
                        tree.timeoutMillis)))
        .forEach(part -> reports.putAll(part.byNode()));
    return new Reports(reports);
  }

  private static <T> List<T> part(List<T> all, int index, int count) {
    return all.subList(index * all.size() / count, (index + 1) * all.size() / count);
  }

  /// This node takes the place of a helper that fails, so a node is missing only if it was asked.
  private Reports delegate(Subtree tree) {
    List<RpcEndpoint> tried = tree.helpers.stream().limit(MAX_HELPERS_TRIED).toList();
    Optional<RpcEndpoint> helper = firstToAnswer(tried);
    int used = helper.map(it -> tried.indexOf(it) + 1).orElse(tried.size());
    var rest =
        new Subtree(
            tree.asked, tree.helpers.subList(used, tree.helpers.size()), tree.timeoutMillis);
    Duration timeout =
        Timeouts.CALL.multipliedBy(levelsOf(tree.asked.size())).plusMillis(tree.timeoutMillis);
    return helper
        .flatMap(it -> transport.tryCall(it, COLLECT, rest, timeout))
        .orElseGet(() -> collect(rest));
  }

  /// Asks the next as soon as one fails or is slow.
  private Optional<RpcEndpoint> firstToAnswer(List<RpcEndpoint> nodes) {
    var answers = new LinkedBlockingQueue<Optional<RpcEndpoint>>();
    try {
      for (int asked = 0, failed = 0; failed < nodes.size(); ) {
        if (asked < nodes.size()) {
          RpcEndpoint node = nodes.get(asked++);
          Thread.startVirtualThread(() -> answers.add(ask(node, Timeouts.CALL).map(_ -> node)));
        }
        Optional<RpcEndpoint> answer = answers.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
        if (answer != null && answer.isPresent()) {
          return answer;
        }
        failed += answer == null ? 0 : 1;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return Optional.empty();
  }

  private static int levelsOf(int nodes) {
    return nodes <= FAN_OUT ? 1 : 1 + levelsOf(Math.ceilDiv(nodes, FAN_OUT));
  }
}
