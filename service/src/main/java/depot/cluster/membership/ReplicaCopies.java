package depot.cluster.membership;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.Member;
import depot.cluster.membership.NodeReport.Held;
import depot.cluster.rpc.Crowd;
import depot.cluster.rpc.GroupId;
import depot.plan.ShardId;
import depot.raft.RaftMember;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Phase;
import depot.runtime.Timing;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Counts each group's real copies, from the nodes' reports.
///
/// A copy is a running replica that the group's leader has as a member, and that has applied all
/// that any replica had when first asked, or that the leader knows to have synced that much, or
/// every committed entry. A replica applies only what it has synced. Copies are counted by the
/// machines on which the nodes say that they run, so an old map can only make the count too low.
final class ReplicaCopies {
  private final CatalogMap map;
  private final Map<String, NodeReport> reports;
  private final Map<GroupId, Long> requiredIndexes = new HashMap<>();
  private final Map<GroupId, String> leaders = new HashMap<>();

  /// The groups whose leader has reported at some moment of this survey.
  private final Set<GroupId> seenLed = new HashSet<>();

  /// Those in which a majority ran at some moment, and a follower named an unseen leader.
  private final Set<GroupId> seenFollowed = new HashSet<>();

  /// The nodes that some replica hears in Raft.
  private final Set<String> heard = new HashSet<>();

  ReplicaCopies(CatalogMap map, Map<String, NodeReport> firstReports) {
    this.map = map;
    this.reports = new HashMap<>();
    add(firstReports);
  }

  /// Takes the first reports of some nodes.
  void add(Map<String, NodeReport> firstReports) {
    update(firstReports);
    for (NodeReport report : firstReports.values()) {
      for (Held held : report.replicas()) {
        requiredIndexes.merge(held.group(), held.status().appliedIndex(), Math::max);
      }
    }
  }

  /// Takes newer reports of some nodes. The index that they must have reached does not change.
  void update(Map<String, NodeReport> newer) {
    reports.putAll(newer);
    leaders.clear();
    for (GroupAssignment group : map.assignments()) {
      // A deposed leader may not know it yet.
      group.hosts().stream()
          .flatMap(node -> status(group.group(), node).map(it -> Map.entry(node, it)).stream())
          .filter(it -> it.getValue().phase() == Phase.LEADING)
          .max(Comparator.comparingLong(it -> it.getValue().term()))
          .ifPresent(leader -> leaders.put(group.group(), leader.getKey()));
    }
    heard.clear();
    for (GroupAssignment group : map.assignments()) {
      GroupId id = group.group();
      Optional<ReplicaStatus> led = leader(id).flatMap(it -> status(id, it));
      if (led.isPresent()) {
        led.get().followers().stream()
            .filter(follower -> !isSilent(follower))
            .forEach(follower -> heard.add(follower.peer().id()));
      } else {
        group.hosts().stream()
            .flatMap(node -> running(id, node).flatMap(ReplicaStatus::leader).stream())
            .forEach(leader -> heard.add(leader.id()));
      }
      if (led.isPresent()) {
        seenLed.add(id);
      } else if (isMajority(group, running(group)) && followsUnseenLeader(group)) {
        seenFollowed.add(id);
      } else if (namedLeaders(group).findAny().isPresent() && !followsUnseenLeader(group)) {
        // It has answered, and does not serve: it is elected, and still applying its log.
        seenFollowed.remove(id);
      }
    }
  }

  Set<String> answering() {
    return reports.keySet();
  }

  GroupId groupOf(ShardId shard) {
    return map.groupOf(shard);
  }

  Optional<NodeReport> report(String node) {
    return Optional.ofNullable(reports.get(node));
  }

  Optional<Held> held(GroupId group, String node) {
    return report(node).flatMap(it -> it.replica(group));
  }

  /// The replica with the newest contents. Opening or closing a load makes no version, so among
  /// those of one version it is the leader, or else the one with the most entries.
  Optional<Held> furthestApplied(GroupId group) {
    return map.assignment(group).stream()
        .flatMap(assignment -> assignment.hosts().stream())
        .flatMap(node -> held(group, node).stream())
        .filter(held -> held.contents().isPresent())
        .max(
            Comparator.comparingLong((Held held) -> held.contents().orElseThrow().version())
                .thenComparing(held -> held.status().phase() == Phase.LEADING)
                .thenComparingLong(held -> held.status().appliedIndex()));
  }

  Optional<String> leader(GroupId group) {
    return Optional.ofNullable(leaders.get(group));
  }

  /// False only if the reports show that the group has no leader. A busy node takes part in Raft
  /// long after it has stopped answering a survey in time, and among thousands of groups some are
  /// always between two leaders. See journal/bugs/busy-is-not-unavailable.md.
  boolean mayBeLed(GroupAssignment group) {
    // A node that has just stopped looks the same, and among a few nodes that is the likelier.
    List<String> onlyBusy =
        group.replicas().stream()
            .filter(node -> !reports.containsKey(node) && heard.contains(node))
            .toList();
    return seenLed.contains(group.group())
        || seenFollowed.contains(group.group())
        || followsUnseenLeader(group)
        || (Crowd.isCrowd(map.nodeRecords().size())
            && running(group).isEmpty()
            && isMajority(group, onlyBusy));
  }

  /// Whether a replica of the latest term hears a leader that has not reported in that term.
  private boolean followsUnseenLeader(GroupAssignment group) {
    GroupId id = group.group();
    long term = latestTerm(id);
    return namedLeaders(group)
        .anyMatch(leader ->
            !reports.containsKey(leader)
                || running(id, leader).filter(it -> it.term() < term).isPresent());
  }

  /// By the replicas of the latest term.
  private Stream<String> namedLeaders(GroupAssignment group) {
    long term = latestTerm(group.group());
    return group.hosts().stream()
        .flatMap(node -> running(group.group(), node).filter(it -> it.term() == term).stream())
        .flatMap(status -> status.leader().stream())
        .map(RaftMember::id);
  }

  private List<String> running(GroupAssignment group) {
    return group.hosts().stream().filter(node -> running(group.group(), node).isPresent()).toList();
  }

  private static boolean isMajority(GroupAssignment group, List<String> nodes) {
    return 2 * nodes.size() > group.replicas().size();
  }

  private long latestTerm(GroupId group) {
    return map.assignment(group).stream()
        .flatMap(it -> it.hosts().stream())
        .flatMap(host -> running(group, host).stream())
        .mapToLong(ReplicaStatus::term)
        .max()
        .orElse(0);
  }

  /// The nodes whose next report may be better, in order of name: those that lag, their leaders,
  /// and those of a group that has a running majority and no leader, as if it was just being handed
  /// over. So are those that name a silent leader, which they forget within an election's timeout
  /// if it has stopped.
  ///
  /// @param orApplying also those that hold every entry, and have yet to apply some
  List<Member> unsettled(boolean orApplying) {
    return map.assignments().stream()
        .flatMap(group -> unsettled(group, orApplying))
        .distinct()
        .sorted()
        .map(node -> map.requireNode(node).member())
        .toList();
  }

  private Stream<String> unsettled(GroupAssignment group, boolean orApplying) {
    GroupId id = group.group();
    if (leader(id).isPresent()) {
      return Stream.concat(
          group.target().stream()
              .filter(node -> orApplying ? hasAppliedLess(id, node) : lags(id, node)),
          leader(id)
              .filter(_ -> group.target().stream().anyMatch(node -> lags(id, node)))
              .stream());
    }
    List<String> running = running(group);
    return isMajority(group, running) || followsUnseenLeader(group)
        ? running.stream()
        : Stream.empty();
  }

  /// The members that have not answered, and may only be slow. That is ruled out if nobody hears
  /// such a node in Raft either, and a leader misses it, it is away, or its whole zone is silent.
  List<Member> silentButNotMissed() {
    Set<String> missed =
        map.assignments().stream()
            .filter(group -> leader(group.group()).isPresent())
            .flatMap(group -> group.replicas().stream())
            .collect(Collectors.toSet());
    Set<String> liveZones =
        map.members().stream()
            .filter(node -> reports.containsKey(node.id()))
            .map(Member::zone)
            .collect(Collectors.toSet());
    return map.members().stream()
        .filter(node -> !reports.containsKey(node.id()))
        .filter(node ->
            heard.contains(node.id())
                || !(missed.contains(node.id())
                    || map.requireNode(node.id()).away()
                    || !liveZones.contains(node.zone())))
        .toList();
  }

  boolean caughtUp(GroupId group, String node) {
    return running(group, node).isPresent() && !lags(group, node);
  }

  long missing(GroupAssignment group) {
    long machines =
        group.hosts().stream()
            .filter(node -> caughtUp(group.group(), node))
            .filter(node -> whyNotCounted(group.group(), node).isEmpty())
            .flatMap(node -> report(node).stream())
            .map(NodeReport::machine)
            .distinct()
            .count();
    return Math.max(0, Math.min(group.replicas().size(), group.target().size()) - machines);
  }

  /// Why a replica does not count as a copy, if its phase does not already explain that.
  Optional<String> whyNotCounted(GroupId group, String node) {
    if (!map.requireNode(node).standing().member()) {
      return Optional.of(
          "declared %s: add a machine, or start and activate it"
              .formatted(map.requireNode(node).standing()));
    }
    if (lags(group, node)) {
      return Optional.of("it lacks entries that its group has committed");
    }
    if (running(group, node).isPresent() && isSilentToLeader(group, node)) {
      return Optional.of("its leader does not hear from it: check the replication ports");
    }
    boolean unlisted = members(group).filter(members -> !members.contains(node)).isPresent();
    if (unlisted && running(group, node).isPresent()) {
      return Optional.of("its leader does not count it as a member");
    }
    return Optional.of("dropped until it answers again")
        .filter(_ -> unlisted && group.isCatalog() && report(node).isEmpty());
  }

  /// Whom a running replica needs for an election, if it has no leader and its members are not the
  /// map's: the catalog may have shrunk, or a move may be half done.
  Optional<String> majorityNeeded(GroupAssignment group, String node) {
    return running(group.group(), node)
        .filter(_ -> leader(group.group()).isEmpty())
        .map(status -> status.members().stream().map(RaftMember::id).sorted().toList())
        .filter(members -> !Set.copyOf(members).equals(Set.copyOf(group.replicas())))
        .map(members -> "an election needs %s of %s".formatted(members.size() / 2 + 1, members));
  }

  /// Whether the leader has a member that the map does not, as after a move that was cancelled.
  boolean strayMember(GroupAssignment group) {
    return members(group.group())
        .filter(members -> !group.hosts().containsAll(members))
        .isPresent();
  }

  private Optional<List<String>> members(GroupId group) {
    return leader(group)
        .flatMap(leader -> status(group, leader))
        .map(status -> status.members().stream().map(RaftMember::id).toList());
  }

  /// At rest it lacks no entry, and yet the group would not outlive the loss of another replica.
  private boolean isSilentToLeader(GroupId group, String node) {
    return asFollower(group, node).anyMatch(ReplicaCopies::isSilent);
  }

  private static boolean isSilent(ReplicaStatus.Follower follower) {
    return follower.silence().compareTo(Timing.Raft.QUORUM_TIMEOUT) > 0;
  }

  private Stream<ReplicaStatus.Follower> asFollower(GroupId group, String node) {
    return leader(group).flatMap(leader -> status(group, leader)).stream()
        .flatMap(status -> status.followers().stream())
        .filter(follower -> follower.peer().id().equals(node));
  }

  private boolean lags(GroupId group, String node) {
    return hasAppliedLess(group, node) && !isVouchedFor(group, node);
  }

  private boolean hasAppliedLess(GroupId group, String node) {
    return running(group, node)
        .filter(it -> it.appliedIndex() < requiredIndexes.getOrDefault(group, 0L))
        .isPresent();
  }

  /// A leader has every committed entry, and knows who else has, unless there is a later term.
  private boolean isVouchedFor(GroupId group, String node) {
    return leader(group)
        .filter(leader -> status(group, leader).orElseThrow().term() == latestTerm(group))
        .filter(leader ->
            leader.equals(node) || asFollower(group, node).anyMatch(it -> holdsEnough(group, it)))
        .isPresent();
  }

  /// Under traffic the slower follower seldom has the newest committed entry, however well it keeps
  /// up. So what was committed when the survey began is enough.
  private boolean holdsEnough(GroupId group, ReplicaStatus.Follower follower) {
    return follower.holdsCommitted().orElse(false)
        || follower.syncedIndex().orElse(-1L) >= requiredIndexes.getOrDefault(group, 0L);
  }

  private Optional<ReplicaStatus> running(GroupId group, String node) {
    return status(group, node).filter(it -> it.phase().running());
  }

  private Optional<ReplicaStatus> status(GroupId group, String node) {
    return held(group, node).map(Held::status);
  }
}
