package depot.cluster.catalog;

import depot.geometry.Space;
import depot.lab.fuzz.Samples;
import depot.lab.fuzz.Target;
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
          .mapToObj(i -> new Member("n" + i, "h", 1 + i, 9, "m" + i, List.of(Role.DATA), List.of()))
          .toList();
  private static final Change.Found FOUNDING =
      new Change.Found("id", new Charter(Space.GEO, 2, 3, 3), NODES.subList(0, 3));
  private static final Atlas FORMED =
      new Change.Aim(Placement.next(FOUNDING.firstMap())).applyTo(FOUNDING.firstMap());

  private CatalogTargets() {}

  public static List<Target> all() {
    return List.of(
        new Target(
            "catalog-commands",
            IllegalArgumentException.class,
            CatalogTargets::apply,
            CatalogTargets::logs),
        new Target(
            "catalog-map",
            IllegalArgumentException.class,
            input -> use(Atlas.of(Codec.decode(input, Atlas.Update.class))),
            () -> List.of(Codec.encode(FORMED.since(0)), Codec.encodeChecked(FORMED.since(0)))));
  }

  /// A log of changes, each tried both as a whole entry and inside a sound one. An entry that threw
  /// would stop every replica, so whatever passes validation must be answered.
  private static void apply(byte[] input) throws IOException {
    var state = new CatalogState(Map.of(), CatalogTargets::useAdopted);
    for (byte[] part : Samples.parts(input)) {
      byte[] change = Samples.choosing(PLAIN, part);
      var wrapped = new CatalogState.Command(FOUNDING.identity(), CatalogState.MAP, change);
      for (byte[] entry : List.of(change, Codec.encode(wrapped))) {
        Target.applyIfValid(
            entry, bytes -> state.validate(bytes, FormatLevels.supported().newest()), state::apply);
      }
    }
  }

  private static void useAdopted(Atlas map) {
    try {
      use(Atlas.of(Codec.decode(Codec.encode(map.since(0)), Atlas.Update.class)));
    } catch (IllegalArgumentException e) {
      throw new AssertionError("the catalog adopted a map that it cannot restore", e);
    }
  }

  private static void use(Atlas map) {
    map.members().forEach(Member::endpoint);
    map.membersWith(Role.PLANNER);
    map.assignments().forEach(group -> map.replicas(group.group()));
    map.assignments().stream().findFirst().ifPresent(Assignment::joining);
  }

  private static List<byte[]> logs() {
    var move = new Change.Aim.Step(0, 2, List.of("n3", "n1", "n2"));
    var first = new Change.Aim(Placement.next(FOUNDING.firstMap()));
    return List.of(
        log(
            FOUNDING,
            first,
            new Change.Founded(List.of(0, 1)),
            new Change.Away("n1", 1),
            new Change.Confirm(0, 3)),
        log(
            FOUNDING,
            first,
            new Change.Join(NODES.getLast()),
            new Change.Aim(List.of(move)),
            new Change.Moved(0, 4),
            new Change.Rule("n0", Standing.DRAINING),
            new Change.Rule("n2", Standing.LOST)),
        Samples.rest(CatalogState.founding(FOUNDING)));
  }

  private static byte[] log(Change... changes) {
    return Samples.parted(Arrays.stream(changes).map(Codec::encode).map(Samples::rest).toList());
  }

  /// One of each message about the map.
  public static List<Record> calls() {
    return List.of(
        new MapCache.Offer(2, Optional.of(FORMED.since(1))),
        new CatalogClient.Answer(Optional.of(new byte[3]), Optional.of("n0")),
        new CatalogState.Verdict(Optional.of("no"), 1, new byte[2]));
  }
}
