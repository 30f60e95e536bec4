package depot.raft.transport;

import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioSocketChannel;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.Http2ConnectionAdapter;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.Http2ConnectionHandler;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.Http2Stream;

/// Sends a call that has waited at the peer's limit on calls. Netty writes it when another call
/// ends, but does not flush it, so it would wait for other traffic on the connection.
final class QueuedCallFlusher extends ChannelInboundHandlerAdapter {
  private boolean flushIsDue;

  private QueuedCallFlusher() {}

  static Channel newChannel() {
    var channel = new NioSocketChannel();
    channel.pipeline().addFirst(new QueuedCallFlusher());
    return channel;
  }

  /// gRPC adds the handler of HTTP/2 once it has connected, before the peer states its limit.
  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    context.fireChannelRead(bytes);
    Http2ConnectionHandler http2 = context.pipeline().get(Http2ConnectionHandler.class);
    if (http2 != null && !context.isRemoved()) {
      context.pipeline().remove(this);
      http2
          .connection()
          .addListener(
              new Http2ConnectionAdapter() {
                @Override
                public void onStreamActive(Http2Stream call) {
                  flushSoon(context.channel());
                }
              });
    }
  }

  private void flushSoon(Channel channel) {
    if (!flushIsDue) {
      flushIsDue = true;
      channel
          .eventLoop()
          .execute(() -> {
            flushIsDue = false;
            channel.flush();
          });
    }
  }
}
