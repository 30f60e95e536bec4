package depot.cluster.rpc;

import depot.search.Deadline;
import java.time.Duration;

/// How long calls between nodes may take, each with its reason.
///
/// These are upper limits. A call that is made for a caller gets the lesser of its limit and that
/// caller's remaining time: see [#within].
public final class Timeouts {
  /// A small call that is answered from memory or after one commit. It is about as long as an
  /// election, so by the time that a paused leader is given up, it has a successor.
  public static final Duration CALL = Duration.ofSeconds(2);

  /// Opening a connection, a ping, or reading a page from disk. A lost SYN is sent again after 1 s,
  /// and this leaves time for that.
  public static final Duration SLOW_CALL = Duration.ofSeconds(3);

  /// A live node answers a small call within this time, unless its machine is starved. After it,
  /// the caller turns to another node, or does without an optional answer.
  public static final Duration SUSPECT_AFTER = Duration.ofMillis(500);

  /// The same for a ping, which the `FailureDetector` lengthens where live nodes have been slower.
  /// It adds to the lateness of a plan that meets a paused node.
  public static final Duration PING = Duration.ofMillis(300);

  /// A node is pinged once a call to it has taken this long, if another could take the call.
  public static final Duration PING_AFTER = Duration.ofMillis(100);

  /// The same for a hub of a [Crowd]. It outlasts a handshake and a commit across zones, or every
  /// node would add a ping, and a second connection, to each of its calls.
  public static final Duration PING_HUB_AFTER = Duration.ofMillis(400);

  /// Between a slow pin's checks whether its leader is suspected. They cost no call.
  public static final Duration ABANDON_CHECK = Duration.ofMillis(50);

  /// A suspected planner is left once a poll has taken this long. That outlasts its usual pauses
  /// for garbage collection, since a successor costs far more than another replica.
  public static final Duration SILENT_PLANNER = Duration.ofMillis(750);

  /// Asking a replica who leads.
  public static final Duration LEADER_HINT = Duration.ofMillis(300);

  /// How long a question about a running plan request is held in the hope of its final state.
  public static final Duration LONG_POLL = Duration.ofMillis(250);

  /// The share of a caller's remaining time that the callee is given. The rest is for the reply, so
  /// that a partial result or a reason arrives before the caller gives up.
  private static final double CALLEE_SHARE = 0.95;

  private static final long TRANSFER_BYTES_PER_MILLISECOND = 20_000;
  private static final long QUESTION_BYTES_PER_MILLISECOND = 4_000;
  private static final int SLOW_TRANSFER_FACTOR = 8;

  private Timeouts() {}

  /// The time after which moving a plan's body counts as slow, and another node is tried.
  public static Duration transfer(long bytes) {
    return SUSPECT_AFTER.plusMillis(bytes / TRANSFER_BYTES_PER_MILLISECOND);
  }

  /// The time after which moving a plan's body is given up. Every disk may be slow at once.
  public static Duration slowTransfer(long bytes) {
    return transfer(bytes).multipliedBy(SLOW_TRANSFER_FACTOR);
  }

  /// A call to a planner. See also [#SILENT_PLANNER].
  public static Duration plannerCall(long questionBytes) {
    return LONG_POLL
        .plus(SUSPECT_AFTER.multipliedBy(3))
        .plusMillis(questionBytes / QUESTION_BYTES_PER_MILLISECOND);
  }

  /// How much longer a planner may be silent, by the time that its plan has left. A needless
  /// takeover discards the stages under way, while an early pause makes no plan late. A plan that
  /// is late already is probably on starved machines, where a successor would do no better.
  public static Duration plannerPatience(double secondsLeft) {
    double seconds = Math.clamp(Math.max((secondsLeft - 2) / 5, -secondsLeft - 0.5), 0, 1.5);
    return Duration.ofMillis((long) (1e3 * seconds));
  }

  /// The lesser of a limit and the time left.
  public static Duration within(Deadline deadline, Duration limit) {
    Duration left = deadline.timeLeft();
    return left.compareTo(limit) < 0 ? left : limit;
  }

  /// The deadline of a callee whose caller waits for this long from now.
  public static Deadline forCallee(Duration callersTimeout) {
    return Deadline.after(CALLEE_SHARE * callersTimeout.toNanos() / 1e9, System::nanoTime);
  }

  /// A deadline on the system's monotonic clock.
  public static Deadline after(Duration timeout) {
    return Deadline.after(timeout.toNanos() / 1e9, System::nanoTime);
  }
}
