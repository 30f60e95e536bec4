package depot.raft.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.raft.AdaptiveTimeout;
import depot.raft.RaftMember;
import depot.raft.Replication;
import depot.raft.storage.ReplicationJson;
import depot.runtime.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.MetadataUtils;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelOption;

/// Calls peers by id, over one connection each.
public final class ReplicationClient implements AutoCloseable {
  private static final Duration HANDSHAKE_TIMEOUT = Timing.Raft.DEAD_CONNECTION.multipliedBy(5);

  private final RaftMember self;
  private final Replication.Settings settings;
  private final byte[] cluster;
  private final ChannelCredentials encryption;
  private final NettyResources network;
  private final StartTable starts;
  private final AdaptiveTimeout adaptiveTimeout = new AdaptiveTimeout(System::nanoTime);
  private final Map<String, String> advertised = new ConcurrentHashMap<>();
  private final Map<String, String> addresses = new ConcurrentHashMap<>();
  private final Map<String, Connection> connections = new ConcurrentHashMap<>();

  /// gRPC backs off for up to two minutes after a failure, as TCP does across a network partition.
  /// So a connection that has failed is dropped, and the next call opens a new one.
  public final class Connection {
    final String address;
    public final ManagedChannel channel;
    final CallProofs proofs;
    final Metadata headers = new Metadata();
    volatile long repliedAtNanos = System.nanoTime();

    Connection(String id, String address) {
      this.address = address;
      proofs = new CallProofs(settings, id);
      headers.put(ReplicationMethod.CLUSTER, cluster);
      headers.put(ReplicationMethod.SENDER, ReplicationJson.encode(self));
      headers.put(ReplicationMethod.RECIPIENT, id.getBytes(UTF_8));
      channel =
          NettyChannelBuilder.forTarget(address, encryption)
              .eventLoopGroup(network.loop())
              .withOption(ChannelOption.ALLOCATOR, network.buffers())
              .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) deadAfter().toMillis())
              .channelFactory(QueuedCallFlusher::newChannel)
              .proxyDetector(_ -> null)
              .disableRetry()
              .flowControlWindow(ReplicationMethod.REPLY_WINDOW_BYTES)
              .disableServiceConfigLookUp()
              .idleTimeout(1, TimeUnit.MINUTES)
              .maxInboundMessageSize(ReplicationMethod.MAX_MESSAGE_BYTES)
              .intercept(MetadataUtils.newAttachHeadersInterceptor(headers), proofs)
              .intercept(StartCheck.onCallsTo(starts, id))
              .build();
    }

    private <Q, R> R call(ReplicationMethod<Q, R> call, CallOptions options, Q request) {
      String challenge = proofs.challenge();
      try {
        return ClientCalls.blockingUnaryCall(channel, call.method(), options, request);
      } catch (StatusRuntimeException e) {
        if (!proofs.shouldRepeat(e.getStatus(), challenge)) {
          throw e;
        }
        return ClientCalls.blockingUnaryCall(channel, call.method(), options, request);
      }
    }

    public void noteReply() {
      repliedAtNanos = System.nanoTime();
    }

    boolean brokenBy(Status.Code failure) {
      long sinceReplyNanos = System.nanoTime() - repliedAtNanos;
      return (failure == Status.Code.UNAVAILABLE
              && sinceReplyNanos > Timing.Raft.RECONNECT_AFTER.toNanos())
          || (failure == Status.Code.DEADLINE_EXCEEDED
              && sinceReplyNanos > deadAfter().toNanos()
              && !isShakingHands(sinceReplyNanos));
    }

    /// A peer that has accepted the connection may be starting on a starved machine, where another
    /// handshake would only queue behind this one. An unaccepted one has failed by now.
    private boolean isShakingHands(long sinceReplyNanos) {
      return channel.getState(false) == ConnectivityState.CONNECTING
          && sinceReplyNanos < HANDSHAKE_TIMEOUT.toNanos();
    }

    private Duration deadAfter() {
      return adaptiveTimeout.stretchForFailover(Timing.Raft.DEAD_CONNECTION);
    }
  }

  public ReplicationClient(Replication.Settings settings, NettyResources network) {
    this.self = settings.self();
    this.settings = settings;
    this.cluster = settings.cluster().toString().getBytes(UTF_8);
    this.encryption = GrpcTls.forClient(settings.tls());
    this.network = network;
    this.starts = new StartTable(self.id());
  }

  public StartTable starts() {
    return starts;
  }

  /// Notes an address that may be out of date, unless one is known.
  public void suggest(Collection<RaftMember> peers) {
    for (RaftMember peer : peers) {
      advertised.putIfAbsent(peer.id(), peer.address());
      addresses.putIfAbsent(peer.id(), peer.address());
    }
  }

  /// Records the address that a peer advertises, and uses it if it has changed.
  public void announce(RaftMember peer) {
    String before = advertised.put(peer.id(), peer.address());
    if (before == null) {
      addresses.putIfAbsent(peer.id(), peer.address());
    } else if (!before.equals(peer.address())) {
      locate(peer);
    }
  }

  public void locate(RaftMember peer) {
    addresses.put(peer.id(), peer.address());
  }

  public RaftMember located(RaftMember recorded) {
    return new RaftMember(recorded.id(), addresses.getOrDefault(recorded.id(), recorded.address()));
  }

  /// @throws PeerRefusedException if the peer answered "not now"
  public <Q, R> R call(String id, ReplicationMethod<Q, R> call, Q request, Duration timeout)
      throws IOException {
    Connection connection = connection(id);
    try {
      CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(timeout);
      R reply = connection.call(call, options, request);
      connection.noteReply();
      return reply;
    } catch (StatusRuntimeException e) {
      throw failure(id, connection, e.getStatus());
    } catch (RejectedExecutionException e) {
      throw new IOException("can't call %s, since this node has stopped".formatted(id), e);
    }
  }

  /// A call that the peer answers at once. Its timeout is long, because its duration is a sample
  /// for the [AdaptiveTimeout].
  public <Q, R> R probe(String id, ReplicationMethod<Q, R> call, Q request) throws IOException {
    long askedAtNanos = System.nanoTime();
    R reply = call(id, call, request, adaptiveTimeout.stretch(Timing.Raft.PROBE));
    adaptiveTimeout.noteArrival(askedAtNanos);
    return reply;
  }

  public AdaptiveTimeout adaptiveTimeout() {
    return adaptiveTimeout;
  }

  IOException failure(String id, Connection connection, Status status) {
    if (status.getCode() == Status.Code.FAILED_PRECONDITION) {
      connection.noteReply();
      return new PeerRefusedException(id + ": " + status.getDescription());
    }
    if (connection.brokenBy(status.getCode()) && connections.remove(id, connection)) {
      // Calls in flight end by their own timeouts.
      connection.channel.shutdown();
    }
    return new IOException(
        "%s at %s: %s %s"
            .formatted(id, connection.address, status.getCode(), status.getDescription()),
        status.getCause());
  }

  public Connection connection(String id) throws IOException {
    String address = addresses.get(id);
    if (address == null || network.loop().isShuttingDown()) {
      throw new IOException("can't call %s at %s".formatted(id, address));
    }
    return connections.compute(
        id,
        (_, connection) -> {
          if (connection != null && connection.address.equals(address)) {
            return connection;
          }
          if (connection != null) {
            connection.channel.shutdown();
          }
          return new Connection(id, address);
        });
  }

  @Override
  public void close() {
    connections.values().forEach(connection -> connection.channel.shutdownNow());
  }
}
