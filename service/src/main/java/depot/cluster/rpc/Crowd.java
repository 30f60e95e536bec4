package depot.cluster.rpc;

import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/// A large cluster's nodes, and its *hubs*: the seeds and the catalog's members, which all of them
/// may want at once. A retry that suits ten callers would then take all of a hub's time, so each
/// node keeps to its share. See journal/decisions/crowds.md.
///
/// @param hubs their addresses
/// @param isHub whether this node is one. Hubs are few, and never wait for a share
public record Crowd(int nodes, Set<RpcEndpoint> hubs, boolean isHub) {
  public static final Crowd NONE = new Crowd(0, Set.of(), false);

  /// A small machine serves fewer than this, whatever they do.
  private static final int MIN_NODES = 50;

  /// Nodes that all keep failing make about twice as many attempts together.
  private static final int ATTEMPTS_PER_SECOND = 300;

  public Crowd {
    hubs = hubs.stream().map(Crowd::anyNodeAt).collect(Collectors.toUnmodifiableSet());
  }

  public static Crowd of(int nodes, Collection<RpcEndpoint> hubs, RpcEndpoint self) {
    return new Crowd(
        nodes, Set.copyOf(hubs), hubs.stream().anyMatch(it -> it.address().equals(self.address())));
  }

  public static boolean isCrowd(int nodes) {
    return nodes >= MIN_NODES;
  }

  /// Whether this node is one of many that may be calling that one.
  public boolean surrounds(RpcEndpoint callee) {
    return isOneOfMany() && hubs.contains(anyNodeAt(callee));
  }

  /// The same for any hub.
  public boolean isOneOfMany() {
    return isCrowd(nodes) && !isHub;
  }

  /// The pause before this node tries a hub again. It is random, since all nodes may have failed
  /// together, and grows with the outage until all of them together keep to a fixed rate.
  public Duration pauseAfter(Duration outage) {
    long longest = Math.min(outage.toNanos(), 1_000_000_000L * nodes / ATTEMPTS_PER_SECOND);
    return isOneOfMany()
        ? Duration.ofNanos((long) (longest * ThreadLocalRandom.current().nextDouble()))
        : Duration.ZERO;
  }

  private static RpcEndpoint anyNodeAt(RpcEndpoint node) {
    return new RpcEndpoint(RpcEndpoint.ANY_NODE, node.host(), node.port());
  }
}
