package depot.cluster.membership;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.DiskLevel;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.MapChange.PlaceGroups.Step;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.PartitionWeights;
import depot.cluster.rpc.GroupId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/// On the catalog's leader: asks the nodes that a placement has chosen whether they have room. A
/// large replica goes only where it fits twice, since a purge must rewrite it; and a new group only
/// to nodes that answer, since its first members found it together. For one thread.
final class RoomCheck {
  /// Every node is asked only if a chosen one is unfit, and then not again for this long for each
  /// node in the cluster.
  private static final Duration SURVEY_LIFETIME_PER_NODE = Duration.ofMillis(10);

  private final Function<List<Member>, Map<String, NodeReport>> reports;
  private final LongSupplier nanoClock;
  private Map<String, Long> surveyedRoom = Map.of();
  private long nextSurveyNanos;

  RoomCheck(Function<List<Member>, Map<String, NodeReport>> reports, LongSupplier nanoClock) {
    this.reports = reports;
    this.nanoClock = nanoClock;
    this.nextSurveyNanos = nanoClock.getAsLong();
  }

  /// The steps that fit, and other places for the groups of those that do not, if there are any.
  ///
  /// @param planAvoiding plans again, and gives these nodes nothing
  List<Step> fitting(
      CatalogMap map,
      PartitionWeights weights,
      List<Step> steps,
      Function<Set<String>, List<Step>> planAvoiding) {
    var room = new Room(map, weights);
    List<Step> fit = room.take(steps);
    if (fit.size() == steps.size()) {
      return fit;
    }
    Set<GroupId> left = steps.stream().map(Step::group).collect(Collectors.toSet());
    fit.forEach(step -> left.remove(step.group()));
    long least = left.stream().mapToLong(room::neededBy).min().orElseThrow();
    List<Member> nodes = map.membersWith(NodeRole.DATA);
    if (nanoClock.getAsLong() - nextSurveyNanos >= 0) {
      surveyedRoom = room.ask(nodes);
      nextSurveyNanos = nanoClock.getAsLong() + nodes.size() * SURVEY_LIFETIME_PER_NODE.toNanos();
    }
    Set<String> unfit =
        nodes.stream()
            .map(Member::id)
            .filter(node ->
                room.bytesByNode.getOrDefault(node, surveyedRoom.getOrDefault(node, Room.SILENT))
                    < least)
            .collect(Collectors.toSet());
    fit.addAll(
        room.take(
            planAvoiding.apply(unfit).stream().filter(it -> left.contains(it.group())).toList()));
    return fit;
  }

  /// The bytes that are left on the nodes that have been asked, in one round.
  private final class Room {
    static final long SILENT = -1;

    final CatalogMap map;
    final PartitionWeights weights;
    final Map<String, Long> bytesByNode = new HashMap<>();

    Room(CatalogMap map, PartitionWeights weights) {
      this.map = map;
      this.weights = weights;
    }

    long neededBy(GroupId group) {
      return 2 * weights.bytesOf(group);
    }

    List<Step> take(List<Step> steps) {
      List<String> unasked =
          steps.stream()
              .flatMap(it -> newcomersToAsk(it).stream())
              .distinct()
              .filter(it -> !bytesByNode.containsKey(it))
              .toList();
      if (!unasked.isEmpty()) {
        unasked.forEach(node -> bytesByNode.put(node, SILENT));
        bytesByNode.putAll(ask(map.requireMembers(unasked)));
      }
      var taken = new ArrayList<Step>();
      for (Step step : steps) {
        List<String> newcomers = newcomersToAsk(step);
        if (newcomers.stream()
            .allMatch(node -> bytesByNode.getOrDefault(node, SILENT) >= neededBy(step.group()))) {
          newcomers.forEach(
              node -> bytesByNode.merge(node, -weights.bytesOf(step.group()), Long::sum));
          taken.add(step);
        }
      }
      return taken;
    }

    private List<String> newcomersToAsk(Step step) {
      Optional<GroupAssignment> held = map.assignment(step.group());
      if (held.isEmpty()) {
        return step.target();
      }
      return neededBy(step.group()) == 0
          ? List.of()
          : step.target().stream().filter(node -> !held.get().hosts().contains(node)).toList();
    }

    /// What each that answers has free, less its reserve and all that its replicas have yet to
    /// take.
    Map<String, Long> ask(List<Member> nodes) {
      Map<String, NodeReport> answers = reports.apply(nodes);
      var free = new HashMap<String, Long>();
      answers.forEach((node, it) ->
          free.put(node, it.diskFreeBytes() - DiskLevel.reserveOf(it.diskTotalBytes())));
      for (GroupAssignment group : map.assignments()) {
        for (String node : group.target()) {
          NodeReport report = answers.get(node);
          if (report != null) {
            long held =
                report
                    .replica(group.group())
                    .flatMap(NodeReport.Held::contents)
                    .map(PartitionLifecycle.Contents::bytes)
                    .orElse(0L);
            free.merge(node, Math.min(0, held - weights.bytesOf(group.group())), Long::sum);
          }
        }
      }
      free.replaceAll((_, bytes) -> Math.max(0, bytes));
      return free;
    }
  }
}
