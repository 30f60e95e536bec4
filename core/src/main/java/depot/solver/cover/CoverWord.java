package depot.solver.cover;

/// What a [CoverState] knows of one drop, packed into a word so that one atomic addition changes
/// it.
///
/// ```
/// | sum of the covering sites' indices: 21 | number of covering sites: 21 | weight: 22 |
/// ```
///
/// The sum may overflow. It is read only when there is one site, and then it is that site's index.
final class CoverWord {
  private static final int COUNT_SHIFT = 22;
  private static final int SITE_SHIFT = 43;

  /// Leaves room for the additions of racing threads.
  static final int MAX_WEIGHT = 1 << (COUNT_SHIFT - 4);

  /// A fixed depot counts twice, so that its drops never count towards a site's loss.
  static final long FIXED_DEPOT_INCREMENT = 2L << COUNT_SHIFT;

  private CoverWord() {}

  static int weight(long word) {
    return (int) (word & ((1L << COUNT_SHIFT) - 1));
  }

  static int count(long word) {
    return (int) ((word & ((1L << SITE_SHIFT) - 1)) >>> COUNT_SHIFT);
  }

  /// The site that covers the drop, if the count is one.
  static int owner(long word) {
    return (int) (word >>> SITE_SHIFT);
  }

  /// What a site adds to the words of the drops that it covers.
  static long increment(int site) {
    return ((long) site << SITE_SHIFT) | (1L << COUNT_SHIFT);
  }
}
