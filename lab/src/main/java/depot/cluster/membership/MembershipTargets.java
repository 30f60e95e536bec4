package depot.cluster.membership;

import depot.cluster.catalog.CatalogTargets;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.JsonCodec;
import depot.geometry.Space;
import depot.lab.fuzz.FuzzSeeds;
import depot.lab.fuzz.FuzzTarget;
import depot.lab.fuzz.NullnessCheck;
import depot.raft.RaftMember;
import depot.raft.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/// Fuzzing of what nodes tell each other about themselves and the map.
public final class MembershipTargets {
  private static final List<Record> CALLS = calls();

  private MembershipTargets() {}

  public static List<FuzzTarget> all() {
    return List.of(
        new FuzzTarget(
            "membership-calls",
            IllegalArgumentException.class,
            input ->
                NullnessCheck.require(
                    JsonCodec.decode(
                        FuzzSeeds.rest(input), FuzzSeeds.choice(input, CALLS).getClass())),
            () ->
                CALLS.stream()
                    .map(call -> FuzzSeeds.choosing(CALLS.indexOf(call), JsonCodec.encode(call)))
                    .toList()));
  }

  private static List<Record> calls() {
    var member = new Member("n0", "host", 1, 2, "m0", List.of(NodeRole.DATA), List.of(1));
    var peer = new RaftMember("n0", "host:2");
    var status =
        new ReplicaStatus(
            ReplicaStatus.Phase.LEADING,
            "",
            Optional.of(peer),
            List.of(peer),
            2,
            9,
            List.of(new ReplicaStatus.Follower(peer, 1, Duration.ofMillis(20), false)));
    var calls = new ArrayList<>(CatalogTargets.calls());
    calls.add(
        new BootstrapMessage(
            member,
            Optional.of(new ClusterConfig(Space.GEO, 2, 3, 3)),
            Optional.of(new UUID(1, 2)),
            Optional.of(new BootstrapMessage.MapSummary(1, 1, List.of(member.endpoint()), true)),
            true,
            List.of("n1")));
    calls.add(new AddressAnnouncements.Notice(member, member));
    calls.add(
        new NodeReport(
            "m0",
            Optional.of("area"),
            Optional.of("full"),
            1,
            2,
            List.of(new NodeReport.Held(GroupId.of(1), status, Optional.empty())),
            Optional.of("0.1.0"),
            Optional.of(List.of("n1")),
            Optional.of(true)));
    return calls;
  }
}
