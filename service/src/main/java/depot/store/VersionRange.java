package depot.store;

import java.util.Comparator;

/// The batches after version `from`, up to and including version `to`.
record VersionRange(long from, long to) implements Comparable<VersionRange> {
  static final VersionRange NONE = new VersionRange(0, 0);

  private static final Comparator<VersionRange> ORDER =
      Comparator.comparingLong(VersionRange::from).thenComparingLong(VersionRange::to);

  VersionRange {
    if (from < 0 || to < from) {
      throw new IllegalArgumentException(
          "versions from %s to %s are not a range".formatted(from, to));
    }
  }

  long batches() {
    return to - from;
  }

  @Override
  public int compareTo(VersionRange other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return from + "-" + to;
  }
}
