package depot.lab.faults.rig;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/// The links between machines. Clients stand outside it and reach every machine, so they also hear
/// from those that are cut off.
public final class FaultyNetwork implements AutoCloseable {
  /// Which connections an impairment touches.
  public enum Ports {
    ALL,
    /// Only those of the replicas' logs: a deposed leader can still be asked for its version.
    REPLICATION,
    /// Only calls between nodes: pins, queries, forwarded requests.
    CALLS
  }

  /// Lasts until it is closed. Where several affect one link, the latest applies.
  public final class Impairment implements AutoCloseable {
    private final List<FaultyMachine> from;
    private final List<FaultyMachine> to;
    private final Ports ports;
    private final FaultyLink link;
    private final boolean byCaller;

    private Impairment(
        Collection<FaultyMachine> from,
        Collection<FaultyMachine> to,
        Ports ports,
        FaultyLink link,
        boolean byCaller) {
      this.from = List.copyOf(from);
      this.to = List.copyOf(to);
      this.ports = ports;
      this.link = link;
      this.byCaller = byCaller;
    }

    /// Loses what is held up on these links, as when connections time out before a cut ends.
    public void breakConnections() {
      for (Route route : routes()) {
        if (touches(route.caller, route.callee, route.ports)
            || touches(route.callee, route.caller, route.ports)) {
          route.relay.breakConnections();
        }
      }
    }

    @Override
    public void close() {
      lift(this::equals);
    }

    private boolean touches(FaultyMachine sender, FaultyMachine receiver, Ports kind) {
      return (ports == Ports.ALL || ports == kind)
          && from.contains(sender)
          && to.contains(receiver);
    }
  }

  private record Route(
      FaultyMachine caller, FaultyMachine callee, Ports ports, int port, TcpRelay relay) {}

  private final List<Route> routes = new ArrayList<>();
  private final List<Impairment> impairments = new ArrayList<>();

  private final BiFunction<FaultyMachine, FaultyMachine, Optional<Duration>> latency;

  /// Every link can fail, and takes no time while it is sound.
  public FaultyNetwork() {
    this((_, _) -> Optional.of(Duration.ZERO));
  }

  /// @param latency one way between two machines. If it is empty they are connected directly, which
  ///   costs no processor time, and their link cannot be impaired
  public FaultyNetwork(BiFunction<FaultyMachine, FaultyMachine, Optional<Duration>> latency) {
    this.latency = latency;
  }

  /// Gives a machine a link to each of the others.
  synchronized void connect(FaultyMachine machine, List<FaultyMachine> others, long seed)
      throws IOException {
    for (FaultyMachine other : others) {
      addRoutes(machine, other, seed);
      addRoutes(other, machine, seed);
    }
    refresh();
  }

  /// Impairs what the first machines send to the second: their requests, and their replies.
  public synchronized Impairment impair(
      Collection<FaultyMachine> from, Collection<FaultyMachine> to, Ports ports, FaultyLink link) {
    return add(new Impairment(from, to, ports, link, false));
  }

  /// Holds the requests and the replies on the replication connections that one machine makes to
  /// another. Those made the other way go on.
  public synchronized Impairment stall(FaultyMachine caller, FaultyMachine callee) {
    return add(
        new Impairment(List.of(caller), List.of(callee), Ports.REPLICATION, FaultyLink.CUT, true));
  }

  /// Resets the connections that one machine has made to another.
  public void breakConnections(FaultyMachine caller, FaultyMachine callee) {
    routes().stream()
        .filter(route -> route.caller.equals(caller) && route.callee.equals(callee))
        .forEach(route -> route.relay.breakConnections());
  }

  public void heal() {
    lift(_ -> true);
  }

  /// A stopped machine is called directly, so that callers are refused as they really would be.
  synchronized void refresh() {
    for (Route route : routes) {
      route.relay.outward.link = link(route, route.caller, route.callee);
      route.relay.inward.link = link(route, route.callee, route.caller);
      boolean direct = route.relay.sound() && !route.callee.switchedOn();
      route.caller.controls().detour(route.port, direct ? 0 : route.relay.entrancePort());
    }
  }

  @Override
  public void close() throws IOException {
    for (Route route : routes()) {
      route.relay.close();
    }
  }

  private synchronized Impairment add(Impairment impairment) {
    impairments.add(impairment);
    refresh();
    return impairment;
  }

  private synchronized void lift(Predicate<Impairment> which) {
    impairments.removeIf(which);
    refresh();
  }

  private synchronized List<Route> routes() {
    return List.copyOf(routes);
  }

  private void addRoutes(FaultyMachine caller, FaultyMachine callee, long seed) throws IOException {
    Optional<Duration> oneWay = latency.apply(caller, callee);
    if (oneWay.isEmpty()) {
      return;
    }
    for (Ports ports : List.of(Ports.CALLS, Ports.REPLICATION)) {
      int port = ports == Ports.CALLS ? callee.url().getPort() : callee.node().raftPort();
      routes.add(
          new Route(
              caller, callee, ports, port, new TcpRelay(port, oneWay.get(), seed + routes.size())));
    }
  }

  private FaultyLink link(Route route, FaultyMachine sender, FaultyMachine receiver) {
    return impairments.reversed().stream()
        .filter(impairment ->
            impairment.byCaller
                ? impairment.touches(route.caller, route.callee, route.ports)
                : impairment.touches(sender, receiver, route.ports))
        .map(impairment -> impairment.link)
        .findFirst()
        .orElse(FaultyLink.SOUND);
  }
}
