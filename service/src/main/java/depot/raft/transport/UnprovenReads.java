package depot.raft.transport;

import depot.runtime.LargeHandshakes;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.ratis.thirdparty.io.netty.buffer.ByteBuf;
import org.apache.ratis.thirdparty.io.netty.buffer.Unpooled;
import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelDuplexHandler;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoop;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.Http2CodecUtil;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.Http2ConnectionHandler;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.Http2Error;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.Http2Exception;
import org.apache.ratis.thirdparty.io.netty.util.ReferenceCountUtil;
import org.jspecify.annotations.Nullable;

/// Passes the input of an unproven connection on, one piece at a time. The next is read only once
/// this one has left nothing behind: no open call, and nothing unsent. So no kind of frame, however
/// often it comes, can make the connection hold more memory than one piece does.
///
/// It counts nothing, since a peer may send any number of calls before it has the challenge.
final class UnprovenReads extends ChannelDuplexHandler {
  /// The connections of one event loop that have a piece waiting. Only that loop uses it.
  static final class Turns {
    /// Between two rounds, the loop serves its other connections.
    private static final int PER_ROUND = 16;

    private final EventLoop loop;
    private final SequencedSet<UnprovenReads> waiting = new LinkedHashSet<>();
    private boolean scheduled;

    Turns(EventLoop loop) {
      this.loop = loop;
    }

    private void add(UnprovenReads connection) {
      waiting.addLast(connection);
      scheduleRound();
    }

    private void scheduleRound() {
      if (!scheduled && !waiting.isEmpty()) {
        scheduled = true;
        // Unlike a plain task, a scheduled one waits for the loop's next pass over its sockets.
        var _ = loop.schedule(this::runRound, 0, TimeUnit.NANOSECONDS);
      }
    }

    private void runRound() {
      scheduled = false;
      for (int turn = 0; turn < PER_ROUND && !waiting.isEmpty(); turn++) {
        waiting.removeFirst().takeTurn();
      }
      scheduleRound();
    }
  }

  private record Piece(ChannelHandlerContext context, ByteBuf bytes, Turns turns) {}

  private final Function<EventLoop, Turns> turnsOf;
  private final Channel channel;
  private final LargeHandshakes.Handshake handshake;
  private volatile boolean proven;
  private boolean paused;
  private @Nullable Piece piece;

  UnprovenReads(Channel channel, Function<EventLoop, Turns> turnsOf, LargeHandshakes large) {
    this.channel = channel;
    this.turnsOf = turnsOf;
    handshake = large.begin(this::closeAtOnce);
  }

  /// From below HTTP/2, which would first wait for the caller to read its farewell.
  void closeAtOnce() {
    ChannelHandlerContext context = channel.pipeline().context(this);
    if (context != null) {
      var _ = context.close();
    }
  }

  void markProven() {
    proven = true;
    handshake.end();
  }

  boolean isProven() {
    return proven;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (proven && !paused) {
      context.fireChannelRead(bytes);
    } else if (paused) {
      // Netty drains a socket that has failed, whatever it has been told.
      ReferenceCountUtil.release(bytes);
      var _ = context.close();
    } else {
      paused = true;
      channel.config().setAutoRead(false);
      piece = new Piece(context, (ByteBuf) bytes, turnsOf.apply(channel.eventLoop()));
      piece.turns().add(this);
    }
  }

  /// The handlers of TLS and HTTP/2 ask for more by themselves.
  @Override
  public void read(ChannelHandlerContext context) {
    if (!paused) {
      context.read();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    handshake.end();
    if (piece != null) {
      piece.turns().waiting.remove(this);
      ReferenceCountUtil.release(piece.bytes());
      piece = null;
    }
    context.fireChannelInactive();
  }

  private void takeTurn() {
    Piece taken = Objects.requireNonNull(piece);
    piece = null;
    ChannelHandlerContext context = taken.context();
    if (channel.pipeline().get(Http2ConnectionHandler.class) == null) {
      handshake.received(taken.bytes().readableBytes());
    } else {
      handshake.end();
    }
    context.fireChannelRead(taken.bytes()).fireChannelReadComplete();
    // gRPC writes its refusals in a task, which is ahead of this one.
    context.executor().execute(() -> endTurn(context));
  }

  private void endTurn(ChannelHandlerContext context) {
    if (proven) {
      resume();
    } else if (forgetCalls(context)) {
      var _ = context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> resume());
    } else {
      var _ = context.close();
    }
  }

  private void resume() {
    paused = false;
    channel.config().setAutoRead(true);
  }

  /// Ends the connection's calls, all of which have been refused. False if the caller has enlarged
  /// the table in which the headers of its refusals are remembered, as no peer does.
  private static boolean forgetCalls(ChannelHandlerContext context) {
    ChannelHandlerContext above = context.pipeline().context(Http2ConnectionHandler.class);
    if (above == null) {
      return true;
    }
    var http2 = (Http2ConnectionHandler) above.handler();
    try {
      http2
          .connection()
          .forEachActiveStream(call -> {
            var _ =
                http2.resetStream(above, call.id(), Http2Error.NO_ERROR.code(), above.newPromise());
            return true;
          });
    } catch (Http2Exception _) {
      return false;
    }
    http2.flush(above);
    return http2.encoder().configuration().headersConfiguration().maxHeaderTableSize()
        <= Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;
  }
}
