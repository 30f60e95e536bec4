package depot.search;

/// What an anytime search may spend.
public record Effort(int threads, Deadline deadline, long seed) {
  public Effort {
    if (threads < 1) {
      throw new IllegalArgumentException("threads must be at least 1, not " + threads);
    }
  }
}
