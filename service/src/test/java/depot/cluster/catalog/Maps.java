package depot.cluster.catalog;

import static org.assertj.core.api.Assertions.fail;

import depot.cluster.catalog.Change.Aim.Step;
import depot.geometry.Space;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/// Maps for tests, made by the same changes as real ones.
public final class Maps {
  private Maps() {}

  public static Member node(int number, int machine, Integer... homes) {
    return new Member(
        "n" + number, "host", 1 + number, 2, "m" + machine, List.of(Role.DATA), List.of(homes));
  }

  /// Each on a machine of its own.
  public static List<Member> nodes(int count) {
    return IntStream.range(0, count).mapToObj(i -> node(i, i)).toList();
  }

  static Change.Found founding(List<Member> nodes, int partitions) {
    return new Change.Found(
        "identity", new Charter(Space.GEO, partitions, 3, nodes.size()), nodes.subList(0, 3));
  }

  /// Just after the first placement, with every group founded.
  public static Atlas formed(List<Member> nodes, int partitions) {
    Atlas map = founding(nodes, partitions).firstMap();
    for (Member node : nodes) {
      map = new Change.Join(node).applyTo(map);
    }
    map = new Change.Aim(Placement.next(map)).applyTo(map);
    return new Change.Founded(IntStream.range(0, partitions).boxed().toList()).applyTo(map);
  }

  static Atlas away(Atlas map, String node) {
    return new Change.Away(node, map.enrolled(node).epoch()).applyTo(map);
  }

  /// Plays the catalog's leader and every group's until nothing is left to do.
  ///
  /// @param observer sees each round's map while its moves are under way
  static Atlas settled(Atlas start, Consumer<Atlas> observer) {
    Atlas map = start;
    for (int round = 0; round < 1000; round++) {
      List<Step> steps = Placement.next(map);
      if (steps.isEmpty() && map.assignments().stream().noneMatch(Assignment::moving)) {
        return map;
      }
      map = new Change.Aim(steps).applyTo(map);
      observer.accept(map);
      for (Assignment group : map.assignments()) {
        map = new Change.Moved(group.group(), group.epoch()).applyTo(map);
      }
    }
    return fail("the placement never settles");
  }

  static Atlas settled(Atlas start) {
    return settled(start, _ -> {});
  }
}
