package depot.cluster.archive;

import depot.cluster.catalog.Catalog;
import java.time.Duration;
import java.util.Optional;

/// The plan chain at its least obliging: every command applies twice, to a state that has been
/// through a checkpoint in between.
public final class FakeCatalog implements Catalog {
  private PlanChain chain = new PlanChain();

  @Override
  public synchronized Optional<byte[]> submit(String ledger, byte[] command, Duration timeout) {
    chain.apply(command);
    byte[] saved = chain.save();
    chain = new PlanChain();
    chain.restore(saved);
    return Optional.of(chain.apply(command));
  }
}
