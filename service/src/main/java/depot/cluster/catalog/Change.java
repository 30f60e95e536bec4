package depot.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/// A command that changes the [Atlas]. Applying one twice is the same as applying it once.
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "change")
public sealed interface Change {
  /// @throws IllegalArgumentException if the change is refused, with the reason
  Atlas applyTo(Atlas map);

  /// The [format level][FormatLevels] that introduced it. It is not appended below that level.
  default int formatLevel() {
    return FormatLevels.FIRST;
  }

  /// The first command of a cluster. Once there is a map, it does nothing.
  @JsonTypeName("found-cluster")
  record Found(String identity, Charter charter, List<Member> founders) implements Change {
    public Atlas firstMap() {
      List<String> ids = founders.stream().map(Member::id).toList();
      List<Enrolment> enrolled =
          founders.stream().map(node -> new Enrolment(node, Standing.ACTIVE, false, 1)).toList();
      var catalog = new Assignment(Assignment.CATALOG, ids, ids, true, 1);
      int level = FormatLevels.newestCommonTo(founders);
      return Atlas.of(new Atlas.Update(identity, charter, level, 0, 1, enrolled, List.of(catalog)));
    }

    @Override
    public Atlas applyTo(Atlas map) {
      return map;
    }
  }

  /// A node says that it is here: new, back, or changed.
  @JsonTypeName("join")
  record Join(Member member) implements Change {
    @Override
    public Atlas applyTo(Atlas map) {
      member.formatLevels().require(map.formatLevel(), member.id());
      Standing standing =
          map.enrolment(member.id()).map(Enrolment::standing).orElse(Standing.ACTIVE);
      return enrol(map, member, standing, false);
    }
  }

  /// A group's leader asks that a silent node be replaced.
  ///
  /// @param seenEpoch of the node's record; a report made before it last joined is void
  @JsonTypeName("mark-away")
  record Away(String node, long seenEpoch) implements Change {
    @Override
    public Atlas applyTo(Atlas map) {
      Enrolment known = known(map, node);
      return known.epoch() == seenEpoch ? enrol(map, known.member(), known.standing(), true) : map;
    }
  }

  /// The operator's word on a node.
  @JsonTypeName("set-node-state")
  record Rule(String node, Standing standing) implements Change {
    @Override
    public Atlas applyTo(Atlas map) {
      Enrolment known = known(map, node);
      List<Assignment> held = map.assignmentsOf(node);
      if (standing == Standing.REMOVED && !held.isEmpty()) {
        throw new IllegalArgumentException(
            "%s still holds %s replicas: drain it first".formatted(node, held.size()));
      }
      if (standing == Standing.DRAINING && !known.standing().member()) {
        throw new IllegalArgumentException("%s is already %s".formatted(node, known.standing()));
      }
      if (standing == Standing.DRAINING) {
        Placement.requireRoomWithout(map, node);
      }
      return enrol(map, known.member(), standing, known.away() || standing == Standing.LOST);
    }
  }

  /// Places groups, starts moves or calls them off. A step made from an outdated record is skipped.
  @JsonTypeName("place-groups")
  record Aim(List<Step> steps) implements Change {
    /// @param seenEpoch of the group's record; 0 if it has none
    public record Step(int group, long seenEpoch, List<String> target) {}

    @Override
    public Atlas applyTo(Atlas map) {
      long now = map.epoch() + 1;
      var aimed = new ArrayList<Assignment>();
      for (Step step : steps) {
        step.target().forEach(node -> known(map, node));
        Optional<Assignment> current = map.assignment(step.group());
        if (current.isEmpty() && step.group() < map.partitions()) {
          aimed.add(new Assignment(step.group(), step.target(), step.target(), false, now));
        } else if (current.isPresent() && current.get().epoch() == step.seenEpoch()) {
          aimed.add(current.get().aimedAt(step.target(), now));
        }
      }
      return map.with(List.of(), aimed);
    }
  }

  /// A leader says that these groups have come to life.
  @JsonTypeName("groups-founded")
  record Founded(List<Integer> groups) implements Change {
    @Override
    public Atlas applyTo(Atlas map) {
      long now = map.epoch() + 1;
      return map.with(
          List.of(),
          groups.stream()
              .flatMap(group -> map.assignment(group).stream())
              .filter(held -> !held.founded())
              .map(held -> new Assignment(held.group(), held.replicas(), held.target(), true, now))
              .toList());
    }
  }

  /// Changes nothing, and is refused unless the group's record is still the one seen.
  @JsonTypeName("confirm-placement")
  record Confirm(int group, long seenEpoch) implements Change {
    @Override
    public Atlas applyTo(Atlas map) {
      if (map.assignment(group).filter(held -> held.epoch() == seenEpoch).isEmpty()) {
        throw new IllegalArgumentException(
            "group %s has changed since epoch %s".formatted(group, seenEpoch));
      }
      return map;
    }
  }

  /// Changes nothing, and is refused unless the node stands declared lost.
  @JsonTypeName("confirm-lost")
  record ConfirmLost(String node) implements Change {
    @Override
    public Atlas applyTo(Atlas map) {
      if (known(map, node).standing() != Standing.LOST) {
        throw new IllegalArgumentException(node + " is not declared lost");
      }
      return map;
    }
  }

  /// A leader says that its group now consists of the target in the record seen.
  @JsonTypeName("group-moved")
  record Moved(int group, long seenEpoch) implements Change {
    @Override
    public Atlas applyTo(Atlas map) {
      return map.with(
          List.of(),
          map.assignment(group).stream()
              .filter(held -> held.epoch() == seenEpoch && held.moving())
              .map(held ->
                  new Assignment(group, held.target(), held.target(), true, map.epoch() + 1))
              .toList());
    }
  }

  /// Lets writers use a higher format level. Members that are away count too: they may come back.
  @JsonTypeName("raise-format-level")
  record RaiseFormatLevel(int level) implements Change {
    @Override
    public Atlas applyTo(Atlas map) {
      if (level <= map.formatLevel()) {
        return map;
      }
      map.members().forEach(node -> node.formatLevels().require(level, node.id()));
      return map.atFormatLevel(level);
    }
  }

  private static Enrolment known(Atlas map, String node) {
    return map.enrolment(node)
        .orElseThrow(() -> new IllegalArgumentException("there is no node '%s'".formatted(node)));
  }

  private static Atlas enrol(Atlas map, Member member, Standing standing, boolean away) {
    boolean same =
        map.enrolment(member.id())
            .filter(known -> known.equals(new Enrolment(member, standing, away, known.epoch())))
            .isPresent();
    var record = new Enrolment(member, standing, away, map.epoch() + 1);
    return same ? map : map.with(List.of(record), List.of());
  }
}
