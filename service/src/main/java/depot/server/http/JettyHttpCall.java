package depot.server.http;

import depot.files.StrictGzipInputStream;
import depot.formats.RequestIntegrity;
import depot.runtime.Timing;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.zip.ZipException;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Fields;
import org.jspecify.annotations.Nullable;

/// A request from Jetty, whose body is read in bounded time and memory.
final class JettyHttpCall implements HttpCall, AutoCloseable {

  private static final int PROBE_BYTES = 256;
  private static final int INFLATED_PIECE_BYTES = 16 << 10;
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MIN_PROBE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long MIN_BYTES_PER_SECOND = 32 << 10;
  private static final long MAX_DISCARDED_BYTES = 256 << 20;

  private final Request request;
  private final Map<String, String> pathValues;
  private final Caller caller;
  private final Credentials credentials;
  private final BodyMemoryLimit budget;
  private final Optional<BatchAllowance> allowance;
  private Optional<BatchAllowance.Turn> turn = Optional.empty();
  private final long startNanos = System.nanoTime();
  private @Nullable BodyBuffer body;
  private boolean started;
  private boolean ended;
  private boolean broken;

  // The state of clientDisconnected, guarded by this.
  private boolean mayProbe;
  private long probedNanos = startNanos;
  private boolean clientLeft;
  private boolean pipelined;

  /// @param allowance present if the body is a batch
  JettyHttpCall(
      Request request,
      Map<String, String> pathValues,
      Caller caller,
      Credentials credentials,
      BodyMemoryLimit budget,
      Optional<BatchAllowance> allowance) {
    this.allowance = allowance;
    this.request = request;
    this.pathValues = pathValues;
    this.caller = caller;
    this.credentials = credentials;
    this.budget = budget;
  }

  @Override
  public String path(String name) {
    return Objects.requireNonNull(pathValues.get(name), name);
  }

  @Override
  public Optional<String> query(String name) {
    return Optional.ofNullable(parameters().getValue(name));
  }

  @Override
  public List<String> queryNames() {
    return parameters().stream()
        .flatMap(field ->
            Collections.nCopies(Math.max(1, field.getValues().size()), field.getName()).stream())
        .toList();
  }

  private Fields parameters() {
    try {
      return Request.extractQueryParameters(request);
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
    return caller.has(Permission.ADMIN);
  }

  @Override
  public boolean has(Permission permission) {
    return caller.has(permission);
  }

  @Override
  public Optional<Aliases> aliases() {
    return credentials
        .secret()
        .filter(_ -> !has(Permission.EXPORT) && !isAdministrator())
        .map(Aliases::new);
  }

  @Override
  public Optional<Set<String>> readablePlanNames() {
    return credentials.readablePlanNames(caller);
  }

  @Override
  public byte[] body(int limitBytes) {
    String encoding = header("Content-Encoding").orElse("identity").toLowerCase(Locale.ROOT);
    if (!encoding.matches("identity|gzip|x-gzip")) {
      throw new ProblemException(415, "a body is plain or gzipped, not " + encoding);
    }
    // RFC 9110, section 14.5.
    if (request.getMethod().equals("PUT") && header("Content-Range").isPresent()) {
      throw new ProblemException(
          400, "a PUT is sent whole, so it has no Content-Range. Nothing was done");
    }
    if (request.getLength() > limitBytes) {
      throw tooLong(limitBytes);
    }
    int maxBytes = request.getLength() >= 0 ? (int) request.getLength() : limitBytes;
    var buffer = new BodyBuffer(budget, maxBytes);
    body = buffer;
    try {
      read(
          Timing.Http.BODY_GRACE.toNanos(),
          bytes -> {
            if (bytes.remaining() > limitBytes - buffer.length()) {
              throw tooLong(limitBytes);
            }
            buffer.append(bytes);
            if (!ended
                && System.nanoTime() - startNanos > Timing.Http.MAX_ARRIVAL_IN_MEMORY.toNanos()) {
              buffer.releaseMemory();
            }
          });
      allowProbes(true);
      byte[] sent = buffer.finish(System.nanoTime() - startNanos);
      requireUndamaged(sent);
      return inItsTurn(encoding.equals("identity") ? sent : gunzip(sent, buffer, limitBytes));
    } catch (IOException e) {
      throw new ProblemException(503, "this node cannot keep the body in a temporary file: " + e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ProblemException(503, "this node is stopping");
    }
  }

  private byte[] inItsTurn(byte[] whole) throws InterruptedException {
    if (allowance.isPresent()) {
      turn = allowance.get().take(path("p"), whole.length, Timing.Http.BATCH_TURN_TIMEOUT);
      if (turn.isEmpty()) {
        throw new ProblemException(
            429,
            "this node is short of processor time, and has not taken the batch. Send it again under the same id");
      }
    }
    return whole;
  }

  /// A 408, as for a body that was cut off: clients send it again, which they don't after a 400.
  private void requireUndamaged(byte[] sent) {
    boolean withQuery = header(RequestIntegrity.PATH_HEADER).orElse("").contains("?");
    String path = withQuery ? request.getHttpURI().getPathQuery() : request.getHttpURI().getPath();
    String digests =
        String.join(",", request.getHeaders().getValuesList(RequestIntegrity.DIGEST_HEADER));
    if (!digests.isBlank() && !RequestIntegrity.statesDigest(digests)) {
      throw new ProblemException(
          400,
          "the request's %s has no digest that is checked; send 'sha-256=:BASE64:'. Nothing was done"
              .formatted(RequestIntegrity.DIGEST_HEADER));
    }
    if (!RequestIntegrity.matchesDigest(digests, sent)
        || !RequestIntegrity.matchesPath(header(RequestIntegrity.PATH_HEADER).orElse(path), path)) {
      throw new ProblemException(
          408,
          "the request does not match its %s or %s, so it was damaged on its way. Nothing was done: send it again"
              .formatted(RequestIntegrity.DIGEST_HEADER, RequestIntegrity.PATH_HEADER));
    }
  }

  /// The limit and the budget apply to the inflated body too, as it grows.
  private byte[] gunzip(byte[] gzip, BodyBuffer compressed, int limitBytes)
      throws IOException, InterruptedException {
    var inflated = new BodyBuffer(budget, limitBytes);
    body = inflated;
    try (compressed;
        var in = StrictGzipInputStream.of(new ByteArrayInputStream(gzip))) {
      var piece = new byte[INFLATED_PIECE_BYTES];
      for (int count; (count = in.read(piece)) >= 0; ) {
        if (count > limitBytes - inflated.length()) {
          throw tooLong(limitBytes);
        }
        inflated.append(ByteBuffer.wrap(piece, 0, count));
      }
    } catch (ZipException | EOFException bad) {
      throw new ProblemException(400, "the body's gzip is damaged or cut off");
    }
    return inflated.finish(System.nanoTime() - startNanos);
  }

  /// Jetty does not read from a connection while its request is being answered, so this does. A
  /// byte that it finds belongs to a pipelined request, which the client must then send again.
  @Override
  public synchronized boolean clientDisconnected() {
    if (mayProbe && !clientLeft && System.nanoTime() - probedNanos >= MIN_PROBE_GAP_NANOS) {
      probedNanos = System.nanoTime();
      socketOf(request).renewSlice();
      try {
        int count = endPointOf(request).fill(BufferUtil.allocate(PROBE_BYTES));
        clientLeft = count < 0;
        pipelined |= count > 0;
      } catch (IOException reset) {
        clientLeft = true;
      }
    }
    return clientLeft;
  }

  private synchronized void allowProbes(boolean allowed) {
    mayProbe = allowed;
  }

  private synchronized boolean isReusable() {
    return ended && !pipelined && !clientLeft;
  }

  static EndPoint endPointOf(Request request) {
    return request.getConnectionMetaData().getConnection().getEndPoint();
  }

  static SlicedEndPoint socketOf(Request request) {
    return (SlicedEndPoint) ConnectionTable.socketOf(endPointOf(request));
  }

  /// Reads and discards the unread rest of the body, since many clients do not read the reply until
  /// they have sent everything. Returns whether the connection can be used again.
  boolean discardRest() {
    boolean neverSent = !started && header("Expect").isPresent();
    if (!ended && !broken && !neverSent && request.getLength() <= MAX_DISCARDED_BYTES) {
      try {
        read(Timing.Http.BODY_GRACE.toNanos() / 10, _ -> {});
      } catch (ProblemException | IOException e) {
        return false;
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return false;
      }
    }
    return isReusable();
  }

  /// Receives each piece of a body, and periodically an empty one while nothing arrives.
  private interface Sink {
    void accept(ByteBuffer bytes) throws IOException, InterruptedException;
  }

  private void read(long graceNanos, Sink sink) throws IOException, InterruptedException {
    started = true;
    long start = System.nanoTime();
    long received = 0;
    while (!ended && received <= MAX_DISCARDED_BYTES) {
      socketOf(request).giveWayIfDue();
      long earnedNanos = TimeUnit.SECONDS.toNanos(received) / MIN_BYTES_PER_SECOND;
      Content.Chunk chunk = next(start + graceNanos + earnedNanos, received, sink);
      try {
        ended = chunk.isLast();
        received += chunk.remaining();
        sink.accept(chunk.getByteBuffer());
      } finally {
        chunk.release();
      }
    }
  }

  private Content.Chunk next(long deadlineNanos, long received, Sink sink)
      throws IOException, InterruptedException {
    broken = true;
    Content.Chunk chunk;
    while ((chunk = request.read()) == null) {
      StrangerTurns.endCurrent();
      var more = new CountDownLatch(1);
      request.demand(more::countDown);
      while (!more.await(
          Math.min(POLL_NANOS, deadlineNanos - System.nanoTime()), TimeUnit.NANOSECONDS)) {
        if (deadlineNanos - System.nanoTime() <= 0) {
          throw new ProblemException(
              408, "the body came too slowly: %s bytes so far".formatted(received));
        }
        sink.accept(BufferUtil.EMPTY_BUFFER);
      }
    }
    if (Content.Chunk.isFailure(chunk)) {
      // Not a 400, which tells a client not to send it again: this node's own stop may be the
      // cause.
      throw new ProblemException(408, "the body was cut off after %s bytes".formatted(received));
    }
    broken = false;
    return chunk;
  }

  private static ProblemException tooLong(int limitBytes) {
    return new ProblemException(413, "the body is longer than %s bytes".formatted(limitBytes));
  }

  @Override
  public void close() {
    allowProbes(false);
    turn.ifPresent(BatchAllowance.Turn::end);
    releaseBody();
  }

  @Override
  public void releaseBody() {
    if (body != null) {
      body.close();
    }
  }
}
