package depot.search.schedule;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;

/// The timing of one proof that is done in equal parts: whether the rest of it will end in time.
public final class ProofSchedule {
  /// The share of the time left that the rest of the proof may be expected to take.
  private static final double MAX_SHARE_OF_TIME_LEFT = 0.85;

  /// The same for an estimate from a sample, which leaves out the waits between parts.
  private static final double SAMPLED_SHARE_OF_TIME_LEFT = 0.8;

  /// A second attempt is counted on only with time for this many whole proofs.
  private static final double PROOFS_FOR_RETRY = 1.5;

  /// The time of a part is averaged over about this many.
  private static final int AVERAGED_PARTS = 4;

  private final Scheduler scheduler;
  private final int parts;
  private int done;
  private double partSeconds;

  public ProofSchedule(Scheduler scheduler, int parts) {
    this.scheduler = scheduler;
    this.parts = parts;
  }

  /// Runs a search of some regions, and returns the estimated time of a whole proof over the time
  /// that it may take. The search runs each region through the executor that it is given, so that
  /// idle threads do not count.
  ///
  /// @param scale the number of all regions over the number searched
  public static double sampledTimeRatio(
      Scheduler scheduler, double scale, Consumer<Executor> search) {
    var busySeconds = new DoubleAdder();
    search.accept(region -> busySeconds.add(scheduler.time(region)));
    double seconds = scale * busySeconds.sum() / scheduler.threads();
    return seconds
        / Math.max(Double.MIN_NORMAL, SAMPLED_SHARE_OF_TIME_LEFT * scheduler.secondsLeft());
  }

  /// Runs the next part, and times it.
  public <T> T time(Supplier<T> part) {
    Scheduler timer = scheduler.forSeconds(0);
    T result = part.get();
    partSeconds += (timer.secondsElapsed() - partSeconds) / Math.min(++done, AVERAGED_PARTS);
    return result;
  }

  /// The estimated time of the remaining parts over the time that they may take.
  public double timeRatio() {
    return (parts - done) * partSeconds / availableSeconds();
  }

  public boolean hasTimeForRetry() {
    return (parts - done + PROOFS_FOR_RETRY * parts) * partSeconds <= availableSeconds();
  }

  /// The remaining parts have been made cheaper by this factor.
  public void expectSpeedup(double factor) {
    partSeconds /= factor;
  }

  private double availableSeconds() {
    return MAX_SHARE_OF_TIME_LEFT * scheduler.secondsLeft();
  }
}
