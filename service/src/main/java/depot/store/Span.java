package depot.store;

import java.util.Comparator;

/// The batches after version `from`, up to and including version `to`.
record Span(long from, long to) implements Comparable<Span> {
  static final Span NONE = new Span(0, 0);

  private static final Comparator<Span> ORDER =
      Comparator.comparingLong(Span::from).thenComparingLong(Span::to);

  Span {
    if (from < 0 || to < from) {
      throw new IllegalArgumentException("versions from %s to %s".formatted(from, to));
    }
  }

  long batches() {
    return to - from;
  }

  @Override
  public int compareTo(Span other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return from + "-" + to;
  }
}
