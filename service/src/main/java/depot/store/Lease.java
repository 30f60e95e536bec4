package depot.store;

import depot.plan.survey.Holding;
import java.util.List;

/// Keeps the segments of a holding mapped, whatever becomes of their files, until it is closed. For
/// one thread.
public final class Lease implements AutoCloseable {
  private final Holding holding;
  private List<Run> held;

  Lease(Holding holding, List<Run> held) {
    this.holding = holding;
    this.held = held;
  }

  public Holding holding() {
    return holding;
  }

  @Override
  public void close() {
    held.forEach(Run::release);
    held = List.of();
  }
}
