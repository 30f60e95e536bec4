package depot.lab.benchmark;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;

/// Sends small batches to one partition over plain HTTP, at a rate that no reply changes, and never
/// sends one again. One thread and no HTTP library: it must outrun the node on a single core.
final class OpenLoopClient implements AutoCloseable {
  private static final int DROPS_PER_BATCH = 20;
  private static final Pattern CONTENT_LENGTH = Pattern.compile("Content-Length: (\\d+)");

  /// What became of the batches of one run.
  static final class Outcomes {
    final DoubleStream.Builder savedSeconds = DoubleStream.builder();
    final DoubleStream.Builder refusedSeconds = DoubleStream.builder();
    long saved;

    /// With 429 or 503, and `Retry-After`.
    long refused;

    long failed;

    /// Were due while all the allowed connections were waiting.
    long unsent;
  }

  private static final class Connection {
    final SocketChannel channel;
    final int node;
    final ByteBuffer reply = ByteBuffer.allocate(2048);
    long dueNanos;

    Connection(SocketChannel channel, int node) {
      this.channel = channel;
      this.node = node;
    }
  }

  private final Selector selector = Selector.open();
  private final String prefix = UUID.randomUUID().toString();
  private final List<Deque<Connection>> idle = new ArrayList<>();
  private final List<URI> nodes;
  private final String afterPath;
  private long sent;
  private int inFlight;

  /// @param nodes are used in turn
  OpenLoopClient(List<URI> nodes) throws IOException {
    this.nodes = nodes;
    nodes.forEach(_ -> idle.add(new ArrayDeque<>()));
    var random = new Random(1);
    var body = new StringBuilder("lat,lon\n");
    for (int i = 0; i < DROPS_PER_BATCH; i++) {
      body.append(random.nextFloat(39, 41))
          .append(',')
          .append(random.nextFloat(-76, -74))
          .append('\n');
    }
    String token = System.getenv("DEPOT_TOKEN");
    afterPath =
        " HTTP/1.1\r\nHost: localhost\r\n%sContent-Type: text/csv\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(
                token == null ? "" : "Authorization: Bearer " + token + "\r\n",
                body.length(),
                body);
  }

  /// @param perSecond infinite for a closed loop, which keeps `maxInFlight` batches under way
  Outcomes run(double perSecond, int maxInFlight, double seconds) throws IOException {
    var outcomes = new Outcomes();
    long start = System.nanoTime();
    long due = 0;
    for (long now = start; now - start < seconds * 1e9; now = System.nanoTime()) {
      if (Double.isInfinite(perSecond)) {
        for (int room = maxInFlight - inFlight; room > 0; room--) {
          send(now, outcomes);
        }
      } else {
        for (; due < (now - start) * perSecond / 1e9; due++) {
          if (inFlight < maxInFlight) {
            send(start + (long) (due * 1e9 / perSecond), outcomes);
          } else {
            outcomes.unsent++;
          }
        }
      }
      selector.select(key -> receive((Connection) key.attachment(), outcomes), 1);
    }
    return outcomes;
  }

  private void send(long dueNanos, Outcomes outcomes) throws IOException {
    int node = (int) (sent++ % nodes.size());
    Connection connection = idle.get(node).pollLast();
    if (connection == null) {
      connection = connect(node);
    }
    connection.dueNanos = dueNanos;
    inFlight++;
    String request = "PUT /v1/partitions/0/batches/" + prefix + "-" + sent + afterPath;
    try {
      // A request is far smaller than a socket's buffer, so it is written whole.
      connection.channel.write(ByteBuffer.wrap(request.getBytes(US_ASCII)));
    } catch (IOException closed) {
      discard(connection, outcomes);
    }
  }

  private Connection connect(int node) throws IOException {
    URI url = nodes.get(node);
    var channel = SocketChannel.open(new InetSocketAddress(url.getHost(), url.getPort()));
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    var connection = new Connection(channel, node);
    channel.register(selector, SelectionKey.OP_READ, connection);
    return connection;
  }

  private void receive(Connection connection, Outcomes outcomes) {
    try {
      if (connection.channel.read(connection.reply) < 0) {
        throw new IOException("closed");
      }
    } catch (IOException closed) {
      discard(connection, outcomes);
      return;
    }
    var reply = new String(connection.reply.array(), 0, connection.reply.position(), US_ASCII);
    int headerEnd = reply.indexOf("\r\n\r\n");
    Matcher length = CONTENT_LENGTH.matcher(reply);
    if (headerEnd < 0
        || !length.find()
        || reply.length() < headerEnd + 4 + Integer.parseInt(length.group(1))) {
      return;
    }
    double seconds = (System.nanoTime() - connection.dueNanos) / 1e9;
    if (reply.startsWith("HTTP/1.1 200")) {
      outcomes.saved++;
      outcomes.savedSeconds.add(seconds);
    } else if (reply.contains("Retry-After:")) {
      outcomes.refused++;
      outcomes.refusedSeconds.add(seconds);
    } else {
      outcomes.failed++;
    }
    connection.reply.clear();
    inFlight--;
    idle.get(connection.node).addLast(connection);
  }

  private void discard(Connection connection, Outcomes outcomes) {
    if (!idle.get(connection.node).remove(connection)) {
      inFlight--;
      outcomes.failed++;
    }
    try {
      connection.channel.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() throws IOException {
    for (SelectionKey key : selector.keys()) {
      key.channel().close();
    }
    selector.close();
  }
}
