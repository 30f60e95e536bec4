package depot.raft.transport;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import depot.runtime.LargeHandshakes;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.thirdparty.io.netty.buffer.ByteBuf;
import org.apache.ratis.thirdparty.io.netty.buffer.ByteBufAllocator;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoop;
import org.apache.ratis.thirdparty.io.netty.channel.RecvByteBufAllocator;
import org.apache.ratis.thirdparty.io.netty.channel.ServerChannel;
import org.apache.ratis.thirdparty.io.netty.channel.ServerChannelRecvByteBufAllocator;
import org.apache.ratis.thirdparty.io.netty.channel.socket.SocketChannel;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioServerSocketChannel;
import org.jspecify.annotations.Nullable;

/// Bounds the connections to the replication port on which no call has been authenticated. They
/// would otherwise take all of the process's file descriptors, which its replicas need too.
///
/// The oldest of the address with the most are closed, so a new connection is always accepted. Each
/// is read only [a little at a time][UnprovenReads], since the thread that parses it carries the
/// heartbeats too.
final class UnprovenConnections {
  static final int MAX_CONNECTIONS = 512;
  static final int BYTES_PER_TURN = 1024;

  /// Choosing takes a pass over them all, so each pass closes several.
  private static final int CLOSED_AT_ONCE = 16;

  private record Ends(@Nullable SocketAddress remote, @Nullable SocketAddress local) {}

  private record Connection(Ends ends, InetAddress from, UnprovenReads reads) {}

  private static final class ShortReads extends RecvByteBufAllocator.DelegatingHandle {
    private final UnprovenReads reads;

    @SuppressWarnings("deprecation") // Netty's own method takes this type.
    ShortReads(RecvByteBufAllocator.Handle usual, UnprovenReads reads) {
      super(usual);
      this.reads = reads;
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator buffers) {
      return reads.isProven() ? super.allocate(buffers) : buffers.ioBuffer(BYTES_PER_TURN);
    }

    @Override
    public boolean continueReading() {
      return reads.isProven() && super.continueReading();
    }
  }

  /// The oldest first.
  private final Map<Ends, Connection> connections = new LinkedHashMap<>();

  private final Map<EventLoop, UnprovenReads.Turns> turns = new ConcurrentHashMap<>();
  private final LargeHandshakes handshakes = new LargeHandshakes();

  /// A listening channel that reports what it accepts.
  ServerChannel newListener() {
    var listener = new NioServerSocketChannel();
    // One in a round, so that a connection has had several turns before it is the oldest.
    listener
        .config()
        .setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(1));
    listener
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                var channel = (SocketChannel) accepted;
                var reads =
                    new UnprovenReads(
                        channel,
                        loop -> turns.computeIfAbsent(loop, UnprovenReads.Turns::new),
                        handshakes);
                var sizes =
                    new ShortReads(channel.config().getRecvByteBufAllocator().newHandle(), reads);
                channel.config().setRecvByteBufAllocator(() -> sizes);
                channel.pipeline().addFirst(reads);
                admit(context, channel, reads);
              }
            });
    return listener;
  }

  /// Exempts a connection from now on.
  synchronized void proven(@Nullable SocketAddress remote, @Nullable SocketAddress local) {
    Optional.ofNullable(connections.remove(new Ends(remote, local)))
        .ifPresent(connection -> connection.reads().markProven());
  }

  /// The next handler gives the connection its event loop. From then on it can be closed, and may
  /// be proven at any moment, so it must be listed by then.
  private void admit(ChannelHandlerContext context, SocketChannel channel, UnprovenReads reads) {
    InetSocketAddress remote = channel.remoteAddress();
    if (remote == null) {
      context.fireChannelRead(channel);
      return;
    }
    var added =
        new Connection(new Ends(remote, channel.localAddress()), remote.getAddress(), reads);
    List<Connection> evicted = add(added);
    context.fireChannelRead(channel);
    evicted.forEach(connection -> connection.reads().closeAtOnce());
    var _ = channel.closeFuture().addListener(_ -> remove(added));
  }

  private synchronized List<Connection> add(Connection added) {
    connections.put(added.ends(), added);
    if (connections.size() <= MAX_CONNECTIONS) {
      return List.of();
    }
    List<Connection> ofOneAddress =
        Collections.max(
            connections.values().stream()
                .collect(groupingBy(Connection::from, LinkedHashMap::new, toList()))
                .values(),
            Comparator.comparingInt(List::size));
    List<Connection> evicted = ofOneAddress.stream().limit(CLOSED_AT_ONCE).toList();
    evicted.forEach(this::remove);
    return evicted;
  }

  private synchronized void remove(Connection connection) {
    connections.remove(connection.ends(), connection);
  }
}
