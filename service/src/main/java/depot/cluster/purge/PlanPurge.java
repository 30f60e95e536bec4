package depot.cluster.purge;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.CompleteCuts;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.PlanListing;
import depot.cluster.jobs.RecentRequests;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.partition.PurgePoint;
import depot.cluster.rpc.Timeouts;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.runtime.Timing;
import depot.store.PlaceFilter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The part of a purge that one node does for all: it withdraws the plans that show a removed
/// place, and has the catalog and the partitions forget what they kept of such places.
///
/// It covers every question that was asked before it began, so it waits for those that are open. A
/// later plan can get a removed place only from its own question, or from the plan that it starts
/// from; the planners are told to start from none that has one.
final class PlanPurge {
  private static final Logger log = LoggerFactory.getLogger(PlanPurge.class);
  private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(1);

  /// A small plan takes a few round trips of the tree, and little processor time.
  private static final int MAX_PLANS_AT_ONCE = 16;

  private static final long MAX_BYTES_AT_ONCE = 8 << 20;

  interface Removals {
    /// Begins to purge the shards below shards 0, and adds each shard's removed places.
    Seals seal(ClusterRemovals found) throws IOException;

    void forget(Seals seals) throws IOException;
  }

  /// The versions up to which the shards forget their removed places.
  ///
  /// @param roots those of shards 0, by partition
  record Seals(List<Long> roots, List<OtherShard> others) {}

  /// A shard below shard 0. Clients name only partitions, and so bring no point for it.
  record OtherShard(PurgePoint point, long seal) {}

  interface Planners {
    /// Of every planner, each of which will start from no plan that has one of these sites.
    RecentRequests requests(PlaceFilter removedSites) throws IOException;
  }

  interface CatalogLog {
    /// Returns an index at or after every entry so far, in a file that takes no more.
    long closeFile() throws IOException;
  }

  interface Sleeper {
    void sleep(Duration time) throws InterruptedException;
  }

  /// What it works with.
  record Cluster(
      PlanArchive archive,
      Space space,
      CompleteCuts cuts,
      Removals removals,
      Planners planners,
      CatalogLog catalog,
      Sleeper sleeper,
      LongSupplier nanoClock) {}

  /// What is then left for each node to delete.
  ///
  /// @param bodies the keys of the withdrawn plans
  /// @param seals by partition, the version up to which its removed places are forgotten
  /// @param catalogIndex no later entry of the catalog's log has what it forgot
  /// @param otherShards empty from a node of release 0.3.0
  record Outcome(
      List<String> bodies,
      List<Long> seals,
      long catalogIndex,
      Optional<List<OtherShard>> otherShards) {
    List<OtherShard> others() {
      return otherShards.orElse(List.of());
    }
  }

  private final Cluster cluster;
  private final ClusterRemovals removals = new ClusterRemovals();

  /// The keys of their bodies, by id. It outlasts a failed run, and so does [#removedSites].
  private final Map<Long, String> withdrawn = new ConcurrentSkipListMap<>();

  /// The ids of the plans that could be read, and whose removed sites are known.
  private final Set<Long> examined = new HashSet<>();

  private PlaceFilter removedSites = PlaceFilter.EMPTY;
  private Seals seals = new Seals(List.of(), List.of());
  private long newestExamined;
  private volatile String activity = "plans that are still to be examined";

  PlanPurge(Cluster cluster) {
    this.cluster = cluster;
  }

  /// What it is waiting for, in words. Any thread may ask.
  String activity() {
    return activity;
  }

  /// So far. Any thread may ask.
  List<Long> withdrawn() {
    return List.copyOf(withdrawn.keySet());
  }

  /// After a failure it may be run again, and goes on from the last plan that it examined.
  Outcome run() throws IOException, InterruptedException {
    // Only once: the plans that have passed were not examined for later removals.
    if (seals.roots().isEmpty()) {
      seals = cluster.removals().seal(removals);
    }
    var requests = new RequestWait(cluster);
    // A request that lost its planner begins again from its note, whenever someone asks about it.
    forgetQuestions(requests);
    long beganNanos = System.nanoTime();
    var _ = withdrawNew(this::inspect);
    requests.credit(Duration.ofNanos(System.nanoTime() - beganNanos));
    // Others may have lost theirs meanwhile.
    forgetQuestions(requests);
    requests.await(removedSites, text -> activity = text);
    for (boolean mayHaveHeirs = withdrawNew(this::inspect);
        mayHaveHeirs;
        mayHaveHeirs = withdrawNew(() -> (plan, _) -> inherited(plan))) {
      requests.await(removedSites, text -> activity = text);
    }
    forgetQuestions(requests);
    // First, so that the partitions take their checkpoints while the catalog's log is padded.
    cluster.removals().forget(seals);
    long index = cluster.catalog().closeFile();
    return new Outcome(
        List.copyOf(withdrawn.values()), seals.roots(), index, Optional.of(seals.others()));
  }

  /// Of all requests but the open ones.
  private void forgetQuestions(RequestWait requests) throws IOException {
    activity = "the catalog's notes on requests";
    cluster.archive().forgetQuestions(requests.open(removedSites));
  }

  /// Its result is as for [PlanInspector#inspect]. Several threads may call it.
  private interface PlanTest {
    Optional<Points> apply(Plan plan, LongPredicate examined);
  }

  private interface Inspection {
    PlanTest begin() throws IOException;
  }

  private record Finding(PlanListing listing, boolean readable, Optional<Points> sites) {}

  /// Examines the plans that it has not seen, the oldest first. Returns whether it withdrew one
  /// that has a site on a removed place.
  private boolean withdrawNew(Inspection inspection) throws IOException {
    activity = "plans that are still to be examined, and may yet be withdrawn";
    List<PlanListing> plans =
        cluster.archive().listAll(Timing.CLIENT_COMMIT).reversed().stream()
            .filter(listing -> listing.id() > newestExamined)
            .toList();
    if (plans.isEmpty()) {
      return false;
    }
    // After the listing, so that the cut has each drop of these plans unless it was removed.
    PlanTest test = inspection.begin();
    boolean anySite = false;
    for (int done = 0; done < plans.size(); ) {
      activity =
          "%,d plans that are still to be examined, and may yet be withdrawn"
              .formatted(plans.size() - done);
      PlaceFilter known = removedSites;
      for (Finding finding : examine(nextGroup(plans.subList(done, plans.size())), test)) {
        if (finding.readable()) {
          examined.add(finding.listing().id());
        }
        Points sites = finding.sites().orElse(Points.of(cluster.space()));
        if (finding.sites().isPresent()) {
          removedSites = removedSites.with(sites);
          anySite |= !sites.isEmpty();
          withdraw(finding.listing());
        }
        newestExamined = finding.listing().id();
        done++;
        // The rest of the group may have inherited such a site, and is examined again.
        if (IntStream.range(0, sites.size()).anyMatch(site -> !known.mayContain(sites, site))) {
          break;
        }
      }
    }
    return anySite;
  }

  private static List<PlanListing> nextGroup(List<PlanListing> left) {
    int count = 1;
    for (long bytes = left.getFirst().header().bodyBytes();
        count < Math.min(left.size(), MAX_PLANS_AT_ONCE);
        count++) {
      bytes += left.get(count).header().bodyBytes();
      if (bytes > MAX_BYTES_AT_ONCE) {
        break;
      }
    }
    return left.subList(0, count);
  }

  /// Side by side, each as if those before it had shown no further removed site.
  private List<Finding> examine(List<PlanListing> group, PlanTest test) throws IOException {
    List<Optional<Plan>> plans;
    try {
      plans = BoundedFanOut.map(group, this::readUnchecked);
    } catch (UncheckedIOException failure) {
      throw Objects.requireNonNull(failure.getCause());
    }
    List<Integer> indexes = IntStream.range(0, group.size()).boxed().toList();
    return BoundedFanOut.map(
        indexes,
        index -> {
          LongPredicate isExamined =
              id ->
                  examined.contains(id)
                      || IntStream.range(0, index)
                          .anyMatch(it -> group.get(it).id() == id && plans.get(it).isPresent());
          Optional<Plan> plan = plans.get(index);
          return new Finding(
              group.get(index),
              plan.isPresent(),
              plan.map(it -> test.apply(it, isExamined))
                  .orElse(Optional.of(Points.of(cluster.space()))));
        });
  }

  private Optional<Plan> readUnchecked(PlanListing listing) {
    try {
      return read(listing);
    } catch (ArchiveUnavailableException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /// Empty if no sound copy is left. A damaged one may still hold a removed place.
  private Optional<Plan> read(PlanListing listing) throws ArchiveUnavailableException {
    try {
      return Optional.of(cluster.archive().read(listing, Timing.CLIENT_COMMIT));
    } catch (ArchiveUnavailableException e) {
      if (cluster.archive().isLost(listing)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private void withdraw(PlanListing listing) throws ArchiveUnavailableException {
    long id = listing.id();
    // It may have been deleted since the listing.
    if (cluster.archive().before(id + 1, null, 1).first().filter(it -> it.id() == id).isPresent()) {
      withdrawn.put(id, listing.header().body());
      cluster.archive().delete(id);
      log.info("A purge withdrew plans [{}]", id);
    }
  }

  private PlanTest inspect() throws IOException {
    Cut cut = cluster.cuts().pinAllDespiteLosses(QUERY_TIMEOUT);
    var inspector =
        new PlanInspector(
            removals,
            () ->
                new Cut(
                    cut.drops(),
                    cut.coverage(),
                    Timeouts.after(QUERY_TIMEOUT),
                    cut.timeoutSeconds()));
    return (plan, isExamined) -> inspector.inspect(plan, removedSites, isExamined);
  }

  /// For a plan that was asked for after the purge began. A wider test could keep the purge going
  /// for as long as plans and removals do.
  private Optional<Points> inherited(Plan plan) {
    Plan.Movement movement = plan.movement();
    if (movement == null
        || movement.fromPlan() == 0
        || !PlannerWatch.hasSiteIn(plan, removedSites)) {
      return Optional.empty();
    }
    var sites = new Points.Builder(plan.space());
    for (Plan one : plan.forEachK()) {
      for (int site = 0; site < one.sites().size(); site++) {
        if (removedSites.mayContain(one.sites(), site)) {
          sites.add(one.sites(), site);
        }
      }
    }
    return Optional.of(sites.build());
  }
}
