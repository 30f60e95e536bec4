package depot.cluster.membership;

import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.DiskLevel;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.PlacementPolicy;
import depot.cluster.rpc.GroupId;
import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Phase;
import depot.runtime.Threads;
import depot.runtime.Timing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Reconciles the groups that this node leads with the map: it reports their silent members,
/// changes their membership to match, and transfers leadership to the preferred leaders.
///
/// Each round compares a group with the map again, so a step that a failure interrupted is repeated
/// by whichever node leads then.
///
/// The catalog's leader also drops silent members and adds them again: see [CatalogMembers].
final class LeaderReconciler {
  private static final Logger log = LoggerFactory.getLogger(LeaderReconciler.class);

  private static final long MAX_SUCCESSOR_LAG_ENTRIES = 32;
  private static final int MAX_GROUPS_AT_ONCE = 16;

  private final MapCache cache;
  private final CatalogClient catalog;
  private final LocalReplicas replicas;
  private final NodeReporter reports;
  private final Function<ReplicaStatus, List<String>> betterLeaders;
  private final ReplacementTimer replacementTimer;
  private final LongSupplier nanoClock;
  private final Set<GroupId> busy = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean dropping = new AtomicBoolean();
  private final Map<GroupId, Long> lastTransferNanos = new ConcurrentHashMap<>();

  /// Joining and dropped nodes that do not answer. They are not members, so their groups cannot
  /// report them silent.
  private final Map<String, Long> silentSinceNanos = new ConcurrentHashMap<>();

  /// @param betterLeaders see [ReachabilityCheck#betterLeaders]
  LeaderReconciler(
      MapCache cache,
      CatalogClient catalog,
      LocalReplicas replicas,
      NodeReporter reports,
      Function<ReplicaStatus, List<String>> betterLeaders,
      Duration repairDelay,
      LongSupplier nanoClock) {
    this.cache = cache;
    this.catalog = catalog;
    this.replicas = replicas;
    this.reports = reports;
    this.betterLeaders = betterLeaders;
    this.replacementTimer = new ReplacementTimer(repairDelay, nanoClock);
    this.nanoClock = nanoClock;
  }

  private record LedGroup(GroupAssignment group, Replica replica, ReplicaStatus status) {
    boolean matchesMap() {
      return isSettledAs(group.target());
    }

    boolean isSettledAs(List<String> nodes) {
      return !group.moving() && consistsOf(nodes);
    }

    boolean consistsOf(List<String> nodes) {
      return Set.copyOf(members()).equals(Set.copyOf(nodes));
    }

    List<String> members() {
      return status.members().stream().map(RaftMember::id).toList();
    }

    /// The nodes that should be members, and are not.
    List<String> absent() {
      return group.target().stream().filter(node -> !members().contains(node)).toList();
    }

    /// Two moves were called off after their newcomers had joined. Such a partition can outlive a
    /// majority of its target.
    boolean hasTwoTooMany() {
      return !group.group().isCatalog() && members().size() >= group.target().size() + 2;
    }

    /// A replica that has just started may hold the whole log, and still be replaying it.
    boolean isAppliedBy(ReplicaStatus other) {
      return other.phase().running()
          && status.appliedIndex() - other.appliedIndex() <= MAX_SUCCESSOR_LAG_ENTRIES;
    }

    boolean keepsUp(String node) {
      return status.followers().stream()
          .anyMatch(follower ->
              follower.peer().id().equals(node)
                  && !follower.slow()
                  && follower.lagEntries() <= MAX_SUCCESSOR_LAG_ENTRIES
                  && follower.silence().compareTo(Timing.Membership.HANDOVER_TIMEOUT) < 0);
    }
  }

  void reconcile() {
    CatalogMap map = cache.map();
    var led = new ArrayList<LedGroup>();
    for (var entry : replicas.all().entrySet()) {
      ReplicaStatus status = entry.getValue().status();
      if (status.phase() == Phase.LEADING) {
        map.assignment(entry.getKey())
            .ifPresent(it -> led.add(new LedGroup(it, entry.getValue(), status)));
      }
    }
    for (LedGroup one : led) {
      String preferred = one.group().target().getFirst();
      boolean partition = !one.group().group().isCatalog();
      if (!partition) {
        dropSilentMember(map, one);
      }
      Optional<String> relief = relief(map, one);
      if (relief.isPresent()) {
        inBackground(one, () -> transferLeadership(map, one, relief.get()));
      } else if (awaitsReturnInVain(map, one) || livesOnSurplusMembers(map, one)) {
        inBackground(one, () -> aimAtPresentMembers(map, one));
      } else if (!one.matchesMap()) {
        inBackground(one, () -> move(map, one));
      } else if (partition && !isFull(map, preferred) && mayTransfer(one, preferred)) {
        inBackground(one, () -> transferLeadership(map, one, preferred));
      } else if (!partition && !cache.self().reservedForCatalog()) {
        one.group().replicas().stream()
            .filter(node -> map.requireNode(node).member().reservedForCatalog())
            .filter(node -> map.requireNode(node).usable() && mayTransfer(one, node))
            .findFirst()
            .ifPresent(node -> inBackground(one, () -> transferLeadership(map, one, node)));
      }
    }
    List<GroupId> unfounded =
        led.stream()
            .map(LedGroup::group)
            .filter(it -> !it.founded())
            .map(GroupAssignment::group)
            .toList();
    if (!unfounded.isEmpty()) {
      catalog.change(new MapChange.Founded(unfounded), Timing.Membership.BACKGROUND_COMMIT);
    }
    for (MapChange.MarkAway report : replacementTimer.review(map, silences(led))) {
      log.warn("{} stays silent: asking for its replacement", report.node());
      catalog.change(report, Timing.Membership.BACKGROUND_COMMIT);
    }
  }

  /// Whether every move and transfer that it began has ended.
  boolean isIdle() {
    return busy.isEmpty();
  }

  /// The member to hand over to at once, if this leader takes no commands: few can call it, or its
  /// full disk refuses batches. The choice is random, since the first may turn out unfit.
  private Optional<String> relief(CatalogMap map, LedGroup led) {
    boolean full = !led.group().group().isCatalog() && isFull(map, cache.self().id());
    List<String> better =
        led.group().replicas().stream()
            .filter(node ->
                betterLeaders.apply(led.status()).contains(node) || (full && !isFull(map, node)))
            .filter(node -> mayTransfer(led, node))
            .toList();
    return better.isEmpty()
        ? Optional.empty()
        : Optional.of(better.get(ThreadLocalRandom.current().nextInt(better.size())));
  }

  private static boolean isFull(CatalogMap map, String node) {
    return map.nodeRecord(node).filter(record -> record.disk() == DiskLevel.FULL).isPresent();
  }

  /// A node that answers in any group is alive, however far behind it is in the others.
  private Map<String, Duration> silences(List<LedGroup> led) {
    var silences = new HashMap<String, Duration>();
    BinaryOperator<Duration> shorter = BinaryOperator.minBy(Comparator.naturalOrder());
    silentSinceNanos
        .keySet()
        .retainAll(
            led.stream()
                .flatMap(it -> Stream.concat(it.group().joining().stream(), it.absent().stream()))
                .toList());
    silentSinceNanos.forEach(
        (node, since) -> silences.put(node, Duration.ofNanos(nanoClock.getAsLong() - since)));
    led.stream()
        .flatMap(it -> it.status().followers().stream())
        .forEach(follower -> silences.merge(follower.peer().id(), follower.silence(), shorter));
    return silences;
  }

  private void inBackground(LedGroup led, Runnable step) {
    GroupId group = led.group().group();
    if (busy.size() < MAX_GROUPS_AT_ONCE && busy.add(group)) {
      Threads.virtual("reconcile-" + LocalReplicas.name(group))
          .start(() -> {
            try {
              step.run();
            } finally {
              busy.remove(group);
            }
          });
    }
  }

  /// The record is confirmed through the catalog's log first: a leader with an old map would
  /// otherwise undo a newer move.
  ///
  /// A move that only remains to be recorded does not wait for a silent newcomer. After a rebuild,
  /// the map would otherwise see no majority for good, and replace nobody.
  private void move(CatalogMap map, LedGroup led) {
    GroupAssignment group = led.group();
    List<String> wanted = group.group().isCatalog() ? reachableTarget(map, led) : group.target();
    var confirm = new MapChange.Confirm(group.group(), group.epoch());
    if (led.isSettledAs(wanted)
        || !(catalog.change(confirm, Timing.Membership.BACKGROUND_COMMIT)
            instanceof CatalogClient.Outcome.Accepted)
        || !(led.consistsOf(wanted) || notifyJoiningNodes(map, led))
        || (led.hasTwoTooMany() && !majorityAnswers(map, wanted))) {
      return;
    }
    List<RaftMember> target = LocalReplicas.peers(map, wanted);
    if (led.replica()
            .changeMembers(
                target,
                nodes -> isStillTarget(group) && cache.map().majoritySpansMachines(nodes),
                Timing.Membership.BACKGROUND_COMMIT)
            .join()
        instanceof RaftReply.Done) {
      log.info("{} has moved to {}", LocalReplicas.name(group.group()), wanted);
      // A node that the map no longer lists may be removed, so a working member stays listed.
      if (group.leaving().stream()
          .allMatch(node -> !wanted.contains(node) || map.requireNode(node).away())) {
        catalog.change(
            new MapChange.Moved(group.group(), group.epoch()), Timing.Membership.BACKGROUND_COMMIT);
      }
      BoundedFanOut.map(
          group.hosts(), node -> cache.exchange(map.requireNode(node).member().endpoint()));
    }
  }

  /// A move may be called off after it has ended in Raft, and the node that should return may then
  /// die. The catalog replaces that one only in a group that stands still, and does nothing for one
  /// that has no majority on the map. Such a group must first record the members that it has.
  private static boolean awaitsReturnInVain(CatalogMap map, LedGroup led) {
    GroupAssignment group = led.group();
    List<String> away =
        group.hosts().stream().filter(node -> map.requireNode(node).away()).toList();
    boolean lacksMajority =
        2 * group.replicas().stream().filter(away::contains).count() > group.replicas().size();
    return !group.group().isCatalog()
        && led.absent().stream()
            .filter(away::contains)
            .anyMatch(node -> lacksMajority || (group.moving() && group.replicas().contains(node)))
        && led.members().size() >= group.replicas().size();
  }

  /// It must keep the newcomers of moves that were called off, so the map has to list them again.
  private static boolean livesOnSurplusMembers(CatalogMap map, LedGroup led) {
    List<String> target = led.group().target();
    return led.hasTwoTooMany()
        && 2 * target.stream().filter(node -> map.requireNode(node).away()).count() > target.size();
  }

  private boolean majorityAnswers(CatalogMap map, List<String> nodes) {
    List<Boolean> answered =
        BoundedFanOut.map(
            map.requireMembers(nodes),
            node -> node.id().equals(cache.self().id()) || cache.exchange(node.endpoint()));
    return 2 * answered.stream().filter(it -> it).count() > nodes.size();
  }

  private void aimAtPresentMembers(CatalogMap map, LedGroup led) {
    GroupAssignment group = led.group();
    PlacementPolicy.aroundMembers(map, group, led.members())
        .filter(target -> !target.equals(group.target()))
        .map(target -> new MapChange.PlaceGroups.Step(group.group(), group.epoch(), target))
        .ifPresent(step ->
            catalog.change(
                new MapChange.PlaceGroups(List.of(step)), Timing.Membership.BACKGROUND_COMMIT));
  }

  /// A move that was called off takes no further step. It would otherwise remove a member that
  /// should stay, for a newcomer that is about to delete its replica.
  private boolean isStillTarget(GroupAssignment group) {
    return cache
        .map()
        .assignment(group.group())
        .filter(now -> now.target().containsAll(group.target()))
        .isPresent();
  }

  /// One at a time, so that each step sees who is silent then. It does not wait for a move.
  private void dropSilentMember(CatalogMap map, LedGroup led) {
    var members = new CatalogMembers(map, led.group(), led.members());
    Optional<List<String>> rest =
        members.withoutOneOf(led.status().silentFor(replicas.fenceAfter()));
    if (rest.isEmpty() || !dropping.compareAndSet(false, true)) {
      return;
    }
    var _ =
        led.replica()
            .changeMembers(
                LocalReplicas.peers(map, rest.get()),
                members::mayShrinkTo,
                Timing.Membership.BACKGROUND_COMMIT)
            .handle((reply, _) -> reply instanceof RaftReply.Done)
            .thenAccept(done -> {
              if (done) {
                log.warn("a member of the catalog is silent: it goes on with {}", rest.get());
              }
              dropping.set(false);
            });
  }

  private List<String> reachableTarget(CatalogMap map, LedGroup led) {
    var members = new CatalogMembers(map, led.group(), led.members());
    List<String> dropped = members.dropped();
    List<Boolean> answered =
        BoundedFanOut.map(dropped, node -> canRejoinCatalog(map.requireNode(node).member()));
    return members.wanted(node -> answered.get(dropped.indexOf(node)));
  }

  /// Members are added in turn, so one whose replica has failed would keep the others out.
  private boolean canRejoinCatalog(Member dropped) {
    return notifyJoiningNode(dropped)
        && reports
            .of(dropped, GroupId.CATALOG)
            .filter(status -> status.phase() != Phase.FAILED)
            .isPresent();
  }

  /// After a move was called off, one of a partition's recorded replicas may have to join again.
  private boolean notifyJoiningNodes(CatalogMap map, LedGroup led) {
    GroupAssignment group = led.group();
    List<String> returning = group.group().isCatalog() ? List.of() : led.absent();
    return Stream.concat(group.joining().stream(), returning.stream())
        .distinct()
        .allMatch(node -> notifyJoiningNode(map.requireNode(node).member()));
  }

  /// Sends a joining node the map that tells it to host the group. Returns whether it answered.
  private boolean notifyJoiningNode(Member newcomer) {
    boolean answered = cache.exchange(newcomer.endpoint());
    if (answered) {
      silentSinceNanos.remove(newcomer.id());
    } else {
      silentSinceNanos.putIfAbsent(newcomer.id(), nanoClock.getAsLong());
    }
    return answered;
  }

  private boolean mayTransfer(LedGroup led, String node) {
    Long last = lastTransferNanos.get(led.group().group());
    return led.keepsUp(node)
        && (last == null
            || nanoClock.getAsLong() - last > Timing.Membership.MIN_HANDOVER_INTERVAL.toNanos());
  }

  /// The two nodes exchange maps first, so that they do not transfer leadership back and forth.
  private void transferLeadership(CatalogMap map, LedGroup led, String node) {
    GroupId group = led.group().group();
    Member successor = map.requireNode(node).member();
    boolean fit =
        cache.exchange(successor.endpoint())
            && cache.map().assignment(group).filter(led.group()::equals).isPresent()
            && reports.of(successor, group).filter(led::isAppliedBy).isPresent();
    if (fit) {
      lastTransferNanos.put(group, nanoClock.getAsLong());
      led.replica().transferLeadership(node, Timing.Membership.HANDOVER_TIMEOUT).join();
    }
  }
}
