package depot.lab.faults.rig;

import java.time.Duration;
import java.util.random.RandomGenerator;

/// The state of the network in one direction between two machines, as TCP lets a program see it.
///
/// @param cut nothing passes; what was sent arrives once the link is healed, if anyone still waits
/// @param refusing new connections in this direction hang, while those made the other way work
/// @param delay the most that a packet is held; it is held for at least half of it
/// @param loss the share of packets that must be sent again
public record FaultyLink(boolean cut, boolean refusing, Duration delay, double loss) {
  public static final FaultyLink SOUND = new FaultyLink(false, false, Duration.ZERO, 0);
  public static final FaultyLink CUT = new FaultyLink(true, false, Duration.ZERO, 0);
  public static final FaultyLink FIREWALLED = new FaultyLink(false, true, Duration.ZERO, 0);

  private static final Duration FIRST_RETRANSMISSION = Duration.ofMillis(200);

  /// Far fewer than a kernel's fifteen, so that lossy links also break connections.
  private static final int MAX_RETRANSMISSIONS = 4;

  public static FaultyLink slow(Duration delay) {
    return new FaultyLink(false, false, delay, 0);
  }

  public static FaultyLink lossy(double loss) {
    return new FaultyLink(false, false, Duration.ZERO, loss);
  }

  /// How long one packet takes, or -1 if its connection gives up.
  long transitNanos(RandomGenerator random) {
    long nanos = (long) (delay.toNanos() * random.nextDouble(0.5, 1));
    for (int losses = 0; random.nextDouble() < loss; losses++) {
      if (losses == MAX_RETRANSMISSIONS) {
        return -1;
      }
      nanos += FIRST_RETRANSMISSION.toNanos() << losses;
    }
    return nanos;
  }
}
