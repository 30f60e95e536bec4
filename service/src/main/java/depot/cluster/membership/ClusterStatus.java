package depot.cluster.membership;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.DiskLevel;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRecord;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.ZoneSpread;
import depot.cluster.membership.NodeReport.Held;
import depot.cluster.membership.PartitionLifecycle.Contents;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.RpcEndpoint;
import depot.plan.OpenLoad;
import depot.plan.ShardId;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Phase;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// The body of `GET /v1/status`: the map, combined with each node's own report. It is `healthy`
/// only if it lists no problem, and so only if every promised copy was found on a disk while it was
/// made.
///
/// @param state `forming`, `healthy`, `degraded` or, if any group has no leader, `unavailable`
/// @param problems the first few reasons why it is not `healthy`
/// @param safeToRestart whether every copy is in place, so that any one node may be restarted. A
///   node that is away and has been replaced does not count against that. Release 0.1.0 omits it
/// @param missing the partitions that plans leave out although they answer; absent if there are
///   none
/// @param identity drawn at random when the cluster was founded
/// @param formatLevel the one that nodes write
/// @param removed the nodes that were removed or declared lost
/// @param plans absent while the catalog does not answer
@JsonInclude(JsonInclude.Include.NON_ABSENT)
public record ClusterStatus(
    String state,
    List<String> problems,
    Optional<Boolean> safeToRestart,
    Optional<List<MissingPartitions>> missing,
    String identity,
    int formatLevel,
    long epoch,
    String space,
    int partitionCount,
    long drops,
    List<OpenLoad> openLoads,
    List<Node> nodes,
    List<String> removed,
    Group catalog,
    List<Group> partitions,
    Optional<PlanCopies> plans) {
  private static final int MAX_PROBLEMS = 20;
  private static final String HEALTHY = "healthy";
  private static final String DEGRADED = "degraded";
  private static final String UNAVAILABLE = "unavailable";

  /// @param state `ready`, `unready`, `unreachable` or, once it is being replaced, `away`
  @JsonInclude(JsonInclude.Include.NON_ABSENT)
  public record Node(
      String id,
      String url,
      String machine,
      String zone,
      List<String> roles,
      List<Integer> homes,
      FormatLevels formatLevels,
      String standing,
      String state,
      Optional<String> problem,
      long replicas,
      long leads,
      long storedBytes,
      DiskLevel disk,
      Optional<Long> diskFreeBytes,
      Optional<Long> diskTotalBytes,
      Optional<String> version) {}

  /// @param partition absent for the catalog
  /// @param state `healthy`, `moving`, `degraded` or `unavailable`; or for a shard that a split is
  ///   adding, `opening`
  /// @param leader absent unless it has answered. The state is then `unavailable`, or `degraded` if
  ///   there may be one
  /// @param missingCopies absent if none is
  /// @param shard present in the entries of `shards`
  /// @param shards present once a partition splits. Its own entry then has their worst state and
  ///   their sums, and the leader and replicas of shard 0
  @JsonInclude(JsonInclude.Include.NON_ABSENT)
  public record Group(
      Optional<Integer> partition,
      String state,
      Optional<String> leader,
      Optional<Long> version,
      Optional<Long> drops,
      Optional<Long> missingCopies,
      List<Copy> replicas,
      Optional<Integer> shard,
      Optional<List<Group>> shards) {
    public Group(
        Optional<Integer> partition,
        String state,
        Optional<String> leader,
        Optional<Long> version,
        Optional<Long> drops,
        Optional<Long> missingCopies,
        List<Copy> replicas) {
      this(
          partition,
          state,
          leader,
          version,
          drops,
          missingCopies,
          replicas,
          Optional.empty(),
          Optional.empty());
    }

    public String name() {
      return partition
          .map(number -> "partition " + new ShardId(number, shard.orElse(0)))
          .orElse("the catalog");
    }

    /// Its shards, or else itself.
    public List<Group> raftGroups() {
      return shards.orElse(List.of(this));
    }

    private Optional<String> problem() {
      if (!state.equals(DEGRADED) && !state.equals(UNAVAILABLE)) {
        return Optional.empty();
      }
      return Optional.of(
          "%s %s: %s"
              .formatted(
                  name(),
                  state.equals(UNAVAILABLE)
                      ? "has no leader"
                      : leader.isEmpty()
                          ? "may have a leader, but none answered in time"
                          : "lacks " + missingCopies.orElse(0L) + " of its copies",
                  replicas.stream()
                      .map(copy ->
                          copy.node()
                              + " is "
                              + copy.phase()
                              + copy.detail().map(it -> " (" + it + ")").orElse(""))
                      .collect(Collectors.joining(", "))));
    }
  }

  /// @param phase a [Phase], `unreachable` or `absent`
  /// @param caughtUp it takes part in its group, and holds all that its leader had committed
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

  /// What the comparison of the partitions with the catalog's records found.
  ///
  /// @param failure why it could not be made
  record Records(List<MissingPartitions> missing, Optional<String> failure) {
    static final Records NOTHING_FOUND = new Records(List.of(), Optional.empty());
  }

  public static ClusterStatus fetch(ClusterConnection cluster) throws IOException {
    return JsonMapper.shared().treeToValue(fetchJson(cluster), ClusterStatus.class);
  }

  public static JsonNode fetchJson(ClusterConnection cluster) throws IOException {
    return ClusterConnection.json(cluster.send(ApiRequest.get("/v1/status")), "partitions");
  }

  public List<Integer> missingFor(MissingPartitions.Cause cause) {
    return missing.orElse(List.of()).stream()
        .filter(it -> it.cause() == cause)
        .flatMap(it -> it.partitions().stream())
        .toList();
  }

  /// All Raft groups, starting with the catalog.
  public Stream<Group> groups() {
    return Stream.concat(
        Stream.of(catalog), partitions.stream().flatMap(it -> it.raftGroups().stream()));
  }

  public List<Group> groupsOf(String node) {
    return groups()
        .filter(group -> group.replicas().stream().anyMatch(copy -> copy.node().equals(node)))
        .toList();
  }

  public long plansListedOn(String node) {
    return plans.map(it -> it.listedByNode().getOrDefault(node, 0L)).orElse(0L);
  }

  /// A sentence for each group that lacks a copy, and one for the plans if any does.
  Stream<String> missingCopies() {
    return missingCopies(groups().toList(), plans);
  }

  private static Stream<String> missingCopies(List<Group> groups, Optional<PlanCopies> plans) {
    Optional<String> ofPlans =
        plans.isEmpty()
            ? Optional.of(
                "the plans' copies cannot be counted, because the catalog does not answer")
            : plans
                .filter(it -> it.missingCopies() > 0)
                .map(it ->
                    "%s copies of plans are missing, such as one of plan %s"
                        .formatted(it.missingCopies(), it.lacking().getFirst()));
    Stream<String> ofRoadMaps =
        plans.flatMap(PlanCopies::roadMapsLacking).orElse(List.of()).stream()
            .map(
                "the road map %s lacks a copy. If that lasts while all nodes are up, add it again or remove it"
                    ::formatted);
    return Stream.of(
            ofPlans.stream(), ofRoadMaps, groups.stream().flatMap(it -> it.problem().stream()))
        .flatMap(Function.identity());
  }

  static ClusterStatus of(
      CatalogMap map,
      ReplicaCopies copies,
      Optional<PlanCopies> plans,
      Records records,
      Optional<String> clockProblem,
      Function<RpcEndpoint, String> urls) {
    List<Group> groups = map.assignments().stream().map(it -> group(map, it, copies)).toList();
    List<Node> nodes =
        map.nodeRecords().stream()
            .filter(record -> record.standing().member())
            .map(record -> node(record, copies.report(record.member().id()), urls))
            .toList();
    List<String> problems =
        Stream.of(
                records.missing().stream().map(MissingPartitions::detail),
                records.failure().stream(),
                clockProblem.stream(),
                differingAreas(nodes, copies),
                problems(map, copies, nodes, groups, plans).stream())
            .flatMap(Function.identity())
            .toList();
    return new ClusterStatus(
        state(map, groups, problems),
        problems,
        Optional.of(map.formed() && isSafeToRestart(nodes, groups, plans)),
        Optional.of(records.missing()).filter(causes -> !causes.isEmpty()),
        map.identity(),
        map.formatLevel(),
        map.epoch(),
        map.space().toString(),
        map.partitions(),
        groups.stream().mapToLong(group -> group.drops().orElse(0L)).sum(),
        map.assignments().stream()
            .filter(it -> ShardId.ofCode(it.group().number()).isRoot())
            .flatMap(it -> openLoads(it, copies).stream())
            .toList(),
        nodes,
        map.nodeRecords().stream()
            .filter(record -> !record.standing().member())
            .map(record -> record.member().id())
            .toList(),
        groups.getFirst(),
        ShardStatus.byPartition(groups.subList(1, groups.size())),
        plans);
  }

  /// With these loads in place of the others of their partitions.
  ClusterStatus withStoredLoads(Map<Integer, List<OpenLoad>> stored) {
    List<OpenLoad> all =
        Stream.concat(
                openLoads.stream().filter(load -> !stored.containsKey(load.partition())),
                stored.values().stream().flatMap(List::stream))
            .sorted(Comparator.comparingInt(OpenLoad::partition))
            .toList();
    return new ClusterStatus(
        state,
        problems,
        safeToRestart,
        missing,
        identity,
        formatLevel,
        epoch,
        space,
        partitionCount,
        drops,
        all,
        nodes,
        removed,
        catalog,
        partitions,
        plans);
  }

  /// The partitions that may have other open loads: without a leader, no log is applied to its end.
  public List<Integer> openLoadsUnknown() {
    var unknown = new TreeSet<>(IntStream.range(0, partitionCount).boxed().toList());
    partitions.stream()
        .filter(it -> it.leader().isPresent())
        .forEach(it -> it.partition().ifPresent(unknown::remove));
    return List.copyOf(unknown);
  }

  private static boolean isSafeToRestart(
      List<Node> nodes, List<Group> groups, Optional<PlanCopies> plans) {
    return nodes.stream().allMatch(it -> it.state().equals("ready") || it.state().equals("away"))
        && groups.stream().allMatch(it -> it.state().equals(HEALTHY))
        && missingCopies(groups, plans).findAny().isEmpty();
  }

  /// Whether a batch is refused would then depend on the node that it is sent to.
  private static Stream<String> differingAreas(List<Node> nodes, ReplicaCopies copies) {
    var firstWithArea = new LinkedHashMap<String, String>();
    for (Node node : nodes) {
      copies
          .report(node.id())
          .flatMap(NodeReport::allowedArea)
          .ifPresent(area -> firstWithArea.putIfAbsent(area, node.id()));
    }
    return firstWithArea.size() < 2
        ? Stream.empty()
        : Stream.of(
            "the nodes differ in --allowed-area, such as %s: restart them with the same one"
                .formatted(
                    String.join(" and ", firstWithArea.values().stream().limit(2).toList())));
  }

  private static List<String> problems(
      CatalogMap map,
      ReplicaCopies copies,
      List<Node> nodes,
      List<Group> groups,
      Optional<PlanCopies> plans) {
    Stream<String> ofNodes =
        nodes.stream()
            .filter(node -> !node.state().equals("ready"))
            .map(node ->
                node.id() + " is " + node.state() + node.problem().map(it -> ": " + it).orElse(""));
    Stream<String> lostPlans =
        plans.stream()
            .map(PlanCopies::lost)
            .filter(lost -> !lost.isEmpty())
            .map(lost ->
                "%s plans, such as plan %s, have no sound copy left"
                    .formatted(lost.size(), lost.getFirst()));
    return Stream.of(
            lostPlans,
            growth(map),
            ShardStatus.problems(map, nodes, groups),
            ofNodes.limit(MAX_PROBLEMS / 2),
            remedy(groups),
            noPlanner(map),
            stuckNewcomers(copies),
            notSpread(map, plans),
            fullDisks(map),
            missingCopies(groups, plans))
        .flatMap(Function.identity())
        .limit(MAX_PROBLEMS)
        .toList();
  }

  /// The one command for the partitions that have lost two replicas, and that may wait for them.
  private static Stream<String> remedy(List<Group> groups) {
    var partitions = new TreeSet<Integer>();
    var absent = new TreeSet<String>();
    for (Group group : groups) {
      List<String> silent =
          group.replicas().stream()
              .filter(it -> it.phase().equals("unreachable"))
              .map(Copy::node)
              .toList();
      if (group.partition().isPresent()
          && group.state().equals(UNAVAILABLE)
          && silent.size() > 1
          && silent.size() == group.replicas().size() - 1) {
        partitions.add(group.partition().get());
        absent.addAll(silent);
      }
    }
    return partitions.stream()
        .limit(1)
        .map(first ->
            "%s partitions, such as partition %s, have one replica left. If they stay so and the other nodes cannot be started, see 'depot admin lost %s'"
                .formatted(partitions.size(), first, String.join(",", absent)));
  }

  private static Stream<String> growth(CatalogMap map) {
    if (map.plannedPartitions() == map.partitions()) {
      return Stream.empty();
    }
    String awaited =
        map.unfoundedAdditions().stream()
            .findFirst()
            .map(id ->
                map.assignment(id)
                    .map(group ->
                        "partition %s needs all of %s to start".formatted(id, group.replicas()))
                    .orElse(
                        "they need %s running machines with free disk space"
                            .formatted(map.config().replicas())))
            .orElse("they open once the others have told their latest expiry");
    return Stream.of(
        "partitions %s to %s are being added: %s"
            .formatted(map.partitions(), map.plannedPartitions() - 1, awaited));
  }

  private static Stream<String> noPlanner(CatalogMap map) {
    return map.members().stream().anyMatch(member -> member.has(NodeRole.PLANNER))
        ? Stream.empty()
        : Stream.of("no member has the role planner, so no plan can be made: start a node with it");
  }

  private static Stream<String> stuckNewcomers(ReplicaCopies copies) {
    return copies
        .leader(GroupId.CATALOG)
        .flatMap(copies::report)
        .flatMap(NodeReport::stuckNewcomers)
        .map(nodes ->
            "moves to %s were stuck, and are called off: check the replication port and the disk there"
                .formatted(nodes))
        .stream();
  }

  /// What is not spread as evenly as the zones of the active nodes allow, whether or not those
  /// nodes are up.
  private static Stream<String> notSpread(CatalogMap map, Optional<PlanCopies> plans) {
    ZoneSpread anyNodes = ZoneSpread.ofActive(map, _ -> true);
    ZoneSpread dataNodes = ZoneSpread.ofActive(map, node -> node.has(NodeRole.DATA));
    var problems = new ArrayList<String>();
    var partitions = new ArrayList<String>();
    for (GroupAssignment group : map.assignments()) {
      List<Member> holders = map.requireMembers(group.replicas());
      List<String> zones = holders.stream().map(Member::zone).sorted().toList();
      if (!group.group().isCatalog()) {
        if (dataNodes.canImprove(holders)) {
          partitions.add(
              "partition %s, in %s".formatted(map.shardOf(group.group()).orElseThrow(), zones));
        }
      } else if (anyNodes.canImprove(holders)) {
        problems.add("the catalog is not spread over the zones: its members are in " + zones);
      }
    }
    if (!partitions.isEmpty()) {
      problems.add(
          ("%s partitions are not spread over the zones, such as %s. They move once the other zones"
                  + " have enough running nodes with free disk space")
              .formatted(partitions.size(), partitions.getFirst()));
    }
    List<Long> inOneZone = plans.map(PlanCopies::inOneZone).orElse(List.of());
    if (!inOneZone.isEmpty()) {
      problems.add(
          "%s plans are not spread over the zones, such as plan %s, whose copies are all in one"
              .formatted(inOneZone.size(), inOneZone.getFirst()));
    }
    return problems.stream();
  }

  private static Stream<String> fullDisks(CatalogMap map) {
    List<String> full =
        map.nodeRecords().stream()
            .filter(record -> record.usable() && record.disk() == DiskLevel.FULL)
            .map(record -> record.member().id())
            .toList();
    return full.stream()
        .limit(1)
        .map(first ->
            "the disks of %s nodes are nearly full, such as that of %s: free some space or add nodes"
                .formatted(full.size(), first));
  }

  private static String state(CatalogMap map, List<Group> groups, List<String> problems) {
    if (!map.formed()
        || map.assignments().stream().anyMatch(it -> map.isOpen(it.group()) && !it.founded())) {
      return "forming";
    }
    if (groups.stream()
        .filter(group -> group.partition().orElse(0) < map.partitions())
        .anyMatch(group -> group.state().equals(UNAVAILABLE))) {
      return UNAVAILABLE;
    }
    return problems.isEmpty() ? HEALTHY : DEGRADED;
  }

  /// As reported by the replica that has applied the most, so that a partition with no leader is
  /// listed too.
  private static List<OpenLoad> openLoads(GroupAssignment assignment, ReplicaCopies copies) {
    return copies
        .furthestApplied(assignment.group())
        .flatMap(Held::contents)
        .map(Contents::openLoads)
        .orElse(List.of());
  }

  private static Node node(
      NodeRecord record, Optional<NodeReport> report, Function<RpcEndpoint, String> urls) {
    Member member = record.member();
    List<Held> held =
        report.map(NodeReport::replicas).orElse(List.of()).stream()
            .filter(replica -> !replica.group().isCatalog())
            .toList();
    String state =
        report.map(it -> it.problem().isEmpty() ? "ready" : "unready").orElse("unreachable");
    return new Node(
        member.id(),
        urls.apply(member.endpoint()),
        member.machine(),
        member.zone(),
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
        record.disk(),
        report.map(NodeReport::diskFreeBytes),
        report.map(NodeReport::diskTotalBytes),
        report.flatMap(NodeReport::version));
  }

  private static Group group(CatalogMap map, GroupAssignment assignment, ReplicaCopies copies) {
    Optional<String> leader = copies.leader(assignment.group());
    Optional<Held> leaders = leader.flatMap(node -> copies.held(assignment.group(), node));
    long missing = copies.missing(assignment);
    String state = assignment.moving() || copies.strayMember(assignment) ? "moving" : HEALTHY;
    boolean unconfirmed = leader.isEmpty() && copies.mayBeLed(assignment);
    Optional<Contents> contents =
        (unconfirmed ? copies.furthestApplied(assignment.group()) : leaders)
            .flatMap(Held::contents);
    Optional<ShardId> shard = map.shardOf(assignment.group());
    boolean opening = map.isUnopenedChild(assignment.group());
    String served =
        unconfirmed ? DEGRADED : leader.isEmpty() ? UNAVAILABLE : missing > 0 ? DEGRADED : state;
    return new Group(
        shard.map(ShardId::partition),
        opening ? ShardStatus.OPENING : served,
        leader,
        contents.map(Contents::version),
        contents.map(Contents::drops),
        Optional.of(missing).filter(count -> count > 0 && !opening),
        assignment.hosts().stream().map(node -> copy(assignment, node, copies, leaders)).toList(),
        shard.filter(it -> !it.isRoot() || map.splitOf(it).isPresent()).map(ShardId::number),
        Optional.empty());
  }

  private static Copy copy(
      GroupAssignment assignment, String node, ReplicaCopies copies, Optional<Held> leaders) {
    Optional<Held> held = copies.held(assignment.group(), node);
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
            .orElse(copies.report(node).isPresent() ? "absent" : "unreachable"),
        status
            .map(ReplicaStatus::detail)
            .filter(detail -> !detail.isEmpty())
            .or(() -> copies.whyNotCounted(assignment.group(), node))
            .or(() -> copies.majorityNeeded(assignment, node)),
        copies.caughtUp(assignment.group(), node),
        lag,
        held.flatMap(Held::contents).map(Contents::version),
        move);
  }

  static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
