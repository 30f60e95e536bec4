package depot.spatial;

import depot.geometry.Space;

/// The allowances for rounding error in the searches. [Rounding] has those of published figures.
///
/// A chord is computed with a relative error of about 1e-15, from vectors that are each within
/// [Space#embeddingError] of the ideal one.
public final class Slack {
  /// A factor that covers the error of a few operations on one number.
  public static final double FEW_OPERATIONS = 1 + 1e-12;

  /// A factor that covers the error of sums and differences of chords. A proof searches balls this
  /// much wider than it claims.
  public static final double CHORD_SUM = 1 + 1e-9;

  /// A factor that covers the error of a constructed point, such as a centre that is meant to lie
  /// at exactly one radius from a drop.
  public static final double CONSTRUCTION = 1 + 1e-7;

  /// A site is placed for a radius this much shorter, so that it covers what it was placed to
  /// cover.
  public static final double STRICTLY_INSIDE = 1 - 1e-7;

  /// A relative margin above all of these, and above the rounding of any published figure. An
  /// independent check agrees with a comparison that holds by this much.
  public static final double CHECKABLE = 1e-6;

  /// The same for a certificate in three or four dimensions, where the work of the check grows
  /// faster as the margin shrinks.
  public static final double CHECKABLE_IN_VOLUME = 1e-4;

  private Slack() {}

  /// A chord widened by a factor, and by twice the error that the embedding gives its two ends.
  public static double widen(Space space, double chord, double factor) {
    return chord * factor + 4 * space.embeddingError();
  }

  /// The length by which a proof's angular sweep widens a ball. Rounding errs by some 1e-15 of the
  /// chord, and the embedding by under 20 times its error for any radius that the sweep accepts.
  public static double ofSweep(Space space, double chord) {
    return 1e-9 * chord + 100 * space.embeddingError();
  }

  /// Below this chord, the embedding's error is over a millionth of it.
  public static double minAccurateChord(Space space) {
    return 1e6 * space.embeddingError();
  }
}
