package depot.cli.common;

import depot.runtime.Threads;
import java.io.IOException;

/// Runs a cleanup if the process is terminated, as by Ctrl-C, before this is closed.
public final class ShutdownCleanup implements AutoCloseable {
  private static final long TIMEOUT_MILLIS = 20_000;

  public interface Cleanup {
    void run() throws IOException, InterruptedException;
  }

  private final Thread hook;

  public ShutdownCleanup(Cleanup cleanup) {
    hook =
        Threads.addShutdownHook(
            "cleanup", () -> await(Thread.startVirtualThread(() -> attempt(cleanup))));
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException alreadyEnding) {
      // The cleanup caused the work to fail, so wait for it instead of reporting that failure.
      await(hook);
    }
  }

  private static void attempt(Cleanup cleanup) {
    try {
      cleanup.run();
    } catch (IOException | InterruptedException e) {
      System.err.println("depot: could not clean up: " + e.getMessage());
    }
  }

  private static void await(Thread thread) {
    try {
      thread.join(TIMEOUT_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
