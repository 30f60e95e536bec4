package depot.server;

import depot.cluster.archive.Archive;
import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.catalog.Role;
import depot.cluster.catalog.Topology;
import depot.cluster.planning.Clerk;
import depot.cluster.planning.Desk;
import depot.plan.Outcome;
import depot.plan.Plan;
import depot.plan.Publisher;
import depot.plan.Question;
import depot.plan.planner.Planner;
import depot.plan.survey.Rehearsal;
import depot.search.Deadline;
import java.time.Duration;
import java.time.InstantSource;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Has the JVM load and compile the code of a plan before anybody waits for one. It costs processor
/// time and resident memory, so a node that holds little stays cold. See journal/first-plan.md.
final class WarmUp implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
  private static final long DROPS_WORTH_IT = 500_000;

  /// A planner with this many cores has some to spare, and does not wait for drops.
  private static final int AMPLE_CORES = 8;

  private static final int SITES = 300;
  private static final int USUAL_SITES = 2_000;
  private static final int THREADS = 4;
  private static final double SEARCH_SECONDS = 1.5;

  private final Topology topology;
  private final LongSupplier dropsHeld;
  private final Clerk clerk;
  private final Thread thread;

  WarmUp(Topology topology, LongSupplier dropsHeld, Clerk clerk) {
    this.topology = topology;
    this.dropsHeld = dropsHeld;
    this.clerk = clerk;
    this.thread = Thread.ofPlatform().daemon().name("warm-up").start(this::run);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    boolean planner = topology.self().has(Role.PLANNER);
    try {
      if (!planner || Runtime.getRuntime().availableProcessors() < AMPLE_CORES) {
        awaitDrops();
      }
      var drops = new Rehearsal(topology.map().space());
      rehearse(drops, SITES, 0);
      rehearse(drops, SITES, planner ? SEARCH_SECONDS : 0);
      awaitDrops();
      if (topology.isFirstPlanner()) {
        present(clerk.runDry(USUAL_SITES, Deadline.after(0, System::nanoTime)));
        rehearse(drops, USUAL_SITES, 0);
        rehearse(drops, USUAL_SITES, 0);
      }
      log.info("Warmed up");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (ArchiveUnavailableException | RuntimeException e) {
      log.warn("The warm-up failed, so the first plan may be slow", e);
    }
  }

  private void awaitDrops() throws InterruptedException {
    while (topology.self().has(Role.DATA) && dropsHeld.getAsLong() < DROPS_WORTH_IT) {
      Thread.sleep(BETWEEN_LOOKS);
    }
  }

  /// Plans for made-up drops, in this process.
  private static void rehearse(Rehearsal drops, int sites, double seconds)
      throws ArchiveUnavailableException {
    Question question = Question.of(sites, seconds).withThreads(THREADS);
    present(
        new Planner(drops, Publisher.ALONE, InstantSource.system(), 0)
            .answer(question, Deadline.after(seconds, System::nanoTime), null, _ -> {}));
  }

  /// Takes a plan through every format on its way to a client.
  private static void present(Outcome outcome) throws ArchiveUnavailableException {
    if (outcome instanceof Outcome.Issued(Plan plan)) {
      Desk.rehearse(plan.question(), Archive.rehearse(plan));
    }
  }
}
