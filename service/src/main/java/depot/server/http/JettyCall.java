package depot.server.http;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;

/// A request from Jetty, whose body is read in bounded time and memory.
final class JettyCall implements Call, AutoCloseable {
  /// A body claims its share of the budget only once this much has come, so clients that announce a
  /// lot and send little cannot starve the rest.
  private static final int FREE_BYTES = 16 << 10;

  /// A body gets this long, and a second more for each [#SLOWEST_BYTES_A_SECOND] that has come.
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long SLOWEST_BYTES_A_SECOND = 32 << 10;
  private static final long LARGEST_DISCARDED_BYTES = 256 << 20;

  private final Request request;
  private final Map<String, String> pathValues;
  private final Caller caller;
  private final BodyBudget budget;
  private int share;
  private byte[] body = new byte[0];
  private int length;
  private boolean started;
  private boolean ended;
  private boolean broken;

  JettyCall(Request request, Map<String, String> pathValues, Caller caller, BodyBudget budget) {
    this.request = request;
    this.pathValues = pathValues;
    this.caller = caller;
    this.budget = budget;
  }

  @Override
  public String path(String name) {
    return Objects.requireNonNull(pathValues.get(name), name);
  }

  @Override
  public Optional<String> query(String name) {
    try {
      return Optional.ofNullable(Request.extractQueryParameters(request).getValue(name));
    } catch (IllegalArgumentException | IllegalStateException | HttpException.RuntimeException e) {
      throw new ProblemException(400, "the query is malformed: " + e.getMessage());
    }
  }

  @Override
  public Optional<String> header(String name) {
    return Optional.ofNullable(request.getHeaders().get(name));
  }

  @Override
  public boolean isAdministrator() {
    return caller.has(Duty.ADMIN);
  }

  @Override
  public byte[] body(int limitBytes) {
    if (request.getLength() > limitBytes) {
      throw tooLong(limitBytes);
    }
    read(GRACE_NANOS, bytes -> append(bytes, limitBytes));
    byte[] whole = length == body.length ? body : Arrays.copyOf(body, length);
    body = new byte[0];
    return whole;
  }

  private void append(ByteBuffer bytes, int limitBytes) {
    int count = bytes.remaining();
    long needed = (long) length + count;
    if (needed > limitBytes) {
      throw tooLong(limitBytes);
    }
    if (needed > body.length) {
      long whole =
          request.getLength() >= 0 ? request.getLength() : Math.min(2 * needed, limitBytes);
      resize((int) (needed <= FREE_BYTES ? Math.min(whole, FREE_BYTES) : whole));
    }
    bytes.get(body, length, count);
    length += count;
  }

  private void resize(int bytes) {
    try {
      share = bytes > FREE_BYTES ? budget.grow(share, bytes) : 0;
    } catch (InterruptedException e) {
      throw stopping();
    }
    body = Arrays.copyOf(body, bytes);
  }

  /// Reads and drops what the route left, since many clients look at no reply until they have sent
  /// everything. Returns whether the connection can be used again.
  boolean discardRest() {
    boolean neverSent = !started && header("Expect").isPresent();
    if (!ended && !broken && !neverSent && request.getLength() <= LARGEST_DISCARDED_BYTES) {
      try {
        read(GRACE_NANOS / 10, _ -> {});
      } catch (ProblemException e) {
        return false;
      }
    }
    return ended;
  }

  private void read(long graceNanos, Consumer<ByteBuffer> sink) {
    started = true;
    long start = System.nanoTime();
    long received = 0;
    while (!ended && received <= LARGEST_DISCARDED_BYTES) {
      long earnedNanos = TimeUnit.SECONDS.toNanos(received) / SLOWEST_BYTES_A_SECOND;
      Content.Chunk chunk = next(start + graceNanos + earnedNanos, received);
      try {
        ended = chunk.isLast();
        received += chunk.remaining();
        sink.accept(chunk.getByteBuffer());
      } finally {
        chunk.release();
      }
    }
  }

  private Content.Chunk next(long deadlineNanos, long received) {
    broken = true;
    Content.Chunk chunk;
    while ((chunk = request.read()) == null) {
      var more = new CountDownLatch(1);
      request.demand(more::countDown);
      try {
        if (!more.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
          throw new ProblemException(
              408, "the body came too slowly: %s bytes so far".formatted(received));
        }
      } catch (InterruptedException e) {
        throw stopping();
      }
    }
    if (Content.Chunk.isFailure(chunk)) {
      throw new ProblemException(
          chunk.isLast() ? 400 : 408, "the body broke off after %s bytes".formatted(received));
    }
    broken = false;
    return chunk;
  }

  private static ProblemException tooLong(int limitBytes) {
    return new ProblemException(413, "the body is longer than %s bytes".formatted(limitBytes));
  }

  private static ProblemException stopping() {
    Thread.currentThread().interrupt();
    return new ProblemException(503, "this node is stopping");
  }

  @Override
  public void close() {
    forgetBody();
  }

  @Override
  public void forgetBody() {
    body = new byte[0];
    budget.release(share);
    share = 0;
  }
}
