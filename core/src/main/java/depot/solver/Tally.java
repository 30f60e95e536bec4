package depot.solver;

/// What a [Cover] knows of one drop, packed into a word so that one atomic addition changes it.
///
/// ```
/// | sum of the covering sites' indices: 21 | number of covering sites: 21 | weight: 22 |
/// ```
///
/// The sum may overflow. It is read only when there is one site, and then it is that site's index.
final class Tally {
  private static final int COUNT_SHIFT = 22;
  private static final int SITE_SHIFT = 43;

  /// Leaves room for the additions of racing threads.
  static final int HEAVIEST = 1 << (COUNT_SHIFT - 4);

  /// A fixed depot counts twice, so that its drops are never at stake in a move.
  static final long OF_A_FIXED_DEPOT = 2L << COUNT_SHIFT;

  private Tally() {}

  static int weight(long tally) {
    return (int) (tally & ((1L << COUNT_SHIFT) - 1));
  }

  static int count(long tally) {
    return (int) ((tally & ((1L << SITE_SHIFT) - 1)) >>> COUNT_SHIFT);
  }

  /// The site that covers the drop, if the count is one.
  static int owner(long tally) {
    return (int) (tally >>> SITE_SHIFT);
  }

  /// What a site adds to the tallies of the drops that it covers.
  static long of(int site) {
    return ((long) site << SITE_SHIFT) | (1L << COUNT_SHIFT);
  }
}
