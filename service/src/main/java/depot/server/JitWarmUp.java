package depot.server;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.PlanArchive;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import depot.cluster.jobs.PlanJobRunner;
import depot.cluster.jobs.PlanJobServer;
import depot.cluster.partition.PartitionHost;
import depot.cut.NetCache;
import depot.plan.Plan;
import depot.plan.Question;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.query.WarmUpDropSource;
import depot.search.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Has the JVM load and compile the code of a plan before anybody waits for one. It costs processor
/// time and resident memory, so a node that holds little stays cold. See journal/first-plan.md.
final class JitWarmUp implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(JitWarmUp.class);
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
  private static final long DROPS_WORTH_IT = 500_000;

  /// A planner with this many cores has some to spare, and does not wait for drops.
  private static final int AMPLE_CORES = 8;

  static final int SITES = 300;
  private static final int USUAL_SITES = 2_000;
  private static final int THREADS = 4;
  private static final double SEARCH_SECONDS = 1;

  /// What a search does only once, such as opening and ending, is compiled by the third.
  private static final int SEARCHES = 3;

  /// With no memory to spare, a net leaves drops out, and the search must settle as a real one
  /// does.
  private static final long HEAP_BYTES = 0;

  private static final int ROUNDS = 5;

  /// These come before the dry run, by which time a backfill has reached every partition.
  private static final int EARLY_ROUNDS = 2;

  private static final int DRILLS_IN_A_ROUND = 4;
  private static final double ROUND_SECONDS = 0.5;

  private final Topology topology;
  private final PartitionHost partitions;
  private final PlanJobRunner clerk;
  private final Thread thread;

  JitWarmUp(Topology topology, PartitionHost partitions, PlanJobRunner clerk) {
    this.topology = topology;
    this.partitions = partitions;
    this.clerk = clerk;
    this.thread = Thread.ofPlatform().daemon().name("warm-up").start(this::run);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    boolean planner = topology.self().has(NodeRole.PLANNER);
    try {
      if (!planner || Runtime.getRuntime().availableProcessors() < AMPLE_CORES) {
        awaitDrops();
      }
      var drops = new WarmUpDropSource(topology.map().space());
      rehearse(drops, planner ? SITES : 1, 0);
      for (int search = 0; planner && search < SEARCHES; search++) {
        rehearse(drops, SITES, SEARCH_SECONDS);
      }
      awaitDrops();
      drill(0, EARLY_ROUNDS);
      if (topology.isFirstPlanner()) {
        rehearse(drops, USUAL_SITES, 0);
        rehearse(drops, USUAL_SITES, 0);
        present(clerk.runDry(USUAL_SITES, Deadline.after(0, System::nanoTime)));
      }
      drill(EARLY_ROUNDS, ROUNDS);
      log.info("Warmed up");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException e) {
      log.warn("The warm-up failed, so the first plan may be slow", e);
    }
  }

  private void awaitDrops() throws InterruptedException {
    while (topology.self().has(NodeRole.DATA) && partitions.dropsHeld() < DROPS_WORTH_IT) {
      Thread.sleep(BETWEEN_LOOKS);
    }
  }

  /// The pause lets the compiler catch up, so that the next round meets its work.
  private void drill(int fromRound, int toRound) throws IOException, InterruptedException {
    for (int round = fromRound; round < toRound; round++) {
      Deadline deadline = Deadline.after(ROUND_SECONDS, System::nanoTime);
      for (int drill = 0; drill < DRILLS_IN_A_ROUND && !deadline.passed(); drill++) {
        partitions.drill(round * DRILLS_IN_A_ROUND + drill);
      }
      Thread.sleep(BETWEEN_LOOKS);
    }
  }

  /// Plans for made-up drops, in this process.
  static PlanOutcome rehearse(WarmUpDropSource drops, int sites, double seconds)
      throws ArchiveUnavailableException {
    Question question = Question.of(sites, seconds).withThreads(THREADS);
    PlanOutcome outcome =
        new Planner(
                drops, PlanPublisher.ALONE, new NetCache(), HEAP_BYTES, InstantSource.system(), 0)
            .answer(question, Deadline.after(seconds, System::nanoTime), null, _ -> {});
    present(outcome);
    return outcome;
  }

  /// Takes a plan through every format on its way to a client.
  private static void present(PlanOutcome outcome) throws ArchiveUnavailableException {
    if (outcome instanceof PlanOutcome.Issued(Plan plan)) {
      PlanJobServer.rehearse(plan.question(), PlanArchive.rehearse(plan));
    }
  }
}
