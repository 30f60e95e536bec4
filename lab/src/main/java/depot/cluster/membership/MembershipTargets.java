package depot.cluster.membership;

import depot.cluster.catalog.CatalogTargets;
import depot.cluster.catalog.Charter;
import depot.cluster.catalog.Codec;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Role;
import depot.cluster.replication.Peer;
import depot.cluster.replication.ReplicaStatus;
import depot.geometry.Space;
import depot.lab.fuzz.Samples;
import depot.lab.fuzz.Target;
import depot.lab.fuzz.Wholeness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/// Fuzzing of what nodes tell each other about themselves and the map.
public final class MembershipTargets {
  private static final List<Record> CALLS = calls();

  private MembershipTargets() {}

  public static List<Target> all() {
    return List.of(
        new Target(
            "membership-calls",
            IllegalArgumentException.class,
            input ->
                Wholeness.require(
                    Codec.decode(Samples.rest(input), Samples.choice(input, CALLS).getClass())),
            () ->
                CALLS.stream()
                    .map(call -> Samples.choosing(CALLS.indexOf(call), Codec.encode(call)))
                    .toList()));
  }

  private static List<Record> calls() {
    var member = new Member("n0", "host", 1, 2, "m0", List.of(Role.DATA), List.of(1));
    var peer = new Peer("n0", "host:2");
    var status =
        new ReplicaStatus(
            ReplicaStatus.Phase.LEADING,
            "",
            Optional.of(peer),
            List.of(peer),
            2,
            9,
            List.of(new ReplicaStatus.Follower(peer, 1, Duration.ofMillis(20))));
    var calls = new ArrayList<>(CatalogTargets.calls());
    calls.add(
        new Hello(
            member,
            Optional.of(new Charter(Space.GEO, 2, 3, 3)),
            Optional.of(new UUID(1, 2)),
            Optional.of(new Hello.MapSummary(1, 1, List.of(member.endpoint()))),
            true,
            List.of("n1")));
    calls.add(new Relocations.Notice(member, member));
    calls.add(
        new NodeReport(
            "m0",
            Optional.of("full"),
            1,
            2,
            List.of(new NodeReport.Held(1, status, Optional.empty()))));
    return calls;
  }
}
