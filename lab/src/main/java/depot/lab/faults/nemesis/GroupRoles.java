package depot.lab.faults.nemesis;

import depot.cluster.membership.ClusterStatus.Copy;
import depot.cluster.membership.ClusterStatus.Group;
import depot.lab.faults.rig.FaultyLink;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.FaultyNetwork.Ports;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/// The machines of one group, by their roles in a schedule. A and B make a majority without C. In a
/// catalog of five, A and C are two machines each.
record GroupRoles(
    FaultContext context,
    Group group,
    FaultyMachine leader,
    List<FaultyMachine> a,
    FaultyMachine b,
    List<FaultyMachine> c) {
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  /// Assigns roles so that the leader is in A.
  static GroupRoles of(FaultContext context, Group group) {
    return assign(context, group, context.any(followers(context, group)));
  }

  /// B is the damageable machine, in a group that it follows if there is one.
  static GroupRoles withDamageableB(FaultContext context) {
    Group group =
        context.shuffled(context.groupsOf(context.damageable())).stream()
            .min(Comparator.comparing(it -> context.leaderOf(it).equals(context.damageable())))
            .orElseThrow();
    return withDamageableB(context, group);
  }

  static GroupRoles withDamageableB(FaultContext context, Group group) {
    return assign(context, group, context.damageable());
  }

  /// With A and C exchanged, if the machine is in C.
  GroupRoles withInA(FaultyMachine machine) {
    return c.contains(machine) ? new GroupRoles(context, group, leader, c, b, a) : this;
  }

  /// Makes the group acknowledge something new: a batch or, for the catalog, a plan.
  void commit() throws InterruptedException {
    boolean done =
        group.partition().isPresent()
            ? context.traffic().write(partition(), 5, TIMEOUT)
            : context.traffic().plan(b.url(), 0).succeeded();
    context.faultLog().note(done ? "  acknowledged" : "  nothing was acknowledged");
  }

  /// Stops replication between some of the group and the rest. Clients' requests still pass.
  FaultContext.Cut cutReplication(List<FaultyMachine> some) {
    return context.cut(some, context.allBut(some), Ports.REPLICATION, FaultyLink.CUT);
  }

  /// The group's own or, for the catalog, any.
  int partition() {
    return group.partition().orElse(0);
  }

  @Override
  public String toString() {
    return "%s: A %s, B %s, C %s"
        .formatted(group.partition().map(p -> "partition " + p).orElse("catalog"), a, b, c);
  }

  private static GroupRoles assign(FaultContext context, Group group, FaultyMachine b) {
    var others = new ArrayList<>(context.shuffled(followers(context, group)));
    others.addFirst(context.leaderOf(group));
    others.remove(b);
    int half = others.size() / 2;
    return new GroupRoles(
        context,
        group,
        context.leaderOf(group),
        others.subList(0, half),
        b,
        others.subList(half, others.size()));
  }

  private static List<FaultyMachine> followers(FaultContext context, Group group) {
    return group.replicas().stream()
        .map(Copy::node)
        .map(context.rig()::machine)
        .filter(machine -> !machine.equals(context.leaderOf(group)))
        .toList();
  }
}
