package depot.planner;

import depot.cut.Cut;
import depot.plan.Certificate;
import depot.planner.HelpingPlanners.Ending;
import depot.planner.HelpingPlanners.Times;
import depot.search.Deadline;
import depot.spatial.Rounding;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/// What the [HelpingPlanners] have found for one task. Safe to share between threads.
final class HelperResults implements HelpingPlanners.Listener {
  /// A helper ends this long before its results are needed. A certificate of some megabytes takes
  /// several round trips between zones.
  static final Times DELIVERY = new Times(0.2, 0.4);

  /// How soon a wait notices that the question was withdrawn.
  private static final long POLL_MILLIS = 10;

  /// One helper's best.
  record Result(String planner, SearchDraft draft, boolean isAudited) {}

  private final SearchTask task;
  private final SearchContext context;
  private final Deadline due;
  private final Deadline boundDue;
  private final SortedMap<String, Result> results = new TreeMap<>();
  private final Set<String> working = new HashSet<>();
  private volatile boolean anyFinished;
  private volatile double radius = Double.POSITIVE_INFINITY;
  private volatile double bound;

  private HelperResults(SearchTask task, SearchContext context, Times times) {
    this.task = task;
    this.context = context;
    this.due = context.deadline().fromNow(times.sitesSeconds());
    this.boundDue = context.deadline().fromNow(times.boundSeconds());
  }

  /// @param times until the results are needed
  static HelperResults ask(
      HelpingPlanners helpers, SearchTask task, Times times, SearchContext context) {
    var results = new HelperResults(task, context, times);
    helpers.ask(task, times.minus(DELIVERY), results::knownBound, results);
    return results;
  }

  @Override
  public synchronized void asked(String planner) {
    working.add(planner);
  }

  @Override
  public synchronized void found(String planner, SearchDraft latest) {
    if (!latest.cut().entries().equals(task.cut().entries())) {
      throw new IllegalArgumentException("%s has searched another cut".formatted(planner));
    }
    Certificate certificate = latest.certificate();
    Result before = results.put(planner, new Result(planner, latest, false));
    if (before == null || latest.radius() < before.draft().radius()) {
      context.timer().note("%s radius".formatted(planner), latest.radius());
    }
    if (certificate.lowerBound()
        > (before == null ? 0 : before.draft().certificate().lowerBound())) {
      context.timer().note("%s bound".formatted(planner), certificate.lowerBound());
    }
    radius = Math.min(radius, latest.radius());
    bound = Math.max(bound, certificate.lowerBound());
  }

  @Override
  public synchronized void ended(String planner, Ending ending) {
    context.timer().note(planner + (ending == Ending.GIVEN_UP ? " gave up" : " finished"));
    working.remove(planner);
    anyFinished |= ending != Ending.GIVEN_UP;
    results.computeIfPresent(
        planner, (_, last) -> new Result(planner, last.draft(), ending == Ending.AUDITED));
    notifyAll();
  }

  /// Until the sites are needed; 0 if no helper is at work.
  synchronized double secondsLeft() {
    return working.isEmpty() ? 0 : due.secondsLeft();
  }

  /// Whether some helper's search has run to its end.
  boolean isAnyFinished() {
    return anyFinished;
  }

  synchronized boolean haveAllGivenUp() {
    return working.isEmpty() && !anyFinished;
  }

  /// Whether these results and the planner's own prove the factor at which a search may stop.
  boolean areGoodEnough() {
    double least = Math.min(radius, context.best().radius());
    return Rounding.factorUp(Rounding.radiusUp(least), knownBound())
        <= context.model().targetFactor();
  }

  /// Waits for the sites, and returns all that there is by then.
  synchronized List<Result> await() {
    awaitUntil(due::passed);
    return List.copyOf(results.values());
  }

  /// Waits for the certificates, and returns the best, if it holds on a final cut.
  ///
  /// @param limit ends the wait sooner
  Optional<Certificate> awaitCertificate(Cut cut, Deadline limit) {
    if (!hasHelpers() || !cut.descendsFrom(task.cut())) {
      return Optional.empty();
    }
    synchronized (this) {
      awaitUntil(() -> boundDue.passed() || limit.passed());
      // Every new drop is a new centre for a certificate of centres at drops.
      return results.values().stream()
          .map(result -> result.draft().certificate())
          .filter(certificate -> certificate.centres() == Certificate.Centres.ANYWHERE)
          .max(Comparator.comparingDouble(Certificate::lowerBound));
    }
  }

  private synchronized boolean hasHelpers() {
    return !working.isEmpty() || !results.isEmpty();
  }

  /// Also ends once no helper is at work, or no better result is needed.
  private synchronized void awaitUntil(BooleanSupplier isOver) {
    try {
      while (!working.isEmpty() && !isOver.getAsBoolean() && !areGoodEnough()) {
        wait(POLL_MILLIS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the question was withdrawn");
    }
  }

  private double knownBound() {
    return Math.max(bound, context.best().bound().radius());
  }
}
