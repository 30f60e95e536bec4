package depot.raft.transport;

import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.ratis.thirdparty.io.netty.buffer.ByteBufAllocator;
import org.apache.ratis.thirdparty.io.netty.buffer.PooledByteBufAllocator;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.nio.NioEventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.DefaultThreadFactory;

/// The threads and buffers that a node's connections share, both ways.
///
/// gRPC's defaults grow with the machine: two threads and two 2 MiB arenas for each core.
public record NettyResources(EventLoopGroup loop, ByteBufAllocator buffers)
    implements AutoCloseable {
  private static final int PAGE_BYTES = 8192;

  /// Chunks of 2^8 pages hold the largest buffer that gRPC asks for.
  private static final int CHUNK_ORDER = 8;

  /// gRPC prints a stack trace for every unauthorised or broken connection. This reference keeps
  /// the logger, and so its level, from being garbage collected.
  private static final Logger GRPC_LOG = Logger.getLogger("org.apache.ratis.thirdparty.io.grpc");

  public static NettyResources create() {
    GRPC_LOG.setLevel(Level.SEVERE);
    int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 2);
    return new NettyResources(
        new NioEventLoopGroup(threads, new DefaultThreadFactory("replication", true)),
        new PooledByteBufAllocator(true, 1, 1, PAGE_BYTES, CHUNK_ORDER, 0, 0, false));
  }

  @Override
  public void close() {
    var _ = loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
