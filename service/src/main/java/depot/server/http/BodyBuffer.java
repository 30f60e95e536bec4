package depot.server.http;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import depot.runtime.Timing;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Collects one request's body. It is charged to the [BodyMemoryLimit] as it arrives, whatever
/// length was announced. A body that is slow, or finds no memory free, goes to a temporary file and
/// waits for memory only when it is complete. So slow clients hold no memory that others could use.
final class BodyBuffer implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(BodyBuffer.class);

  /// A body up to this size is not charged, so small requests are served even under overload.
  private static final int MAX_UNCHARGED_BYTES = 16 << 10;

  private static final int GROWTH_FACTOR = 4;

  /// The JDK copies through a native buffer as large as each read or write.
  private static final int FILE_CHUNK_BYTES = 64 << 10;

  private final BodyMemoryLimit budget;
  private final int maxBytes;
  private byte[] memory = new byte[0];
  private @Nullable FileChannel file;
  private int length;
  private int memoryShare;
  private int diskShare;

  /// @param maxBytes the announced length, or else the route's limit
  BodyBuffer(BodyMemoryLimit budget, int maxBytes) {
    this.budget = budget;
    this.maxBytes = maxBytes;
  }

  int length() {
    return length;
  }

  /// @throws ProblemException 429 if there is room neither in memory nor on disk
  void append(ByteBuffer bytes) throws IOException, InterruptedException {
    int count = bytes.remaining();
    if (file == null && length + count > memory.length && !grow(length + count)) {
      moveToFile();
    }
    if (file == null) {
      bytes.get(memory, length, count);
    } else {
      write(file, bytes);
    }
    length += count;
  }

  /// Releases the memory of a body that is still arriving, by moving it to a file.
  void releaseMemory() throws IOException {
    if (memoryShare > 0) {
      moveToFile();
    }
  }

  /// The whole body, which stays charged until [#close].
  ///
  /// @throws ProblemException 429 if no memory comes free
  byte[] finish(long arrivalNanos) throws IOException, InterruptedException {
    if (file == null) {
      byte[] whole = length == memory.length ? memory : Arrays.copyOf(memory, length);
      memory = new byte[0];
      return whole;
    }
    var timeout =
        Duration.ofNanos(
            Math.clamp(
                arrivalNanos,
                Timing.Http.MIN_BODY_MEMORY_WAIT.toNanos(),
                Timing.Http.MAX_BODY_MEMORY_WAIT.toNanos()));
    if (!charge(length, timeout)) {
      throw noRoom();
    }
    var whole = new byte[length];
    for (int done = 0; done < length; ) {
      int count =
          file.read(ByteBuffer.wrap(whole, done, Math.min(length - done, FILE_CHUNK_BYTES)), done);
      if (count < 0) {
        throw new EOFException("the file has %s of %s bytes".formatted(done, length));
      }
      done += count;
    }
    deleteFile();
    return whole;
  }

  private boolean grow(int needed) throws InterruptedException {
    long wanted =
        needed <= MAX_UNCHARGED_BYTES ? MAX_UNCHARGED_BYTES : (long) GROWTH_FACTOR * needed;
    int capacity = (int) Math.min(wanted, maxBytes);
    if (capacity > MAX_UNCHARGED_BYTES && !charge(capacity, Duration.ZERO)) {
      return false;
    }
    memory = Arrays.copyOf(memory, capacity);
    return true;
  }

  private boolean charge(int bytes, Duration timeout) throws InterruptedException {
    int share = budget.shareFor(bytes);
    if (!budget.takeMemory(share - memoryShare, timeout)) {
      return false;
    }
    memoryShare = share;
    return true;
  }

  /// On Unix the file has no name once it is open, so not even a crash leaves it behind.
  private void moveToFile() throws IOException {
    file = FileChannel.open(Files.createTempFile("depot-body", ""), READ, WRITE, DELETE_ON_CLOSE);
    for (int done = 0; done < length; done += FILE_CHUNK_BYTES) {
      write(file, ByteBuffer.wrap(memory, done, Math.min(length - done, FILE_CHUNK_BYTES)));
    }
    freeMemory();
  }

  private void write(FileChannel target, ByteBuffer bytes) throws IOException {
    if (!budget.takeDisk(bytes.remaining())) {
      throw noRoom();
    }
    diskShare += bytes.remaining();
    while (bytes.hasRemaining()) {
      target.write(bytes);
    }
  }

  private static ProblemException noRoom() {
    return new ProblemException(
        429, "this node has no room for the request's body now; send it again later");
  }

  private void freeMemory() {
    memory = new byte[0];
    budget.releaseMemory(memoryShare);
    memoryShare = 0;
  }

  private void deleteFile() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      log.warn("The temporary file of a request's body did not close: {}", e.toString());
    }
    file = null;
    budget.releaseDisk(diskShare);
    diskShare = 0;
  }

  @Override
  public void close() {
    freeMemory();
    deleteFile();
  }
}
