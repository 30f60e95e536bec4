package depot.server;

import depot.cluster.archive.Archive;
import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.catalog.Role;
import depot.cluster.catalog.Topology;
import depot.cluster.planning.Desk;
import depot.plan.Outcome;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Rehearsal;
import depot.search.Deadline;
import java.time.Duration;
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
  private static final int FIRST_PLANS = 3;
  private static final double SEARCH_SECONDS = 1.5;

  private final Topology topology;
  private final LongSupplier dropsHeld;
  private final Thread thread;

  WarmUp(Topology topology, LongSupplier dropsHeld) {
    this.topology = topology;
    this.dropsHeld = dropsHeld;
    this.thread = Thread.ofPlatform().daemon().name("warm-up").start(this::run);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    boolean planner = topology.self().has(Role.PLANNER);
    boolean eager = planner && Runtime.getRuntime().availableProcessors() >= AMPLE_CORES;
    try {
      while (!eager && dropsHeld.getAsLong() < DROPS_WORTH_IT) {
        Thread.sleep(BETWEEN_LOOKS);
      }
      var drops = new Rehearsal(topology.map().space());
      for (int plan = 0; plan < FIRST_PLANS; plan++) {
        rehearse(drops, 0);
      }
      if (planner) {
        rehearse(drops, SEARCH_SECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (ArchiveUnavailableException | RuntimeException e) {
      log.warn("The warm-up failed, so the first plan may be slow", e);
    }
  }

  private static void rehearse(Rehearsal drops, double seconds) throws ArchiveUnavailableException {
    Question question = Question.of(SITES, seconds).withThreads(2);
    Deadline deadline = Deadline.after(seconds, System::nanoTime);
    if (drops.answer(question, deadline) instanceof Outcome.Issued(Plan plan)) {
      Desk.rehearse(question, Archive.rehearse(plan));
    }
  }
}
