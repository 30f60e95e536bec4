package depot.search;

import depot.geometry.Space;

/// The k-center problem that both searches work on.
public record Problem(Space space, int k, Siting siting) {
  public Problem {
    if (k < 1) {
      throw new IllegalArgumentException("k must be at least 1, not " + k);
    }
  }
}
