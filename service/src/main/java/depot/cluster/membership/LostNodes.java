package depot.cluster.membership;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRecord;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.NodeState;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import depot.raft.RaftMember;
import depot.raft.ReplicaStatus;
import depot.runtime.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Lets this node's waiting replicas start without a peer that an operator has declared lost, and
/// keeps that peer out of its groups until it is activated.
///
/// The declaration must be newer than the replica's last run, so only two sources count: the
/// operator's command while it is in progress, and a read through the catalog's log. The cached map
/// only selects the nodes to ask about.
final class LostNodes {
  private static final Logger log = LoggerFactory.getLogger(LostNodes.class);
  private static final RpcMethod<RpcMethod.Empty, ClockReading> READ_CLOCK =
      RpcMethod.of("node.clock", ClockReading.class);
  private static final RpcMethod<Declaration, Boolean> DECLARE =
      RpcMethod.of("node.lost", Declaration.class, Boolean.class);

  private static final RpcMethod<Activation, Boolean> ACTIVATE =
      RpcMethod.of("node.activated", Activation.class, Boolean.class);

  /// A reading of one process's monotonic clock.
  record ClockReading(String process, long nanos) {}

  /// @param asOf read from the receiver during the command, so that a delayed message does no harm
  /// @param unlisted those that were [found][#findUnlisted], if any. Earlier versions send none
  record Declaration(
      String node,
      ClockReading asOf,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<List<UnlistedMember>> unlisted) {}

  /// A node that may be a member of a group, though not on the map.
  record UnlistedMember(GroupId group, String node) {}

  /// @param recordEpoch of the record that has the node as lost, so that a delayed message cannot
  ///   undo a later declaration
  record Activation(String node, long recordEpoch) {}

  private final Map<String, Long> activatedRecordEpochs = new ConcurrentHashMap<>();
  private final RpcTransport transport;
  private final MapCache cache;
  private final CatalogClient catalog;
  private final LocalReplicas replicas;
  private final NodeReporter reports;
  private final String process = UUID.randomUUID().toString();

  LostNodes(
      RpcTransport transport,
      MapCache cache,
      CatalogClient catalog,
      LocalReplicas replicas,
      NodeReporter reports) {
    this.transport = transport;
    this.cache = cache;
    this.catalog = catalog;
    this.replicas = replicas;
    this.reports = reports;
    transport.serve(READ_CLOCK, (_, _) -> new ClockReading(process, System.nanoTime()));
    transport.serve(DECLARE, (declaration, _) -> accept(declaration));
    transport.serve(
        ACTIVATE,
        (activation, _) -> {
          activatedRecordEpochs.merge(activation.node(), activation.recordEpoch(), Math::max);
          return true;
        });
    replicas.ignorePeers((group, peer) -> isOut(group, peer) || isOut(group, cache.self().id()));
  }

  /// A start may skip a lost node, so nothing may be committed with its help. To ignore a peer is
  /// always safe, so here the cached map will do.
  private boolean isOut(GroupId group, String node) {
    return lostRecord(node)
        .filter(record -> !group.isCatalog() || !isBeingActivated(record))
        .isPresent();
  }

  private Optional<NodeRecord> lostRecord(String node) {
    return cache.map().nodeRecord(node).filter(record -> record.standing() == NodeState.LOST);
  }

  private boolean isBeingActivated(NodeRecord lost) {
    return activatedRecordEpochs.getOrDefault(lost.member().id(), 0L) >= lost.epoch();
  }

  /// Lets a lost node into the catalog at once, since the catalog may need its vote to record the
  /// activation. Its partitions wait for that record.
  void announceActivation(String node) {
    lostRecord(node)
        .ifPresent(record -> {
          var activation = new Activation(node, record.epoch());
          List<Member> told =
              Stream.concat(
                      cache.map().replicas(GroupId.CATALOG).stream(), Stream.of(record.member()))
                  .distinct()
                  .toList();
          BoundedFanOut.map(
              told,
              peer ->
                  transport.tryCall(reports.endpointOf(peer), ACTIVATE, activation, Timeouts.CALL));
        });
  }

  /// The operator's command may have timed out after it let this node into the catalog.
  void finishOwnActivation() {
    String self = cache.self().id();
    lostRecord(self)
        .filter(this::isBeingActivated)
        .ifPresent(record ->
            catalog.change(
                new MapChange.SetNodeState(self, NodeState.ACTIVE, record.epoch()),
                Timing.Membership.NODE_STATE_COMMIT));
  }

  private boolean accept(Declaration declaration) {
    boolean current = declaration.asOf().process().equals(process);
    if (current) {
      log.warn(
          "an operator has declared {} lost: replicas stop waiting for it", declaration.node());
      stopWaitingFor(
          cache.map(),
          declaration.node(),
          declaration.asOf().nanos(),
          declaration.unlisted().orElse(List.of()));
    }
    return current;
  }

  private void stopWaitingFor(
      CatalogMap seen, String lost, long asOfNanos, List<UnlistedMember> unlisted) {
    long epoch = seen.nodeRecord(lost).map(NodeRecord::epoch).orElse(0L);
    replicas.stopWaitingFor(
        lost,
        epoch,
        asOfNanos,
        group -> witnesses(cache.map(), group, lost),
        group -> stillUnlisted(cache.map(), group, lost, unlisted));
  }

  /// Once the lost node has been replaced, the map has the group's members again.
  private static List<RaftMember> stillUnlisted(
      CatalogMap map, GroupId group, String lost, List<UnlistedMember> unlisted) {
    if (map.assignment(group).filter(held -> !held.hosts().contains(lost)).isPresent()) {
      return List.of();
    }
    return unlisted.stream()
        .filter(it -> it.group().equals(group))
        .flatMap(it -> map.nodeRecord(it.node()).stream())
        .filter(record -> record.standing().member())
        .map(record -> LocalReplicas.peer(record.member()))
        .toList();
  }

  /// Every other node's report, if the lost one has yet to be replaced anywhere.
  private Map<String, NodeReport> collectReports(CatalogMap map, String lost) {
    return map.assignmentsOf(lost).isEmpty()
        ? Map.of()
        : reports.of(map.members().stream().filter(it -> !it.id().equals(lost)).toList());
  }

  /// The map forgets a newcomer whose move is called off, though Raft may have added it. Beside an
  /// old disk, only the lost node may have known that. So in the groups in which the lost one has
  /// yet to be replaced, any node may be a member unless it reports that it has no replica.
  private static List<UnlistedMember> findUnlisted(
      CatalogMap map, String lost, Map<String, NodeReport> reports) {
    var unlisted = new ArrayList<UnlistedMember>();
    for (GroupAssignment group : map.assignmentsOf(lost)) {
      for (Member node : map.members()) {
        if (!group.hosts().contains(node.id())
            && mayHold(node, Optional.ofNullable(reports.get(node.id())), group)) {
          unlisted.add(new UnlistedMember(group.group(), node.id()));
        }
      }
    }
    return unlisted;
  }

  /// A node that has changed machines starts no partition, and so reports none.
  private static boolean mayHold(Member node, Optional<NodeReport> report, GroupAssignment group) {
    if (report.flatMap(it -> it.replica(group.group())).isPresent()) {
      return true;
    }
    boolean catalog = group.group().isCatalog();
    boolean listsAll =
        report
            .filter(it -> it.starting().isEmpty())
            .filter(it -> catalog || it.machine().equals(node.machine()))
            .isPresent();
    return !listsAll && (catalog || node.has(NodeRole.DATA));
  }

  /// A node stays lost long after its groups have replaced it, so those that hold a group now must
  /// answer in its place. Until it has been replaced, the others that are leaving need not: they
  /// may have left already, and only a leader can record that. So a newcomer may be a member
  /// already, and the only sound one that knows.
  static List<RaftMember> witnesses(CatalogMap map, GroupId group, String lost) {
    List<String> nodes =
        map.assignment(group).stream()
            .flatMap(held ->
                held.hosts().stream()
                    .filter(node -> !held.hosts().contains(lost) || held.target().contains(node)))
            .toList();
    return LocalReplicas.peers(map, nodes);
  }

  /// Passes the operator's command to the node's peers directly, because the catalog itself may be
  /// among the groups that wait, even for a node that the map no longer lists in it.
  void announce(String lost) {
    CatalogMap map = cache.map();
    Map<String, NodeReport> answers = collectReports(map, lost);
    List<UnlistedMember> unlisted = findUnlisted(map, lost, answers);
    Stream<String> listed =
        Stream.concat(map.assignment(GroupId.CATALOG).stream(), map.assignmentsOf(lost).stream())
            .flatMap(group -> group.hosts().stream());
    List<Member> peers =
        Stream.concat(
                listed, unlisted.stream().map(UnlistedMember::node).filter(answers::containsKey))
            .distinct()
            .filter(peer -> !peer.equals(lost))
            .map(peer -> map.requireNode(peer).member())
            .toList();
    BoundedFanOut.map(peers, peer -> tell(peer, lost, unlisted));
  }

  /// The peer finds the witnesses on its map, which may be an old disk's.
  private boolean tell(Member peer, String lost, List<UnlistedMember> unlisted) {
    Optional<List<UnlistedMember>> ifAny = Optional.of(unlisted).filter(it -> !it.isEmpty());
    RpcEndpoint endpoint = reports.endpointOf(peer);
    return (peer.id().equals(cache.self().id()) || cache.exchange(endpoint))
        && transport
            .tryCall(endpoint, READ_CLOCK, new RpcMethod.Empty(), Timeouts.CALL)
            .flatMap(clock ->
                transport.tryCall(
                    endpoint, DECLARE, new Declaration(lost, clock, ifAny), Timeouts.CALL))
            .isPresent();
  }

  /// Asks the catalog about each peer of a waiting replica that the cached map shows as lost.
  void confirmWithCatalog() {
    CatalogMap map = cache.map();
    var peers = new TreeSet<String>();
    replicas
        .all()
        .forEach((group, replica) -> {
          ReplicaStatus status = replica.status();
          if (!status.phase().running()) {
            status.members().stream().map(RaftMember::id).forEach(peers::add);
            map.assignment(group).map(GroupAssignment::hosts).ifPresent(peers::addAll);
          }
        });
    for (String peer : peers) {
      if (map.nodeRecord(peer).filter(record -> record.standing() == NodeState.LOST).isPresent()) {
        List<UnlistedMember> unlisted = findUnlisted(map, peer, collectReports(map, peer));
        long askedAtNanos = System.nanoTime();
        if (catalog.confirmAndRefresh(new MapChange.ConfirmLost(peer), Timeouts.CALL)) {
          stopWaitingFor(map, peer, askedAtNanos, unlisted);
        }
      }
    }
  }
}
