package depot.cluster.membership;

import depot.cluster.catalog.Assignment;
import depot.cluster.catalog.Atlas;
import depot.cluster.catalog.Codec;
import depot.cluster.catalog.Enrolment;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Role;
import depot.cluster.replication.ReplicaStatus;
import depot.cluster.wire.Wire;
import depot.cluster.wire.WireException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/// Nodes' reports on themselves. They are sent only when asked for.
public final class Reports {
  private static final String ONE_REPLICA = "node.replica";
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  record OneReplica(Optional<ReplicaStatus> status) {}

  private final Wire wire;
  private final MapCache cache;
  private final LocalReplicas replicas;
  private final Tenant tenant;
  private final Path directory;
  private final Census census;

  Reports(Wire wire, MapCache cache, LocalReplicas replicas, Tenant tenant, Path directory) {
    this.wire = wire;
    this.cache = cache;
    this.replicas = replicas;
    this.tenant = tenant;
    this.directory = directory;
    this.census = new Census(wire, this::own);
    wire.handle(
        ONE_REPLICA,
        group -> Codec.encode(new OneReplica(status(Codec.decode(group, Integer.class)))));
  }

  private Optional<ReplicaStatus> status(int group) {
    return replicas.get(group).map(replica -> replica.status());
  }

  public NodeReport own() {
    List<NodeReport.Held> held =
        replicas.all().entrySet().stream()
            .map(it ->
                new NodeReport.Held(it.getKey(), it.getValue().status(), contents(it.getKey())))
            .toList();
    return new NodeReport(
        problem(), directory.toFile().getUsableSpace(), directory.toFile().getTotalSpace(), held);
  }

  private Optional<Tenant.Contents> contents(int group) {
    return group == Assignment.CATALOG ? Optional.empty() : tenant.contents(group);
  }

  /// Why this node is not ready: it is once it is a member and all its replicas have caught up.
  public Optional<String> problem() {
    Atlas map = cache.map();
    String self = cache.self().id();
    Optional<Enrolment> enrolment = map.enrolment(self);
    Optional<String> unsupported = cache.self().formatLevels().objection(map.formatLevel(), self);
    if (unsupported.isPresent()) {
      return unsupported;
    }
    if (enrolment.isEmpty()) {
      return Optional.of("waiting for the catalog to admit this node");
    }
    if (!enrolment.get().standing().member()) {
      return Optional.of("this node has been declared " + enrolment.get().standing());
    }
    if (!map.formed()) {
      return Optional.of(
          "the cluster is forming: %s of %s data nodes have joined, and they must span %s machines"
              .formatted(
                  map.membersWith(Role.DATA).size(),
                  map.charter().nodesToForm(),
                  map.charter().replicas()));
    }
    return map.assignmentsOf(self).stream()
        .filter(group -> group.replicas().contains(self) && group.target().contains(self))
        .flatMap(group -> problem(group.group()).stream())
        .findFirst();
  }

  private Optional<String> problem(int group) {
    String name = LocalReplicas.name(group);
    Optional<ReplicaStatus> status = status(group);
    return status.isEmpty()
        ? Optional.of(name + " has not started")
        : status
            .filter(it -> !it.phase().running())
            .map(it -> "%s is %s: %s".formatted(name, ClusterStatus.word(it.phase()), it.detail()));
  }

  /// Asks every member.
  public ClusterStatus cluster() {
    Atlas map = cache.map();
    return ClusterStatus.of(map, census.of(map.members()), wire::url);
  }

  Optional<NodeReport> of(Member node) {
    return census.of(node);
  }

  /// Empty if the node is silent or does not host the group.
  Optional<ReplicaStatus> of(Member node, int group) {
    try {
      byte[] reply = wire.call(node.endpoint(), ONE_REPLICA, Codec.encode(group), PATIENCE);
      return Codec.decode(reply, OneReplica.class).status();
    } catch (WireException silent) {
      return Optional.empty();
    }
  }
}
