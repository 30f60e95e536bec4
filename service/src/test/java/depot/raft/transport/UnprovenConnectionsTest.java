package depot.raft.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.thirdparty.io.netty.bootstrap.ServerBootstrap;
import org.apache.ratis.thirdparty.io.netty.buffer.ByteBuf;
import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelFactory;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelOption;
import org.apache.ratis.thirdparty.io.netty.channel.ServerChannel;
import org.apache.ratis.thirdparty.io.netty.channel.SimpleChannelInboundHandler;
import org.junit.jupiter.api.Test;

class UnprovenConnectionsTest {
  private static final int MESSAGE_BYTES = 1 << 20;

  private final Semaphore receivedBytes = new Semaphore(0);
  private final AtomicInteger mostBytesInATurn = new AtomicInteger();

  @Test
  void aConnectionIsReadALittleAtATimeUntilItIsProven() throws Exception {
    var unproven = new UnprovenConnections();
    ChannelFactory<ServerChannel> listeners = unproven::newListener;
    try (NettyResources network = NettyResources.create();
        var socket = new Socket()) {
      Channel listener =
          new ServerBootstrap()
              .group(network.loop())
              .channelFactory(listeners)
              .childHandler(new Counter())
              .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
              .sync()
              .channel();
      socket.connect(listener.localAddress());

      send(socket);
      assertThat(mostBytesInATurn).hasValueLessThanOrEqualTo(UnprovenConnections.BYTES_PER_TURN);

      unproven.proven(socket.getLocalSocketAddress(), socket.getRemoteSocketAddress());
      send(socket);
      assertThat(mostBytesInATurn).hasValueGreaterThan(UnprovenConnections.BYTES_PER_TURN);
    }
  }

  /// The thread that reads a connection may be at its first call before the one that accepted it
  /// has gone on.
  @Test
  void aProofCountsAsSoonAsTheConnectionIsHandedOn() throws Exception {
    var unproven = new UnprovenConnections();
    ChannelFactory<ServerChannel> listeners = unproven::newListener;
    var quickReader =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object accepted) {
            var channel = (Channel) accepted;
            unproven.proven(channel.remoteAddress(), channel.localAddress());
            context.fireChannelRead(channel);
          }
        };
    try (NettyResources network = NettyResources.create();
        var socket = new Socket()) {
      socket.connect(
          new ServerBootstrap()
              .group(network.loop())
              .channelFactory(listeners)
              .handler(quickReader)
              .childHandler(new Counter())
              .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
              .sync()
              .channel()
              .localAddress());

      send(socket);

      assertThat(mostBytesInATurn).hasValueGreaterThan(UnprovenConnections.BYTES_PER_TURN);
    }
  }

  @Test
  void aStrangerIsNotReadWhileItsRepliesAreUnsent() throws Exception {
    var unproven = new UnprovenConnections();
    ChannelFactory<ServerChannel> listeners = unproven::newListener;
    var talker = new Talker();
    try (NettyResources network = NettyResources.create();
        var socket = new Socket()) {
      socket.setReceiveBufferSize(1024);
      socket.setSoTimeout(60_000);
      socket.connect(
          new ServerBootstrap()
              .group(network.loop())
              .channelFactory(listeners)
              .childOption(ChannelOption.SO_SNDBUF, 1024)
              .childHandler(talker)
              .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
              .sync()
              .channel()
              .localAddress());

      socket.getOutputStream().write(new byte[4 * UnprovenConnections.BYTES_PER_TURN]);
      socket.getInputStream().skipNBytes(4 * Talker.REPLY_BYTES);

      assertThat(talker.mostUnsent).hasValue(1);
    }
  }

  /// Answers each piece with more than the sockets hold.
  private static final class Talker extends SimpleChannelInboundHandler<ByteBuf> {
    static final int REPLY_BYTES = 64 << 10;

    final AtomicInteger mostUnsent = new AtomicInteger();
    private int unsent;

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      mostUnsent.accumulateAndGet(++unsent, Math::max);
      var _ =
          context
              .writeAndFlush(context.alloc().buffer().writeZero(REPLY_BYTES))
              .addListener(_ -> unsent--);
    }
  }

  private void send(Socket socket) throws IOException, InterruptedException {
    socket.getOutputStream().write(new byte[MESSAGE_BYTES]);
    assertThat(receivedBytes.tryAcquire(MESSAGE_BYTES, 1, TimeUnit.MINUTES)).isTrue();
  }

  private final class Counter extends SimpleChannelInboundHandler<ByteBuf> {
    private int bytesInTurn;

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      bytesInTurn += bytes.readableBytes();
      mostBytesInATurn.accumulateAndGet(bytesInTurn, Math::max);
      receivedBytes.release(bytes.readableBytes());
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      bytesInTurn = 0;
    }
  }
}
