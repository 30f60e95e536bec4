package depot.cluster.membership;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.client.Connection;
import depot.cluster.catalog.Assignment;
import depot.cluster.catalog.Atlas;
import depot.cluster.catalog.Enrolment;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.membership.NodeReport.Held;
import depot.cluster.membership.Tenant.Contents;
import depot.cluster.replication.ReplicaStatus;
import depot.cluster.replication.ReplicaStatus.Phase;
import depot.cluster.wire.Endpoint;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import tools.jackson.databind.json.JsonMapper;

/// The body of `GET /v1/status`: the map, beside what each node says of itself. For people and
/// probes. Nothing in it went through a log, so no promise rests on it.
///
/// @param state `forming`, `healthy`, `degraded` or, if any group has no leader, `unavailable`
/// @param identity drawn at random when the cluster was founded
/// @param formatLevel the one that nodes write
/// @param removed the nodes that were removed or declared lost
public record ClusterStatus(
    String state,
    String identity,
    int formatLevel,
    long epoch,
    String space,
    int partitionCount,
    long drops,
    List<Node> nodes,
    List<String> removed,
    Group catalog,
    List<Group> partitions) {
  private static final String HEALTHY = "healthy";
  private static final String DEGRADED = "degraded";
  private static final String UNAVAILABLE = "unavailable";

  /// @param state `ready`, `unready`, `unreachable` or, once it is being replaced, `away`
  @JsonInclude(JsonInclude.Include.NON_ABSENT)
  public record Node(
      String id,
      String url,
      String machine,
      List<String> roles,
      List<Integer> homes,
      FormatLevels formatLevels,
      String standing,
      String state,
      Optional<String> problem,
      long replicas,
      long leads,
      long storedBytes,
      Optional<Long> diskFreeBytes,
      Optional<Long> diskTotalBytes) {}

  /// @param partition absent for the catalog
  /// @param state `healthy`, `moving`, `degraded` or `unavailable`
  @JsonInclude(JsonInclude.Include.NON_ABSENT)
  public record Group(
      Optional<Integer> partition,
      String state,
      Optional<String> leader,
      Optional<Long> version,
      Optional<Long> drops,
      List<Copy> replicas) {}

  /// @param phase a [Phase], `unreachable` or `absent`
  /// @param caughtUp it has caught up since it started, and takes part in its group
  /// @param lag the entries of the leader's log that it is not known to hold
  /// @param move `joining` or `leaving`
  @JsonInclude(JsonInclude.Include.NON_ABSENT)
  public record Copy(
      String node,
      String phase,
      Optional<String> detail,
      boolean caughtUp,
      Optional<Long> lag,
      Optional<Long> version,
      Optional<String> move) {}

  public static ClusterStatus fetch(Connection cluster) throws IOException {
    return JsonMapper.shared().treeToValue(cluster.getJson("/v1/status"), ClusterStatus.class);
  }

  static ClusterStatus of(
      Atlas map, Map<String, NodeReport> reports, Function<Endpoint, String> urls) {
    List<Group> groups = map.assignments().stream().map(it -> group(it, reports)).toList();
    List<Node> nodes =
        map.enrolments().stream()
            .filter(record -> record.standing().member())
            .map(record ->
                node(record, Optional.ofNullable(reports.get(record.member().id())), urls))
            .toList();
    return new ClusterStatus(
        state(map, nodes, groups),
        map.identity(),
        map.formatLevel(),
        map.epoch(),
        map.space().toString(),
        map.partitions(),
        groups.stream().mapToLong(group -> group.drops().orElse(0L)).sum(),
        nodes,
        map.enrolments().stream()
            .filter(record -> !record.standing().member())
            .map(record -> record.member().id())
            .toList(),
        groups.getFirst(),
        groups.subList(1, groups.size()));
  }

  private static String state(Atlas map, List<Node> nodes, List<Group> groups) {
    if (!map.formed() || !map.assignments().stream().allMatch(Assignment::founded)) {
      return "forming";
    }
    if (groups.stream().anyMatch(group -> group.state().equals(UNAVAILABLE))) {
      return UNAVAILABLE;
    }
    boolean sound =
        groups.stream().noneMatch(group -> group.state().equals(DEGRADED))
            && nodes.stream().allMatch(node -> node.state().equals("ready"));
    return sound ? HEALTHY : DEGRADED;
  }

  private static Node node(
      Enrolment record, Optional<NodeReport> report, Function<Endpoint, String> urls) {
    Member member = record.member();
    List<Held> held =
        report.map(NodeReport::replicas).orElse(List.of()).stream()
            .filter(replica -> replica.group() != Assignment.CATALOG)
            .toList();
    String state =
        report.map(it -> it.problem().isEmpty() ? "ready" : "unready").orElse("unreachable");
    return new Node(
        member.id(),
        urls.apply(member.endpoint()),
        member.machine(),
        member.roles().stream().map(ClusterStatus::word).toList(),
        member.homes(),
        member.formatLevels(),
        record.standing().toString(),
        record.away() ? "away" : state,
        report.flatMap(NodeReport::problem),
        held.size(),
        held.stream().filter(replica -> replica.status().phase() == Phase.LEADING).count(),
        held.stream()
            .flatMap(replica -> replica.contents().stream())
            .mapToLong(Contents::bytes)
            .sum(),
        report.map(NodeReport::diskFreeBytes),
        report.map(NodeReport::diskTotalBytes));
  }

  private static Group group(Assignment assignment, Map<String, NodeReport> reports) {
    // A deposed leader may not know it yet.
    Optional<String> leader =
        assignment.hosts().stream()
            .flatMap(node ->
                held(assignment, node, reports).map(it -> Map.entry(node, it.status())).stream())
            .filter(it -> it.getValue().phase() == Phase.LEADING)
            .max(Comparator.comparingLong(it -> it.getValue().term()))
            .map(Map.Entry::getKey);
    Optional<Held> leaders = leader.flatMap(node -> held(assignment, node, reports));
    List<Copy> copies =
        assignment.hosts().stream().map(node -> copy(assignment, node, reports, leaders)).toList();
    long caughtUp =
        copies.stream().limit(assignment.replicas().size()).filter(Copy::caughtUp).count();
    String state = assignment.moving() ? "moving" : HEALTHY;
    if (caughtUp < assignment.replicas().size()) {
      state = DEGRADED;
    }
    Optional<Contents> contents = leaders.flatMap(Held::contents);
    return new Group(
        Optional.of(assignment.group()).filter(group -> group != Assignment.CATALOG),
        leader.isEmpty() ? UNAVAILABLE : state,
        leader,
        contents.map(Contents::version),
        contents.map(Contents::drops),
        copies);
  }

  private static Copy copy(
      Assignment assignment, String node, Map<String, NodeReport> reports, Optional<Held> leaders) {
    Optional<Held> held = held(assignment, node, reports);
    Optional<ReplicaStatus> status = held.map(Held::status);
    Optional<Long> lag =
        leaders.stream()
            .flatMap(leader -> leader.status().followers().stream())
            .filter(follower -> follower.peer().id().equals(node))
            .map(ReplicaStatus.Follower::lagEntries)
            .findFirst();
    Optional<String> move =
        assignment.joining().contains(node)
            ? Optional.of("joining")
            : Optional.of("leaving").filter(_ -> assignment.leaving().contains(node));
    return new Copy(
        node,
        status
            .map(it -> word(it.phase()))
            .orElse(reports.containsKey(node) ? "absent" : "unreachable"),
        status.map(ReplicaStatus::detail).filter(detail -> !detail.isEmpty()),
        status.filter(it -> it.phase().running()).isPresent(),
        lag,
        held.flatMap(Held::contents).map(Contents::version),
        move);
  }

  private static Optional<Held> held(
      Assignment assignment, String node, Map<String, NodeReport> reports) {
    return Optional.ofNullable(reports.get(node)).flatMap(it -> it.replica(assignment.group()));
  }

  static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
