package depot.search;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/// A span of time on a monotonic clock, which a caller may also end early. Tests pass a clock that
/// ticks when it is read, which makes a search's work independent of the machine's speed.
public record Deadline(
    LongSupplier clock, long startNanos, long endNanos, BooleanSupplier cancelled) {
  /// Its clock stands still.
  public static final Deadline NEVER = after(1, () -> 0);

  public static Deadline after(double seconds, LongSupplier nanoClock) {
    long now = nanoClock.getAsLong();
    return new Deadline(nanoClock, now, now + nanos(seconds), () -> false);
  }

  /// A span from now on the same clock, whether or not it outlasts this one.
  public Deadline fromNow(double seconds) {
    return after(seconds, clock).orWhen(cancelled);
  }

  /// The same start with a later end, or an earlier one if `seconds` is negative.
  public Deadline extendedBy(double seconds) {
    return new Deadline(clock, startNanos, endNanos + nanos(seconds), cancelled);
  }

  /// The same start, with an end that many seconds after it.
  public Deadline endingAfter(double seconds) {
    return new Deadline(clock, startNanos, startNanos + nanos(seconds), cancelled);
  }

  /// The same span, moved back in time: part of it was spent elsewhere.
  public Deadline begunAgo(double seconds) {
    return new Deadline(clock, startNanos - nanos(seconds), endNanos - nanos(seconds), cancelled);
  }

  public Deadline orWhen(BooleanSupplier reason) {
    return new Deadline(
        clock, startNanos, endNanos, () -> cancelled.getAsBoolean() || reason.getAsBoolean());
  }

  public boolean passed() {
    return secondsLeft() == 0;
  }

  public double secondsLeft() {
    return cancelled.getAsBoolean() ? 0 : Math.max(0, (endNanos - clock.getAsLong()) / 1e9);
  }

  public Duration timeLeft() {
    return Duration.ofNanos(nanos(secondsLeft()));
  }

  public double secondsElapsed() {
    return (clock.getAsLong() - startNanos) / 1e9;
  }

  /// How much of the span has gone, from 0 to 1.
  public double fraction() {
    double left = secondsLeft();
    return left == 0 ? 1 : Math.max(0, 1 - left * 1e9 / (endNanos - startNanos));
  }

  private static long nanos(double seconds) {
    return (long) (seconds * 1e9);
  }
}
