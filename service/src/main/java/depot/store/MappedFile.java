package depot.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/// A file that is mapped for reading. A large one is mapped twice, once without read-ahead.
///
/// A query touches a few pages in each megabyte, so with read-ahead it reads the whole file. That
/// warms the page cache while the files fit in it. Once they do not, it would recur with each
/// query. See journal/decisions/large-partitions.md.
final class MappedFile implements AutoCloseable {
  /// A net touches most pages of a smaller run anyway.
  static final long MIN_BYTES_TO_MAP_TWICE = 64 << 20;

  /// The same on Linux and macOS.
  private static final int MADV_RANDOM = 1;

  /// Of all the open files of this process.
  private static final AtomicLong mappedBytes = new AtomicLong();

  /// Its class is loaded only once there is a large file.
  private static final class PageCache {
    /// Half of what the heap leaves of the machine or the container. Logs and merges need the rest.
    static final long BYTES_FOR_RUNS =
        (ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
                - Runtime.getRuntime().maxMemory())
            / 2;
  }

  final MemorySegment sequential;
  final MemorySegment random;
  private final Arena arena;

  @SuppressWarnings("MustBeClosedChecker") // See close.
  MappedFile(Path path) throws IOException {
    arena = Arena.ofShared();
    try (var file = FileChannel.open(path)) {
      sequential = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
      random =
          isMappedTwice()
              ? withoutReadAhead(
                  file.map(FileChannel.MapMode.READ_ONLY, 0, sequential.byteSize(), arena))
              : sequential;
    } catch (IOException | RuntimeException | InternalError failure) {
      arena.close();
      throw failure;
    }
    mappedBytes.addAndGet(sequential.byteSize());
  }

  boolean isMappedTwice() {
    return sequential.byteSize() >= MIN_BYTES_TO_MAP_TWICE;
  }

  /// Whether look-ups should now use [#random].
  boolean outgrowsMemory() {
    return isMappedTwice() && mappedBytes.get() > PageCache.BYTES_FOR_RUNS;
  }

  @Override
  public void close() {
    mappedBytes.addAndGet(-sequential.byteSize());
    arena.close();
  }

  /// It is only advice, so a refusal is ignored.
  @SuppressWarnings("restricted")
  private static MemorySegment withoutReadAhead(MemorySegment bytes) throws IOException {
    Linker linker = Linker.nativeLinker();
    MemorySegment madvise = linker.defaultLookup().find("madvise").orElse(null);
    if (madvise != null) {
      try {
        var _ =
            (int)
                linker
                    .downcallHandle(
                        madvise, FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT))
                    .invokeExact(bytes, bytes.byteSize(), MADV_RANDOM);
      } catch (Throwable failure) {
        throw new IOException("madvise cannot be called", failure);
      }
    }
    return bytes;
  }
}
