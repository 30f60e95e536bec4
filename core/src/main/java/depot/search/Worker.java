package depot.search;

import java.util.concurrent.CompletableFuture;

/// One thread of another node, which a search may use. It runs one task at a time.
public interface Worker {
  /// Delivers a message to the worker's `TaskHost`, without blocking. The reply may fail, come late
  /// or never come. Cancelling it stops the work.
  CompletableFuture<byte[]> call(byte[] message);
}
