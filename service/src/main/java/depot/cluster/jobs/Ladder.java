package depot.cluster.jobs;

import depot.cluster.archive.CertificateCodec;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.ServiceRules;
import depot.plan.Settings;
import depot.search.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// Unpublished plans for the schedule's question with other values of k, its *rungs*. A what-if for
/// any k takes its sites from the rung below and its bound from the one above. See
/// journal/decisions/what-ifs.md. Safe for threads.
final class Ladder {
  /// With fewer sites, one second of search is nearly as good.
  private static final int MIN_SITES = 500;

  /// Each rung has this many times the sites of the last, which costs a what-if 2% of its factor.
  private static final double STEP = 1.04;

  /// These reach from under half of the schedule's k to over 1.5 times it.
  private static final int STEPS_DOWN = 18;

  private static final int STEPS_UP = 11;

  /// The first rung is for the bounds of local what-ifs, which need a little more weight.
  private static final double FIRST_STEPS = 0.5;

  /// The rungs take at most one part in so many of the heap.
  private static final int HEAP_DIVISOR = 12;

  /// A rung is made again after this long, if the drops have changed.
  private static final Duration MAX_AGE = Duration.ofHours(6);

  /// One whose factor is this far above the median is made once more at once.
  private static final double MAX_FACTOR_EXCESS = 0.015;

  /// @param plan absent if the question had no answer
  private record Rung(Optional<Plan> plan, Coverage cut, Deadline fresh, int tries) {}

  private final long maxBytes;
  private final Map<Integer, Rung> byK = new TreeMap<>();
  private Optional<Question> scheduled = Optional.empty();

  Ladder(long heapBytes) {
    maxBytes = heapBytes / HEAP_DIVISOR;
  }

  synchronized List<Plan> rungs() {
    return byK.values().stream().flatMap(rung -> rung.plan.stream()).toList();
  }

  /// The question of the rung that is to be made next, if any is. Wide gaps are filled first.
  ///
  /// @param schedule the rungs of another question are forgotten
  synchronized Optional<Question> next(Question schedule, Coverage now) {
    Optional<Question> plain = Optional.of(schedule).filter(Ladder::suits).map(Ladder::plainPart);
    if (!plain.equals(scheduled)) {
      byK.clear();
      scheduled = plain;
    }
    if (plain.isEmpty()) {
      return Optional.empty();
    }
    boolean hasRoom = bytes() < maxBytes;
    double maxFactor = medianFactor() + MAX_FACTOR_EXCESS;
    List<Integer> ks = valuesOfK(schedule.k());
    return ks.stream()
        .filter(k -> hasRoom && !byK.containsKey(k))
        .findFirst()
        .or(() -> ks.stream().filter(k -> isDueAgain(k, now, maxFactor)).findFirst())
        .map(k -> plain.get().withK(k));
  }

  /// @param made is kept unless a fresh rung is better
  /// @param begun when its search began
  synchronized void put(int k, Optional<Plan> made, Coverage cut, Deadline begun) {
    Rung old = byK.get(k);
    if (old == null || old.fresh.passed()) {
      byK.put(k, new Rung(made, cut, begun.fromNow((double) MAX_AGE.toSeconds()), 1));
    } else {
      Optional<Plan> better =
          made.filter(it -> old.plan.stream().allMatch(other -> it.factor() < other.factor()))
              .or(old::plan);
      byK.put(k, new Rung(better, old.cut, old.fresh, old.tries + 1));
    }
  }

  private boolean isDueAgain(int k, Coverage now, double maxFactor) {
    Rung rung = byK.get(k);
    return rung != null
        && (rung.fresh.passed()
            ? !rung.cut.entries().equals(now.entries())
            : rung.tries == 1 && rung.plan.filter(it -> it.factor() > maxFactor).isPresent());
  }

  private static boolean suits(Question schedule) {
    return schedule.kind() == Question.Kind.PLAN
        && schedule.k() >= MIN_SITES
        && schedule.rules().equals(ServiceRules.DEFAULT)
        && schedule.settings().ofSeries().equals(Settings.DEFAULT);
  }

  private static Question plainPart(Question schedule) {
    return Question.sites(schedule.k())
        .withScope(schedule.scope())
        .withFixed(schedule.fixed())
        .withSiting(schedule.siting());
  }

  /// In the order in which they are made: every eighth step, then every fourth, and so on.
  private static List<Integer> valuesOfK(int k) {
    var steps = new ArrayList<>(List.of(FIRST_STEPS));
    IntStream.rangeClosed(-STEPS_DOWN, STEPS_UP)
        .filter(step -> step != 0)
        .boxed()
        .sorted(
            Comparator.comparingInt((Integer step) -> -coarseness(step))
                .thenComparingInt(Math::abs))
        .forEach(step -> steps.add((double) step));
    return steps.stream()
        .map(step -> (int) Math.round(k * Math.pow(STEP, step)))
        .filter(sites -> sites <= Question.MAX_SITES)
        .toList();
  }

  /// The ends come with the coarsest, since no k beyond the last rung gains anything.
  private static int coarseness(int step) {
    return step == -STEPS_DOWN || step == STEPS_UP
        ? Integer.SIZE
        : Integer.numberOfTrailingZeros(step);
  }

  private long bytes() {
    return rungs().stream().mapToLong(it -> CertificateCodec.sizeBytes(it.certificate())).sum();
  }

  private double medianFactor() {
    double[] factors = rungs().stream().mapToDouble(Plan::factor).sorted().toArray();
    return factors.length == 0 ? 0 : factors[factors.length / 2];
  }
}
