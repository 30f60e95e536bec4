package depot.bound;

import depot.geometry.Vectors;
import depot.search.Deadline;
import java.util.List;

/// The shave of a whole volume, in instalments, at a radius that gives way when time or weight runs
/// short.
///
/// A proof that ends late or too light is worth nothing, and samples foretell its cost only
/// roughly. But a region that is safe for one radius is safe for any shorter one, and a slightly
/// shorter radius is far cheaper in both. So after each instalment the *room*, by which the
/// programme's balls are wider than those proved, is widened to what the rest can afford.
record PacedProof(BoxOracle oracle, int k) {
  private static final int INSTALMENTS = 16;

  /// The part of the time left that the rest of the proof may be expected to take.
  private static final double OF_TIME_LEFT = 0.85;

  /// A proof's cost falls at least with the cube of the room.
  private static final double RESPONSE = 0.25;

  private static final double GREATEST_STEP = 1.3;

  /// Weights that overload no closed ball of the programme's radius over 1 + `room`.
  record Proved(Shaved shaved, double room) {}

  /// The side of a box that is shaved as if it were one ball.
  static double finest(double radius, double room) {
    return 0.1 * room * radius;
  }

  /// @param radius that of the programme's balls
  Proved shave(Weighted rows, double radius, double firstRoom) {
    double room = firstRoom;
    List<Box> regions = oracle.regions(rows, radius / (1 + room));
    Weighted shaved = rows.rounded();
    Vectors balls = VectorList.join(oracle.space(), List.of());
    double seconds = 0;
    double loss = 0;
    for (int done = 1; done <= INSTALMENTS; done++) {
      List<Box> part =
          regions.subList(
              (done - 1) * regions.size() / INSTALMENTS, done * regions.size() / INSTALMENTS);
      Deadline began = oracle.loop().deadline().fromNow(0);
      Inspection found = oracle.shave(shaved, radius / (1 + room), finest(radius, room), part);
      balls = VectorList.concat(balls, found.balls());
      seconds += (began.secondsElapsed() - seconds) / Math.min(done, 4);
      loss += (found.risk() - loss) / Math.min(done, 4);
      int left = INSTALMENTS - done;
      double strain = strain(left * seconds, left * loss, INSTALMENTS * seconds, shaved);
      if (strain > 1) {
        double step = Math.min(GREATEST_STEP, StrictMath.pow(strain, RESPONSE));
        room *= step;
        seconds /= StrictMath.pow(step, 1 / RESPONSE);
        loss /= StrictMath.pow(step, 1 / RESPONSE);
      }
    }
    return new Proved(new Shaved(shaved, balls), room);
  }

  /// By how many times the rest of the proof would overdraw the time or the weight. Weight may run
  /// out while there is time for a second proof, which loses far less.
  private double strain(double seconds, double loss, double wholeSeconds, Weighted shaved) {
    double affordable = OF_TIME_LEFT * oracle.loop().deadline().secondsLeft();
    double surplus = shaved.total() - k;
    boolean lastChance = seconds + 1.5 * wholeSeconds > affordable && surplus > 0;
    return Math.max(seconds / affordable, lastChance ? loss / surplus : 0);
  }
}
