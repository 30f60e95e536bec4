package depot.cluster.purge;

import depot.cluster.archive.PlanArchive;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.membership.LocalReplicas;
import depot.cluster.partition.PartitionHost;
import depot.cluster.partition.PurgePoint;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.cut.Cut;
import depot.cut.VacatedSites;
import depot.geometry.Points;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.query.DropLookupQuery;
import depot.query.DropSource;
import depot.raft.storage.ReplicasOnDisk;
import depot.runtime.Threads;
import depot.runtime.Timing;
import depot.search.Deadline;
import depot.store.DurableFiles;
import depot.store.PartitionStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// One node's part in a purge: it deletes the files that still hold removed drops. A purge keeps no
/// state that matters. Its client asks each node again until that node finds nothing left.
public final class NodePurge {
  private static final Logger log = LoggerFactory.getLogger(NodePurge.class);
  private static final RpcMethod<Request, Report> STEP =
      RpcMethod.of("purge.step", Request.class, Report.class);

  private static final int MAX_ROUNDS = 4;
  private static final int MAX_REPORTED = 10;
  private static final double QUERY_TIMEOUT_SECONDS = 60;

  /// @param round any text. The node examines its plans once for each
  /// @param deleteForeign whether the files of other clusters that it has set aside go too
  public record Request(String round, List<PurgePoint> points, boolean deleteForeign) {
    public Request {
      Objects.requireNonNull(round, "round");
      points = List.copyOf(points);
    }
  }

  /// @param remaining some of what may still hold removed drops, in words; empty once nothing does
  /// @param withdrawn the plans that this round has removed from the archive
  /// @param deletedBodies how many files of plans it has deleted
  /// @param foreign the directories with files of other clusters, which were not examined
  public record Report(
      List<String> remaining, List<Long> withdrawn, int deletedBodies, List<String> foreign) {}

  private final Peers peers;
  private final PartitionHost partitions;
  private final PlanArchive archive;
  private final Supplier<DropSource> drops;
  private final Predicate<Coverage> mayBeLost;
  private final Path groups;
  private final Path foreign;
  private final SequencedMap<String, Future<PlanArchive.Withdrawal>> rounds = new LinkedHashMap<>();

  /// For each recent purge, the bodies that show none of its drops. Examined again, they might show
  /// one that was removed since, and each such plan would cost the purge another round.
  private final SequencedMap<List<PurgePoint>, Set<String>> passedBodies = new LinkedHashMap<>();

  /// @param mayBeLost whether a declared loss may have taken batches of a cut
  /// @param groups where this node keeps its replicas
  /// @param foreign where this node sets the files of other clusters aside
  public NodePurge(
      Peers peers,
      PartitionHost partitions,
      PlanArchive archive,
      Supplier<DropSource> drops,
      Predicate<Coverage> mayBeLost,
      Path groups,
      Path foreign) {
    this.peers = peers;
    this.partitions = partitions;
    this.archive = archive;
    this.drops = drops;
    this.mayBeLost = mayBeLost;
    this.groups = groups;
    this.foreign = foreign;
    peers.serve(STEP, (request, _) -> step(request));
  }

  /// Has any node take its next step.
  public Report ask(String node, Request request) {
    return peers
        .tryCall(node, STEP, request, Timeouts.SLOW_CALL)
        .orElseGet(() -> new Report(List.of("it does not answer"), List.of(), 0, List.of()));
  }

  private Report step(Request request) {
    var remaining = new ArrayList<String>();
    List<String> aside = List.of();
    try {
      for (PurgePoint point : request.points()) {
        Optional<String> left = partitions.purge(point);
        if (left.isEmpty() && partitions.statistics(point.partition()).isEmpty()) {
          left =
              ReplicasOnDisk.withFiles(groups, LocalReplicas.name(point.partition()))
                  .map(path -> "a replica that does not run, in " + path);
        }
        left.ifPresent(
            what -> remaining.add("partition %s: %s".formatted(point.partition(), what)));
      }
      for (Path kept : ReplicasOnDisk.differing(groups)) {
        remaining.add(
            "%s, a replica that was set aside; delete it if you do not need it".formatted(kept));
      }
      if (request.deleteForeign()) {
        DurableFiles.deleteTree(foreign);
      }
      aside = DurableFiles.list(foreign).stream().map(Path::toString).toList();
    } catch (IOException failure) {
      remaining.add("its disk has failed: " + failure.getMessage());
    }
    PlanArchive.Withdrawal done = withdrawal(request, remaining);
    return new Report(
        remaining.stream().limit(MAX_REPORTED).toList(), done.plans(), done.bodies(), aside);
  }

  /// The plans are examined in the background. After a failure, the next call begins again.
  private synchronized PlanArchive.Withdrawal withdrawal(Request request, List<String> remaining) {
    String round = request.round();
    Future<PlanArchive.Withdrawal> work =
        rounds.computeIfAbsent(round, _ -> startWithdrawal(request.points()));
    if (rounds.size() > MAX_ROUNDS) {
      rounds.pollFirstEntry();
    }
    switch (work.state()) {
      case SUCCESS -> {
        return work.resultNow();
      }
      case RUNNING, CANCELLED ->
          remaining.add("plans that are still to be examined, and may yet be withdrawn");
      case FAILED -> {
        rounds.remove(round);
        remaining.add("plans that could not be examined: " + work.exceptionNow().getMessage());
      }
    }
    return new PlanArchive.Withdrawal(List.of(), 0);
  }

  private Future<PlanArchive.Withdrawal> startWithdrawal(List<PurgePoint> points) {
    Set<String> passed = passedBodies.computeIfAbsent(points, _ -> ConcurrentHashMap.newKeySet());
    if (passedBodies.size() > MAX_ROUNDS) {
      passedBodies.pollFirstEntry();
    }
    var work =
        new FutureTask<>(() -> {
          PlanArchive.Withdrawal done =
              archive.withdraw(() -> removedDropsTest(drops.get(), points, mayBeLost), passed);
          if (done.bodies() > 0) {
            log.info(
                "A purge deleted {} files of plans, and withdrew plans {}",
                done.bodies(),
                done.plans());
          }
          Path catalog = groups.resolve(LocalReplicas.name(GroupAssignment.CATALOG));
          // It counts as a deletion, since a new replica may have copied it meanwhile.
          return OldRefusals.purge(catalog, archive)
              ? new PlanArchive.Withdrawal(done.plans(), done.bodies() + 1)
              : done;
        });
    Threads.virtual("purge-plans").start(work);
    return work;
  }

  /// The cut is pinned after the plans were stored, so each of their drops is in it unless it was
  /// removed.
  static Predicate<Plan> removedDropsTest(
      DropSource source, List<PurgePoint> points, Predicate<Coverage> mayBeLost) {
    Coverage pinned = source.pin(Timeouts.after(Timing.CLIENT_COMMIT));
    if (!pinned.partitions().equals(source.partitions())) {
      throw new IllegalStateException("some partitions are unavailable");
    }
    return plan -> {
      var cut =
          new Cut(
              source,
              pinned,
              Deadline.after(QUERY_TIMEOUT_SECONDS, System::nanoTime),
              QUERY_TIMEOUT_SECONDS);
      return (points.stream().anyMatch(point -> precedes(plan, point))
              || mayPrecedeALoss(plan, points, mayBeLost))
          && !cut.descendsFrom(plan.coverage())
          && plan.forEachK().stream().anyMatch(one -> showsRemovedDrop(one, cut));
    };
  }

  /// Otherwise the plan shows no drop of that partition that was removed before the purge began.
  /// Examining it all the same would keep a purge going for as long as plans and removals do.
  private static boolean precedes(Plan plan, PurgePoint point) {
    return point.removal() > PartitionStore.REMOVED_IN_LOG_ONLY
        && plan.coverage()
            .entryOf(point.partition())
            .filter(entry -> entry.version() < point.removal())
            .isPresent();
  }

  /// After a declared loss versions are used again, so a plan with a higher one may be the earlier.
  private static boolean mayPrecedeALoss(
      Plan plan, List<PurgePoint> points, Predicate<Coverage> mayBeLost) {
    Set<Integer> purged =
        points.stream()
            .filter(point -> point.removal() > PartitionStore.REMOVED_IN_LOG_ONLY)
            .map(PurgePoint::partition)
            .collect(Collectors.toSet());
    return mayBeLost.test(plan.coverage().restrictedTo(purged));
  }

  /// A plan shows its certificate's rows, its farthest drop, and the drops under its sites.
  private static boolean showsRemovedDrop(Plan plan, Cut cut) {
    Plan.SiteStatistics statistics = plan.statistics();
    Points exact = plan.certificate().rows();
    if (statistics != null) {
      exact = exact.concat(Points.of(plan.space(), statistics.farthestDrop()));
    }
    return cut.ask(new DropLookupQuery(exact)).cardinality() < exact.size()
        || !VacatedSites.of(plan, cut).isEmpty();
  }
}
