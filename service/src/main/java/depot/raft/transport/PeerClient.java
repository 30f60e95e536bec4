package depot.raft.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.raft.AdaptiveTimeout;
import depot.raft.RaftMember;
import depot.raft.Replication;
import depot.raft.storage.ReplicationJson;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.MetadataUtils;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelOption;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioSocketChannel;

/// Calls peers by id, over one connection each.
public final class PeerClient implements AutoCloseable {
  private static final long REDIAL_NANOS = Duration.ofMillis(250).toNanos();
  private static final long DEAD_LINE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  private final RaftMember self;
  private final byte[] credential;
  private final byte[] cluster;
  private final ChannelCredentials encryption;
  private final NettyResources network;
  private final AdaptiveTimeout tempo = new AdaptiveTimeout(System::nanoTime);
  private final Map<String, String> advertised = new ConcurrentHashMap<>();
  private final Map<String, String> addresses = new ConcurrentHashMap<>();
  private final Map<String, Line> lines = new ConcurrentHashMap<>();

  /// gRPC backs off for up to two minutes after a failure, as TCP does across a cut. So a line that
  /// has failed is dropped, and the next call dials afresh.
  public final class Line {
    final String address;
    public final ManagedChannel channel;
    final Metadata headers = new Metadata();
    volatile long provenAtNanos = System.nanoTime();

    Line(String id, String address) {
      this.address = address;
      headers.put(PeerMethod.CREDENTIAL, credential);
      headers.put(PeerMethod.CLUSTER, cluster);
      headers.put(PeerMethod.SENDER, ReplicationJson.encode(self));
      headers.put(PeerMethod.RECIPIENT, id.getBytes(UTF_8));
      channel =
          NettyChannelBuilder.forTarget(address, encryption)
              .eventLoopGroup(network.loop())
              .withOption(ChannelOption.ALLOCATOR, network.buffers())
              .channelType(NioSocketChannel.class)
              .proxyDetector(_ -> null)
              .disableRetry()
              .flowControlWindow(PeerMethod.WINDOW_BYTES)
              .disableServiceConfigLookUp()
              .idleTimeout(1, TimeUnit.MINUTES)
              .maxInboundMessageSize(PeerMethod.MAX_MESSAGE_BYTES)
              .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
              .build();
    }

    public void prove() {
      provenAtNanos = System.nanoTime();
    }

    boolean brokenBy(Status.Code failure) {
      long unprovenNanos = System.nanoTime() - provenAtNanos;
      return (failure == Status.Code.UNAVAILABLE && unprovenNanos > REDIAL_NANOS)
          || (failure == Status.Code.DEADLINE_EXCEEDED && unprovenNanos > DEAD_LINE_NANOS);
    }
  }

  public PeerClient(Replication.Settings settings, NettyResources network) {
    this.self = settings.self();
    this.credential = PeerMethod.credential(settings.secret());
    this.cluster = settings.cluster().toString().getBytes(UTF_8);
    this.encryption = GrpcTls.forDialing(settings.tls());
    this.network = network;
  }

  /// Notes an address that may be out of date, unless one is known.
  public void suggest(Collection<RaftMember> peers) {
    for (RaftMember peer : peers) {
      advertised.putIfAbsent(peer.id(), peer.address());
      addresses.putIfAbsent(peer.id(), peer.address());
    }
  }

  /// Takes a peer's own word, if it says that it has moved.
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

  /// @throws Refusal if the peer answered "not now"
  public <Q, R> R call(String id, PeerMethod<Q, R> call, Q request, Duration timeout)
      throws IOException {
    Line line = line(id);
    try {
      CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(timeout);
      R reply = ClientCalls.blockingUnaryCall(line.channel, call.method(), options, request);
      line.prove();
      return reply;
    } catch (StatusRuntimeException e) {
      throw failure(id, line, e.getStatus());
    }
  }

  /// A call that the peer answers at once. It is patient, since its time tells the
  /// [AdaptiveTimeout].
  public <Q, R> R probe(String id, PeerMethod<Q, R> call, Q request) throws IOException {
    long askedAtNanos = System.nanoTime();
    R reply = call(id, call, request, tempo.stretch(PROBE_TIMEOUT));
    tempo.noteArrival(askedAtNanos);
    return reply;
  }

  public AdaptiveTimeout tempo() {
    return tempo;
  }

  IOException failure(String id, Line line, Status status) {
    if (status.getCode() == Status.Code.FAILED_PRECONDITION) {
      line.prove();
      return new PeerRefusedException(id + ": " + status.getDescription());
    }
    if (line.brokenBy(status.getCode()) && lines.remove(id, line)) {
      // Calls in flight end by their own timeouts.
      line.channel.shutdown();
    }
    return new IOException(
        "%s at %s: %s %s".formatted(id, line.address, status.getCode(), status.getDescription()),
        status.getCause());
  }

  public Line line(String id) throws IOException {
    String address = addresses.get(id);
    if (address == null || network.loop().isShuttingDown()) {
      throw new IOException("can't call %s at %s".formatted(id, address));
    }
    return lines.compute(
        id,
        (_, line) -> {
          if (line != null && line.address.equals(address)) {
            return line;
          }
          if (line != null) {
            line.channel.shutdown();
          }
          return new Line(id, address);
        });
  }

  @Override
  public void close() {
    lines.values().forEach(line -> line.channel.shutdownNow());
  }
}
