package depot.cluster.catalog;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/// When a node may look for the catalog's leader. From its start, and from each round that finds
/// none, until a leader answers, all its calls share one round at a time, at growing intervals.
///
/// The intervals go by the [spacing][ClusterMap#callSpacing], so a catalog that is down gets the
/// same number of calls a second from any number of nodes. See journal/bugs/catalog-stampede.md.
final class CatalogBackOff {
  /// In spacings, as are the next two.
  private static final double FIRST_PAUSE = 0.5;

  private static final double LONGEST_PAUSE = 2;
  private static final int HANDOVER_WAIT = 10;

  private static final Duration MAX_HANDOVER_WAIT = Duration.ofSeconds(10);

  private final Supplier<Duration> spacing;
  private final LongSupplier nanoClock;
  private final RandomGenerator random;

  /// Zero while the leader answers.
  private double pause;

  private long nextRoundNanos;
  private String interimLeader = "";
  private long interimSinceNanos;

  CatalogBackOff(Supplier<Duration> spacing, LongSupplier nanoClock, RandomGenerator random) {
    this.spacing = spacing;
    this.nanoClock = nanoClock;
    this.random = random;
    this.pause = FIRST_PAUSE;
    this.nextRoundNanos = nanoClock.getAsLong();
  }

  /// Whether the caller may begin a round now.
  synchronized boolean tryRound() {
    if (pause == 0) {
      return true;
    }
    boolean due = nanoClock.getAsLong() - nextRoundNanos >= 0;
    if (due) {
      pauseFor(Math.min(2 * pause, LONGEST_PAUSE));
    }
    return due;
  }

  synchronized void noteFailedRound() {
    if (pause == 0) {
      pauseFor(FIRST_PAUSE);
    }
  }

  synchronized void noteAnswer(String leader) {
    pause = 0;
    if (!leader.equals(interimLeader)) {
      interimLeader = "";
    }
  }

  /// Whether a leader that should hand over has had its time for that. If every node called it
  /// first, it might be too busy ever to do so.
  synchronized boolean hasKeptTheLead(String leader) {
    long now = nanoClock.getAsLong();
    if (!leader.equals(interimLeader)) {
      interimLeader = leader;
      interimSinceNanos = now;
    }
    return now - interimSinceNanos
        >= Math.min(HANDOVER_WAIT * spacing.get().toNanos(), MAX_HANDOVER_WAIT.toNanos());
  }

  private void pauseFor(double spacings) {
    pause = spacings;
    double jittered = spacings * random.nextDouble(0.5, 1.5);
    nextRoundNanos = nanoClock.getAsLong() + (long) (jittered * spacing.get().toNanos());
  }
}
