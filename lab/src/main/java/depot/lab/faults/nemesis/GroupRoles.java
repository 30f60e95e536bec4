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

/// The machines of one group, by their parts in a schedule. A and B make a majority without C. In a
/// catalog of five, A and C are two machines each.
record GroupRoles(
    FaultContext scene,
    Group group,
    FaultyMachine leader,
    List<FaultyMachine> a,
    FaultyMachine b,
    List<FaultyMachine> c) {
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  /// The leader is of A.
  static GroupRoles of(FaultContext scene, Group group) {
    return cast(scene, group, scene.any(followers(scene, group)));
  }

  /// B is the fragile machine, in a group that it follows if there is one.
  static GroupRoles withFragileB(FaultContext scene) {
    Group group =
        scene.shuffled(scene.groupsOf(scene.fragile())).stream()
            .min(Comparator.comparing(it -> scene.leaderOf(it).equals(scene.fragile())))
            .orElseThrow();
    return cast(scene, group, scene.fragile());
  }

  /// With A and C exchanged, if the machine is of C.
  GroupRoles withInA(FaultyMachine machine) {
    return c.contains(machine) ? new GroupRoles(scene, group, leader, c, b, a) : this;
  }

  /// Has the group acknowledge something new: a batch or, for the catalog, a plan.
  void commit() throws InterruptedException {
    boolean done =
        group.partition().isPresent()
            ? scene.load().write(partition(), 5, TIMEOUT)
            : scene.load().plan(b.url(), 0).succeeded();
    scene.tally().note(done ? "  acknowledged" : "  nothing was acknowledged");
  }

  /// Stops replication between some of the group and the rest. Clients' requests still pass.
  FaultContext.Cut estrange(List<FaultyMachine> some) {
    return scene.cut(some, scene.allBut(some), Ports.REPLICATION, FaultyLink.CUT);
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

  private static GroupRoles cast(FaultContext scene, Group group, FaultyMachine b) {
    var others = new ArrayList<>(scene.shuffled(followers(scene, group)));
    others.addFirst(scene.leaderOf(group));
    others.remove(b);
    int half = others.size() / 2;
    return new GroupRoles(
        scene,
        group,
        scene.leaderOf(group),
        others.subList(0, half),
        b,
        others.subList(half, others.size()));
  }

  private static List<FaultyMachine> followers(FaultContext scene, Group group) {
    return group.replicas().stream()
        .map(Copy::node)
        .map(scene.rig()::machine)
        .filter(machine -> !machine.equals(scene.leaderOf(group)))
        .toList();
  }
}
