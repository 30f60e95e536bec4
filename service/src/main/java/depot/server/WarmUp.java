package depot.server;

import depot.cluster.archive.Archive;
import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Role;
import depot.cluster.catalog.Topology;
import depot.cluster.planning.Desk;
import depot.plan.Outcome;
import depot.plan.Plan;
import depot.plan.Publisher;
import depot.plan.Question;
import depot.plan.planner.Planner;
import depot.plan.survey.Drops;
import depot.plan.survey.Rehearsal;
import depot.search.Deadline;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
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
  private final Supplier<Drops> cluster;
  private final Thread thread;

  WarmUp(Topology topology, LongSupplier dropsHeld, Supplier<Drops> cluster) {
    this.topology = topology;
    this.dropsHeld = dropsHeld;
    this.cluster = cluster;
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
      rehearse(planner ? SEARCH_SECONDS : 0);
      awaitDrops();
      if (isFirstPlanner()) {
        runDry();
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

  /// It gets every question for as long as it is idle.
  private boolean isFirstPlanner() {
    List<Member> planners = topology.map().membersWith(Role.PLANNER);
    return !planners.isEmpty() && planners.getFirst().id().equals(topology.self().id());
  }

  /// Plans for made-up drops, in this process.
  private void rehearse(double lastSeconds) throws ArchiveUnavailableException {
    var drops = new Rehearsal(topology.map().space());
    for (double seconds : new double[] {0, 0, lastSeconds}) {
      Question question = Question.of(SITES, seconds).withThreads(THREADS);
      if (answer(drops, question) instanceof Outcome.Issued(Plan plan)) {
        Desk.rehearse(question, Archive.rehearse(plan));
      }
    }
  }

  /// Plans for the real drops, which takes every node through its part. Nothing is published.
  private void runDry() {
    answer(cluster.get(), Question.of(USUAL_SITES, 0));
  }

  private static Outcome answer(Drops drops, Question question) {
    return new Planner(drops, Publisher.ALONE, InstantSource.system(), 0)
        .answer(question, Deadline.after(question.seconds(), System::nanoTime), null, _ -> {});
  }
}
