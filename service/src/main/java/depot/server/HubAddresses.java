package depot.server;

import depot.cluster.rpc.Crowd;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.Timeouts;
import depot.search.Deadline;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Tells whether a caller's IP address is that of a [hub][Crowd]. It never waits for a name to be
/// resolved, and resolves none unless it is asked.
final class HubAddresses implements Predicate<String> {
  /// After a power cut, a name may resolve only some time after its node has started.
  private static final Duration LIFETIME = Duration.ofSeconds(2);

  private final Supplier<Crowd> crowd;
  private Set<String> addresses = Set.of();
  private Deadline expiry = Timeouts.after(Duration.ZERO);
  private boolean resolving;

  HubAddresses(Supplier<Crowd> crowd) {
    this.crowd = crowd;
  }

  @Override
  public synchronized boolean test(String address) {
    if (!resolving && expiry.passed()) {
      resolving = true;
      Thread.startVirtualThread(() ->
          keep(
              crowd.get().hubs().stream()
                  .flatMap(HubAddresses::resolve)
                  .collect(Collectors.toSet())));
    }
    return addresses.contains(address);
  }

  private synchronized void keep(Set<String> resolved) {
    addresses = resolved;
    expiry = Timeouts.after(LIFETIME);
    resolving = false;
  }

  private static Stream<String> resolve(RpcEndpoint hub) {
    try {
      return Stream.of(InetAddress.getAllByName(hub.host())).map(InetAddress::getHostAddress);
    } catch (UnknownHostException _) {
      return Stream.empty();
    }
  }
}
