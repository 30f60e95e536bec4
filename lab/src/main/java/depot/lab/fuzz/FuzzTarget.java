package depot.lab.fuzz;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;

/// A parser of outside or stored bytes, and its contract: it accepts an input, or throws the
/// exception that it documents, and either way it allocates little.
///
/// A target for a parser that its package hides lives in that package, though in this module.
///
/// @param seeds real encodings, all of which it accepts
public record FuzzTarget(
    String name, Class<? extends Exception> refusal, Parser parser, Callable<List<byte[]>> seeds) {
  static final int MAX_INPUT_BYTES = 16 << 10;

  /// Garbage included. Some readers take a few buffers of 4 MB, whatever they are given.
  private static final long MAX_ALLOCATED_BYTES = 64 << 20;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /// Reads the bytes, and uses what it read as the service would.
  public interface Parser {
    void parse(byte[] input) throws Exception;
  }

  /// For what must hold of whatever a parser accepts.
  public static void require(boolean holds, String promise) {
    if (!holds) {
      throw new AssertionError("broken: " + promise);
    }
  }

  /// Treats a log entry as a leader does. One that is valid, and then throws when it is applied,
  /// would stop every replica.
  public static void applyIfValid(byte[] entry, Consumer<byte[]> validate, Parser apply) {
    try {
      validate.accept(entry);
    } catch (IllegalArgumentException neverAppended) {
      return;
    }
    try {
      apply.parse(entry);
    } catch (Exception e) {
      throw new AssertionError("a valid entry was not answered", e);
    }
  }

  /// Says whether the parser accepted the input. Whatever this throws is a bug.
  boolean accepts(byte[] input) throws Exception {
    try {
      parser.parse(input.clone());
      return true;
    } catch (Exception failure) {
      if (refusal.isInstance(failure)) {
        return false;
      }
      throw failure;
    }
  }

  /// Checks the parser's whole contract, including its allocation.
  void check(byte[] input) throws Exception {
    // A first try also pays for the classes that it loads.
    if (allocatedFor(input) > MAX_ALLOCATED_BYTES) {
      long bytes = allocatedFor(input);
      require(bytes <= MAX_ALLOCATED_BYTES, "%s bytes took %s".formatted(input.length, bytes));
    }
  }

  /// The inputs that once showed a bug, kept in the repository.
  List<Path> findings() throws IOException {
    Path directory = Path.of(System.getProperty("depot.root", ""), "lab", "findings", name);
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  private long allocatedFor(byte[] input) throws Exception {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    accepts(input);
    return THREADS.getCurrentThreadAllocatedBytes() - before;
  }
}
