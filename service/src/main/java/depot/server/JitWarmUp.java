package depot.server;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.PlanArchive;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import depot.cluster.jobs.IdlePlanners;
import depot.cluster.jobs.PlanJobServer;
import depot.cluster.partition.PartitionHost;
import depot.cut.NetCache;
import depot.files.PolygonValidator;
import depot.formats.QuestionJson;
import depot.plan.Plan;
import depot.plan.Question;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.query.WarmUpDropSource;
import depot.runtime.Threads;
import depot.search.Deadline;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.time.InstantSource;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Makes the JVM load and compile the planning code before the first real question. It costs
/// processor time and resident memory, so a node that holds few drops skips most of it, and all of
/// it yields to any question. See journal/decisions/first-plan.md.
final class JitWarmUp implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(JitWarmUp.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(30);
  private static final long MIN_DROPS = 500_000;

  /// A planner with this many cores rehearses searches at once, without waiting for drops.
  private static final int MIN_CORES_TO_START_AT_ONCE = 8;

  /// Unless its first rehearsal got less of a core than this, since other work has those cores.
  private static final double MIN_CORE_SHARE_TO_START_AT_ONCE = 0.25;

  static final int FEW_SITES = 5;
  static final int SITES = 300;
  private static final int TYPICAL_SITES = 2_000;
  private static final int THREADS = 4;
  private static final double SEARCH_SECONDS = 1;

  /// Code that a search runs only once, such as its set-up, is compiled by the third search.
  private static final int SEARCHES = 3;

  /// With so small a heap budget the net omits drops, so the search runs constraint generation as a
  /// real one does.
  private static final long HEAP_BYTES = 32L << 20;

  private static final int ROUNDS = 5;

  /// These rounds come before the dry run, by which time a backfill has reached every partition.
  private static final int EARLY_ROUNDS = 2;

  private static final int QUERIES_PER_ROUND = 4;
  private static final double ROUND_SECONDS = 0.5;

  private final Topology topology;
  private final PartitionHost partitions;
  private final PlanningServices planning;
  private final Thread thread;

  JitWarmUp(Topology topology, PartitionHost partitions, PlanningServices planning) {
    this.topology = topology;
    this.partitions = partitions;
    this.planning = planning;
    this.thread = Threads.daemon("warm-up").start(this::run);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    boolean planner = topology.self().has(NodeRole.PLANNER);
    try {
      boolean hasCoresToSpare =
          planner
              && loadPlannersCode() >= MIN_CORE_SHARE_TO_START_AT_ONCE
              && Runtime.getRuntime().availableProcessors() >= MIN_CORES_TO_START_AT_ONCE;
      if (!hasCoresToSpare) {
        awaitDrops();
      }
      WarmUpDropSource drops = whileIdle(_ -> new WarmUpDropSource(topology.map().space()));
      PlanOutcome sample =
          whileIdle(stop -> rehearse(drops, planner ? SITES : 1, new NetCache(), 0, stop));
      for (int search = 0; planner && search < SEARCHES; search++) {
        whileIdle(stop -> rehearse(drops, SITES, new NetCache(), SEARCH_SECONDS, stop));
      }
      // Once drops arrive, a first plan may be seconds away, and what it needs goes first.
      boolean solidIsDue = planner && drops.space().axes() == 2 && !rehearseSolid(this::holdsDrops);
      awaitDrops();
      runQueryRounds(0, EARLY_ROUNDS);
      rehearseCalls(sample);
      if (topology.isFirstPlanner()) {
        for (int draft = 0; draft < 2; draft++) {
          whileIdle(stop -> rehearse(drops, TYPICAL_SITES, new NetCache(), 0, stop));
        }
        encode(
            whileIdle(stop ->
                planning
                    .jobRunner()
                    .dryRun(TYPICAL_SITES, Deadline.after(0, System::nanoTime).orWhen(stop))));
      }
      runQueryRounds(EARLY_ROUNDS, ROUNDS);
      log.info("Warmed up");
      if (solidIsDue) {
        awaitQuiet();
        rehearseSolid(() -> false);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException e) {
      log.warn("The warm-up failed, so the first plan may be slow", e);
    }
  }

  /// Makes a tiny plan, which loads the classes and the towns that every plan needs. A question
  /// would otherwise load them while its cut ages.
  ///
  /// @return the share of that time for which this thread had a core
  private double loadPlannersCode() throws IOException, InterruptedException {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return whileIdle(stop -> {
      long startNanos = System.nanoTime();
      long ranNanos = threads.getCurrentThreadCpuTime();
      rehearse(WarmUpDropSource.few(topology.map().space()), FEW_SITES, new NetCache(), 0, stop);
      return (threads.getCurrentThreadCpuTime() - ranNanos)
          / (double) (System.nanoTime() - startNanos);
    });
  }

  private boolean holdsDrops() {
    return partitions.dropsHeld() >= MIN_DROPS;
  }

  /// Searches on drops that fill an area, and says whether it got through them all. They share a
  /// cache: each would otherwise spend its time on fetching hulls, and never anneal.
  private boolean rehearseSolid(BooleanSupplier stop) throws IOException, InterruptedException {
    if (stop.getAsBoolean()) {
      return false;
    }
    var solid = WarmUpDropSource.solid(topology.map().space());
    var cache = new NetCache();
    for (int search = 0; search < SEARCHES && !stop.getAsBoolean(); search++) {
      whileIdle(
          asked -> rehearse(solid, WarmUpDropSource.SOLID_SITES, cache, SEARCH_SECONDS, asked));
    }
    return !stop.getAsBoolean();
  }

  /// Returns once a backfill has been over for long enough to have had its first plans.
  private void awaitQuiet() throws InterruptedException {
    long before;
    do {
      before = partitions.dropsHeld();
      Thread.sleep(QUIET_PERIOD);
    } while (partitions.dropsHeld() - before >= MIN_DROPS);
  }

  private void awaitDrops() throws InterruptedException {
    while (topology.self().has(NodeRole.DATA) && !holdsDrops()) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /// A real question needs the cores, and warms the code up by itself. Data nodes are too many to
  /// poll the planners, and go by the queries that they get.
  private <T> T whileIdle(IdlePlanners.Rehearsal<T> work) throws IOException, InterruptedException {
    if (topology.self().has(NodeRole.PLANNER)) {
      return planning.requests().idlePlanners(planning.jobRunner()::isBusy).run(work);
    }
    while (partitions.servesQuestion()) {
      Thread.sleep(POLL_INTERVAL);
    }
    return work.run(partitions::servesQuestion);
  }

  /// Runs sample queries. The pause lets the compiler finish, so that the next round runs the
  /// compiled code.
  private void runQueryRounds(int fromRound, int toRound) throws IOException, InterruptedException {
    for (int round = fromRound; round < toRound; round++) {
      int firstTurn = round * QUERIES_PER_ROUND;
      whileIdle(stop -> {
        Deadline deadline = Deadline.after(ROUND_SECONDS, System::nanoTime).orWhen(stop);
        for (int query = 0; query < QUERIES_PER_ROUND && !deadline.passed(); query++) {
          partitions.warmUp(firstTurn + query);
        }
        return deadline;
      });
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /// Any node may be the one that takes a question. This makes the same calls to other nodes as it
  /// then would, with arguments that change nothing.
  private void rehearseCalls(PlanOutcome sample) throws ArchiveUnavailableException {
    if (sample instanceof PlanOutcome.Issued(Plan plan)) {
      byte[] json = QuestionJson.write(plan.question());
      planning.requests().warmUp(QuestionJson.read(json, plan.space(), new PolygonValidator()));
      planning.archive().warmUp(PlanArchive.rehearse(plan));
    }
  }

  /// Computes a plan for synthetic drops, in this process.
  static PlanOutcome rehearse(
      WarmUpDropSource drops, int sites, NetCache cache, double seconds, BooleanSupplier cancelled)
      throws ArchiveUnavailableException {
    Question question = Question.of(sites, seconds).withThreads(THREADS);
    PlanOutcome outcome =
        new Planner(drops, PlanPublisher.ALONE, cache, HEAP_BYTES, InstantSource.system(), 0)
            .answer(
                question,
                Deadline.after(seconds, System::nanoTime).orWhen(cancelled),
                null,
                _ -> {});
    encode(outcome);
    return outcome;
  }

  /// Encodes a plan in every format that it passes through on its way to a client.
  private static void encode(PlanOutcome outcome) throws ArchiveUnavailableException {
    if (outcome instanceof PlanOutcome.Issued(Plan plan)) {
      PlanJobServer.warmUp(plan.question(), PlanArchive.rehearse(plan));
    }
  }
}
