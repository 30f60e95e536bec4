package depot.cluster.purge;

import depot.cluster.archive.CompleteCuts;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.UnlistedBodies;
import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.Topology;
import depot.cluster.jobs.RecentRequests;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.membership.LocalReplicas;
import depot.cluster.partition.PartitionHost;
import depot.cluster.partition.PurgePoint;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.plan.ShardId;
import depot.raft.Replica;
import depot.raft.storage.ReplicasOnDisk;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// One node's part in a purge: it deletes the files that still hold removed places. One node also
/// runs the [PlanPurge], for which the others wait. A purge keeps no state that matters. Its client
/// asks each node again until that node finds nothing left.
public final class NodePurge {
  private static final RpcMethod<Request, Report> STEP =
      RpcMethod.of("purge.step", Request.class, Report.class);

  private static final RpcMethod<RpcMethod.Empty, Long> REVISION =
      RpcMethod.of("purge.revision", Long.class);
  private static final int MAX_REPORTED = 10;

  /// @param round any text. The cluster examines its plans once for each
  /// @param deleteForeign whether the files of other clusters that it has set aside go too
  public record Request(String round, List<PurgePoint> points, boolean deleteForeign) {
    public Request {
      Objects.requireNonNull(round, "round");
      points = List.copyOf(points);
    }
  }

  /// @param remaining some of what may still hold removed drops, in words; empty once nothing does
  /// @param withdrawn the plans that this round has removed from the archive
  /// @param deletedBodies how many files of plans this step has deleted
  /// @param foreign the directories with files of other clusters, which were not examined
  public record Report(
      List<String> remaining, List<Long> withdrawn, int deletedBodies, List<String> foreign) {}

  /// This node's services for plans.
  public interface Planning {
    PlanArchive archive();

    CompleteCuts cuts();

    /// None, unless it is a planner.
    RecentRequests recentRequests();

    /// Forgets the drafts that it holds for other planners.
    void discardDrafts();

    /// Forgets the summaries that are older than these removals, in memory and on the disk.
    void discardSummaries(List<PurgePoint> points) throws IOException;
  }

  /// What this node knows of one round.
  private static final class Round {
    List<Long> withdrawn = List.of();
    PlanPurge.@Nullable Outcome outcome;

    /// The bodies that were here once the plans had been withdrawn, and are not known to be listed.
    Set<String> undecided = Set.of();

    /// Whether its deletions would survive a power cut.
    boolean synced;
  }

  private final Peers peers;
  private final PartitionHost partitions;
  private final Planning planning;
  private final Topology topology;
  private final CatalogPurge catalog;
  private final PlanPurgeRunner plans;
  private final Path groups;
  private final Path foreign;
  private final List<Path> otherDirectories;

  /// Changes whenever this node begins a round or forgets one, as by a restart. A late step would
  /// begin its round, and withdraw plans for removals that nobody has asked to purge.
  private final AtomicLong revision =
      new AtomicLong(ThreadLocalRandom.current().nextLong(1, 1L << 48));

  private final RecentRounds<Round> rounds =
      new RecentRounds<>(_ -> revision.incrementAndGet(), System::nanoTime);

  /// @param catalogReplica this node's, while it has one
  /// @param groups where this node keeps its replicas
  /// @param foreign where this node sets the files of other clusters aside
  /// @param otherDirectories the others from which a purge deletes files
  public NodePurge(
      Topology topology,
      Peers peers,
      PartitionHost partitions,
      Planning planning,
      Supplier<Optional<Replica>> catalogReplica,
      Path groups,
      Path foreign,
      List<Path> otherDirectories) {
    this.peers = peers;
    this.partitions = partitions;
    this.planning = planning;
    this.groups = groups;
    this.foreign = foreign;
    this.otherDirectories = otherDirectories;
    PlanArchive archive = planning.archive();
    this.topology = topology;
    catalog = new CatalogPurge(topology, peers, archive, catalogReplica);
    var removals = new PartitionRemovals(topology, peers, partitions);
    var planners = new PlannerWatch(topology, peers, archive, planning::recentRequests);
    plans =
        new PlanPurgeRunner(
            topology,
            peers,
            () ->
                new PlanPurge(
                    new PlanPurge.Cluster(
                        archive,
                        topology.map().space(),
                        planning.cuts(),
                        removals,
                        planners,
                        catalog,
                        Thread::sleep,
                        System::nanoTime)));
    peers.serve(STEP, (request, _) -> step(request));
    peers.serve(REVISION, (_, _) -> revision.get());
  }

  /// Has any node take its next step.
  public Report ask(String node, Request request, ExpectedRevision expected) {
    var silent = new Report(List.of("it does not answer"), List.of(), 0, List.of());
    Optional<Long> current = revisionOf(node);
    if (current.isEmpty()) {
      return silent;
    }
    // A node that was paused has missed the later purges, but the catalog's members have not.
    List<String> others = peers.detector().unsuspected(catalog.members());
    expected.require(
        BoundedFanOut.map(others, this::revisionOf).stream()
            .flatMap(Optional::stream)
            .reduce(current.get(), Long::sum));
    return peers.tryCall(node, STEP, request, Timeouts.SLOW_CALL).orElse(silent);
  }

  private Optional<Long> revisionOf(String node) {
    return peers.tryCall(node, REVISION, new RpcMethod.Empty(), Timeouts.CALL);
  }

  private synchronized Report step(Request request) {
    String key = request.round() + " " + request.points().hashCode();
    Round round =
        rounds.get(
            key,
            () -> {
              revision.incrementAndGet();
              return new Round();
            });
    var remaining = new ArrayList<String>();
    List<String> aside = List.of();
    int deleted = 0;
    try {
      var points = new ArrayList<>(request.points());
      var seals = new HashMap<ShardId, Long>();
      if (round.outcome != null) {
        List<Long> roots = round.outcome.seals();
        IntStream.range(0, roots.size()).forEach(it -> seals.put(ShardId.root(it), roots.get(it)));
        for (PlanPurge.OtherShard other : round.outcome.others()) {
          points.add(other.point());
          seals.put(other.point().shard(), other.seal());
        }
      }
      purgeReplicas(points, seals, remaining);
      planning.discardSummaries(points);
      if (request.deleteForeign()) {
        DurableFiles.deleteTree(foreign);
      }
      aside = DurableFiles.list(foreign).stream().map(Path::toString).toList();
      PlanPurge.Outcome outcome = round.outcome;
      if (outcome == null) {
        remaining.addFirst(awaitPlans(key, round));
      } else {
        catalog
            .step(outcome.catalogIndex())
            .ifPresent(what -> remaining.add("the catalog: " + what));
        if (!catalog.runsHere()) {
          idleReplica(GroupId.CATALOG).ifPresent(it -> remaining.add("the catalog: " + it));
        }
        deleted = deleteBodies(round, outcome, remaining);
      }
      round.synced &= remaining.isEmpty() && deleted == 0;
      if (remaining.isEmpty() && !round.synced) {
        syncDeletions();
        round.synced = true;
      }
    } catch (IOException failure) {
      remaining.add("its disk or the catalog has failed: " + failure.getMessage());
    }
    return new Report(
        remaining.stream().limit(MAX_REPORTED).toList(), round.withdrawn, deleted, aside);
  }

  private void syncDeletions() throws IOException {
    for (Path directory : otherDirectories) {
      DurableFiles.syncDirectories(directory);
    }
    DurableFiles.syncDirectories(groups);
    DurableFiles.sync(foreign.toAbsolutePath().resolveSibling(""));
  }

  /// Says what the plans wait for. The step in which they are done only prepares the next.
  private String awaitPlans(String key, Round round) throws IOException {
    PlanPurgeRunner.Progress progress = plans.ask(key);
    round.withdrawn = progress.withdrawn();
    if (progress.outcome().isPresent()) {
      round.undecided = planning.archive().unlistedBodies().stored();
      planning.discardDrafts();
      round.outcome = progress.outcome().get();
    }
    return progress.activity();
  }

  /// @param seals none until the plans have been examined
  private void purgeReplicas(
      List<PurgePoint> points, Map<ShardId, Long> seals, List<String> remaining)
      throws IOException {
    for (PurgePoint point : points) {
      Long seal = seals.get(point.shard());
      // Asked first: forgetting those places makes the replica's checkpoints count as old again.
      boolean remembers = seal != null && partitions.remembersRemovedPlaces(point.shard(), seal);
      Optional<String> left =
          remembers ? Optional.of("a replica that is behind") : partitions.purge(point);
      if (left.isEmpty() && partitions.statistics(point.shard()).isEmpty()) {
        left = idleReplica(topology.map().groupOf(point.shard()));
      }
      left.ifPresent(what -> remaining.add("partition %s: %s".formatted(point.shard(), what)));
    }
    for (Path kept : ReplicasOnDisk.differing(groups)) {
      remaining.add(
          "%s, a replica that was set aside; delete it if you do not need it".formatted(kept));
    }
  }

  private Optional<String> idleReplica(GroupId group) throws IOException {
    return ReplicasOnDisk.withFiles(groups, LocalReplicas.name(group))
        .map(path -> "a replica that does not run, in " + path);
  }

  /// Returns how many went. A repair may still bring a withdrawn plan here.
  private int deleteBodies(Round round, PlanPurge.Outcome outcome, List<String> remaining)
      throws IOException {
    UnlistedBodies bodies = planning.archive().unlistedBodies();
    var suspects = new HashSet<>(round.undecided);
    suspects.addAll(outcome.bodies());
    suspects.retainAll(bodies.stored());
    round.undecided = bodies.sweep(suspects);
    if (!round.undecided.isEmpty()) {
      remaining.add("files of plans that are not listed");
    }
    suspects.removeAll(bodies.stored());
    return suspects.size();
  }
}
