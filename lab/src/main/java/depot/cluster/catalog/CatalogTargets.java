package depot.cluster.catalog;

import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.JsonCodec;
import depot.geometry.Space;
import depot.lab.fuzz.FuzzSeeds;
import depot.lab.fuzz.FuzzTarget;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/// Fuzzing of the catalog's commands, and of its map as it is stored and passed around.
public final class CatalogTargets {
  private static final int PLAIN = 1;
  private static final List<Member> NODES =
      IntStream.range(0, 4)
          .mapToObj(
              i -> new Member("n" + i, "h", 1 + i, 9, "m" + i, List.of(NodeRole.DATA), List.of()))
          .toList();
  private static final MapChange.Found FOUNDING =
      new MapChange.Found("id", new ClusterConfig(Space.GEO, 2, 3, 3), NODES.subList(0, 3));
  private static final CatalogMap FORMED =
      new MapChange.PlaceGroups(PlacementPolicy.next(FOUNDING.firstMap()))
          .applyTo(FOUNDING.firstMap());

  private CatalogTargets() {}

  public static List<FuzzTarget> all() {
    return List.of(
        new FuzzTarget(
            "catalog-commands",
            IllegalArgumentException.class,
            CatalogTargets::apply,
            CatalogTargets::logs),
        new FuzzTarget(
            "catalog-map",
            IllegalArgumentException.class,
            input -> use(CatalogMap.of(JsonCodec.decode(input, CatalogMap.Update.class))),
            () ->
                List.of(
                    JsonCodec.encode(FORMED.since(0)), JsonCodec.encodeChecked(FORMED.since(0)))));
  }

  /// A log of changes, each tried both as a whole entry and inside a sound one. An entry that threw
  /// would stop every replica, so whatever passes validation must be answered.
  private static void apply(byte[] input) throws IOException {
    var state = new CatalogState(Map.of(), CatalogTargets::useAdopted);
    for (byte[] part : FuzzSeeds.parts(input)) {
      byte[] change = FuzzSeeds.choosing(PLAIN, part);
      var wrapped = new CatalogState.Command(FOUNDING.identity(), CatalogState.MAP, change);
      for (byte[] entry : List.of(change, JsonCodec.encode(wrapped))) {
        FuzzTarget.applyIfValid(
            entry, bytes -> state.validate(bytes, FormatLevels.supported().newest()), state::apply);
      }
    }
  }

  private static void useAdopted(CatalogMap map) {
    try {
      use(CatalogMap.of(JsonCodec.decode(JsonCodec.encode(map.since(0)), CatalogMap.Update.class)));
    } catch (IllegalArgumentException e) {
      throw new AssertionError("the catalog adopted a map that it cannot restore", e);
    }
  }

  private static void use(CatalogMap map) {
    map.members().forEach(Member::endpoint);
    map.membersWith(NodeRole.PLANNER);
    map.assignments().forEach(group -> map.replicas(group.group()));
    map.assignments().stream().findFirst().ifPresent(GroupAssignment::joining);
  }

  private static List<byte[]> logs() {
    var move = new MapChange.PlaceGroups.Step(GroupId.of(0), 2, List.of("n3", "n1", "n2"));
    var first = new MapChange.PlaceGroups(PlacementPolicy.next(FOUNDING.firstMap()));
    return List.of(
        log(
            FOUNDING,
            first,
            new MapChange.Founded(List.of(GroupId.of(0), GroupId.of(1))),
            new MapChange.MarkAway("n1", 1),
            new MapChange.Confirm(GroupId.of(0), 3)),
        log(
            FOUNDING,
            first,
            new MapChange.Join(NODES.getLast()),
            new MapChange.PlaceGroups(List.of(move)),
            new MapChange.Moved(GroupId.of(0), 4),
            new MapChange.Outrank(9),
            new MapChange.SetNodeState("n0", NodeState.DRAINING, 1),
            new MapChange.SetNodeState("n2", NodeState.LOST, 1)),
        FuzzSeeds.rest(CatalogState.founding(FOUNDING)));
  }

  private static byte[] log(MapChange... changes) {
    return FuzzSeeds.parted(
        Arrays.stream(changes).map(JsonCodec::encode).map(FuzzSeeds::rest).toList());
  }

  /// One of each message about the map.
  public static List<Record> calls() {
    return List.of(
        new MapCache.Offer(2, Optional.of(FORMED.since(1)), Optional.of(FORMED.digest())),
        new CatalogClient.Answer(Optional.of(new byte[3]), Optional.of("n0")),
        new CatalogState.Verdict(Optional.of("no"), 1, new byte[2]));
  }
}
