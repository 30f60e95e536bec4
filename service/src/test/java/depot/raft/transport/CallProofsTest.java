package depot.raft.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import depot.raft.ProcessStart;
import depot.raft.RaftMember;
import depot.raft.Replication;
import depot.raft.storage.ReplicationJson;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.Http2Flags;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.Http2FrameTypes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The replication port of nodes that have a secret and no TLS.
class CallProofsTest {
  /// In HTTP/2: the setting of a first window of no bytes, and the headers of `POST /`.
  private static final byte[] NO_WINDOW = HexFormat.of().parseHex("000400000000");

  private static final byte[] POST_ROOT = HexFormat.of().parseHex("838684");

  /// The setting of a table of headers that holds 2 GiB.
  private static final byte[] HUGE_TABLE = HexFormat.of().parseHex("00017fffffff");

  private static final byte UNKNOWN_FRAME = 99;

  private static final String HOST = "127.0.0.1";
  private static final Optional<String> SECRET = Optional.of("the-secret-of-the-cluster");
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final ReplicationMethod.LeaderNotice NOTICE =
      new ReplicationMethod.LeaderNotice("group", "a");

  private final NettyResources network = NettyResources.create();
  private final ReplicationClient client = new ReplicationClient(settings("a", SECRET), network);

  @AfterEach
  void stop() {
    client.close();
    network.close();
  }

  @Test
  void theFirstCallAndTheFirstMessageOfAStreamAreAnswered() throws Exception {
    try (var _ = serve("b", SECRET);
        var _ = serve("c", SECRET);
        var stream = new ReplicationStream<>(client, "c", ReplicationMethod.HEARTBEATS, () -> {})) {
      assertThat(invite("b")).isTrue();
      assertThat(ask(stream, new byte[] {7}, TIMEOUT)).containsExactly(7);
    }
  }

  @Test
  void aNodeWithAnotherSecretRefuses() throws IOException {
    try (var _ = serve("b", Optional.of("the-secret-of-another-cluster"))) {
      assertThatIOException()
          .isThrownBy(() -> invite("b"))
          .withMessageContaining("missing or wrong");
    }
  }

  @Test
  void aStrangerOnANodesPortGetsNoCredentialAndIsNotBelieved() throws Exception {
    var overheard = new CopyOnWriteArrayList<Metadata>();
    Server stranger =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0))
            .addService(
                ServerServiceDefinition.builder(ReplicationMethod.SERVICE)
                    .addMethod(
                        ReplicationMethod.INVITE.method(),
                        ServerCalls.asyncUnaryCall((_, reply) -> {
                          reply.onNext(true);
                          reply.onCompleted();
                        }))
                    .addMethod(
                        ReplicationMethod.HEARTBEATS.method(),
                        (call, _) -> {
                          call.sendHeaders(new Metadata());
                          call.sendMessage(new byte[1]);
                          return new ServerCall.Listener<>() {};
                        })
                    .build())
            .intercept(
                new ServerInterceptor() {
                  @Override
                  public <Q, R> ServerCall.Listener<Q> interceptCall(
                      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                    overheard.add(headers);
                    return next.startCall(call, headers);
                  }
                })
            .build()
            .start();
    client.locate(new RaftMember("b", HOST + ":" + stranger.getPort()));
    try (var stream =
        new ReplicationStream<>(client, "b", ReplicationMethod.HEARTBEATS, () -> {})) {
      assertThatIOException().isThrownBy(() -> invite("b"));
      assertThatIOException().isThrownBy(() -> ask(stream, new byte[1], TIMEOUT));
      assertThat(overheard)
          .hasSize(2)
          .noneMatch(it -> it.containsKey(ReplicationMethod.CREDENTIAL));

    } finally {
      stranger.shutdownNow();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStrangerCannotNameAStart(boolean inHeaders) throws Exception {
    ProcessStart own = client.starts().own();
    var forged = new AtomicReference<>(forgedFor(client));
    Server stranger =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0))
            .addService(
                ServerServiceDefinition.builder(ReplicationMethod.SERVICE)
                    .addMethod(ReplicationMethod.INVITE.method(), naming(forged::get, inHeaders))
                    .addMethod(
                        ReplicationMethod.HEARTBEATS.method(), naming(forged::get, inHeaders))
                    .build())
            .build()
            .start();
    client.locate(new RaftMember("b", HOST + ":" + stranger.getPort()));
    try (var stream =
        new ReplicationStream<>(client, "b", ReplicationMethod.HEARTBEATS, () -> {})) {
      assertThatIOException().isThrownBy(() -> invite("b"));
      assertThatIOException().isThrownBy(() -> ask(stream, new byte[1], TIMEOUT));

      assertThat(client.starts().of("b")).isEmpty();
      assertThat(client.starts().isOwn(own)).isTrue();
      assertThat(client.starts().displaced()).isNotDone();

      try (var trusting = new ReplicationClient(settings("a", Optional.empty()), network)) {
        trusting.locate(new RaftMember("b", HOST + ":" + stranger.getPort()));
        forged.set(forgedFor(trusting));
        assertThatIOException()
            .isThrownBy(() -> trusting.call("b", ReplicationMethod.INVITE, NOTICE, TIMEOUT));
        assertThat(trusting.starts().displaced()).as("where nothing is proved").isDone();
      }
    } finally {
      stranger.shutdownNow();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPeersRefusalDisplacesAReplacedProcess(boolean onAnOpenStream) throws Exception {
    var startsAtB = new StartTable("b");
    try (var _ = serve("b", SECRET, startsAtB);
        var stream = new ReplicationStream<>(client, "b", ReplicationMethod.HEARTBEATS, () -> {})) {
      if (onAnOpenStream) {
        assertThat(ask(stream, new byte[] {7}, TIMEOUT)).containsExactly(7);
      }
      startsAtB.learn("a", successorOf(client.starts().own()));

      assertThatIOException()
          .isThrownBy(() -> ask(stream, new byte[1], TIMEOUT))
          .withMessageContaining(StartCheck.REFUSAL);
      assertThat(client.starts().displaced()).isDone();
    }
  }

  /// A leader takes "not now" for a sign of life, and would never have the node replaced.
  @Test
  void onlyAPeerIsBelievedToBeNotReadyYet() throws IOException {
    Server stranger =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0))
            .addService(
                ServerServiceDefinition.builder(ReplicationMethod.SERVICE)
                    .addMethod(
                        ReplicationMethod.INVITE.method(),
                        ServerCalls.asyncUnaryCall(
                            (_, reply) -> reply.onError(Status.FAILED_PRECONDITION.asException())))
                    .build())
            .build()
            .start();
    client.locate(new RaftMember("b", HOST + ":" + stranger.getPort()));
    try (var peer = new ReplicationServer()) {
      peer.on(
          ReplicationMethod.INVITE,
          _ -> {
            throw new PeerRefusedException("catching up");
          });
      peer.start(settings("c", SECRET), network, new StartTable("c"), _ -> {});
      client.locate(new RaftMember("c", HOST + ":" + peer.port()));

      assertThatIOException()
          .isThrownBy(() -> invite("c"))
          .isInstanceOf(PeerRefusedException.class);
      assertThatIOException()
          .isThrownBy(() -> invite("b"))
          .isNotInstanceOf(PeerRefusedException.class);
    } finally {
      stranger.shutdownNow();
    }
  }

  /// The stranger never acknowledges the port's limit on calls, and grants no window for the text
  /// of their refusals, so each would stay in the heap.
  @Test
  void aStrangerCannotKeepAnyNumberOfCallsOpen() throws IOException {
    try (var server = serve("b", SECRET);
        var socket = new Socket(InetAddress.ofLiteral(HOST), server.port())) {
      socket.setSoTimeout((int) Duration.ofMinutes(1).toMillis());

      assertThat(callsLeftOpen(socket, 4096)).isLessThanOrEqualTo(1024);
    }
  }

  /// Every refusal that names an unknown method would stay in that table.
  @Test
  void aStrangerCannotEnlargeTheTableOfHeaders() throws IOException {
    try (var server = serve("b", SECRET);
        var socket = new Socket(InetAddress.ofLiteral(HOST), server.port())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      out.writeBytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
      writeFrame(out, Http2FrameTypes.SETTINGS, 0, 0, HUGE_TABLE);
      writeFrame(out, UNKNOWN_FRAME, 0, 0, new byte[UnprovenConnections.BYTES_PER_TURN]);
      writeFrame(out, Http2FrameTypes.PING, 0, 0, new byte[8]);
      out.flush();

      var in = new DataInputStream(socket.getInputStream());
      assertThatIOException()
          .isThrownBy(() -> skipToPing(in))
          .isInstanceOfAny(EOFException.class, SocketException.class);
    }
  }

  private static void skipToPing(DataInputStream in) throws IOException {
    int lengthAndType = in.readInt();
    while ((byte) lengthAndType != Http2FrameTypes.PING) {
      in.skipNBytes(5 + (lengthAndType >>> 8));
      lengthAndType = in.readInt();
    }
  }

  /// They are all refused with the challenge, and some of them fill the connection's window.
  @Test
  void aPeersFirstCallsAreAllAnsweredHoweverMany() throws Exception {
    try (var _ = serve("b", SECRET);
        var callers = Executors.newVirtualThreadPerTaskExecutor()) {
      var calls = new ArrayList<Callable<byte[]>>();
      for (int call = 0; call < 1500; call++) {
        byte[] message = new byte[call % 100 == 0 ? 1 << 20 : 100];
        calls.add(() -> {
          try (var stream =
              new ReplicationStream<>(client, "b", ReplicationMethod.HEARTBEATS, () -> {})) {
            return ask(stream, message, TIMEOUT);
          }
        });
      }

      for (Future<byte[]> reply : callers.invokeAll(calls)) {
        assertThat(reply.get()).isNotEmpty();
      }
    }
  }

  /// Nothing else is sent or received on the connection, which would send the call as well.
  @Test
  void aCallThatWaitsAtThePortsLimitIsSentWhenAnotherEnds() throws Exception {
    try (var _ = serve("b", SECRET)) {
      var streams = new ArrayList<ReplicationStream<byte[], byte[]>>();
      for (int call = 0; call <= ReplicationServer.MAX_CALLS_PER_CONNECTION; call++) {
        streams.add(new ReplicationStream<>(client, "b", ReplicationMethod.HEARTBEATS, () -> {}));
      }
      ReplicationStream<byte[], byte[]> waiting = streams.removeLast();
      for (var stream : streams) {
        assertThat(ask(stream, new byte[1], TIMEOUT)).hasSize(1);
      }
      waiting.send(new byte[] {7});
      // Its reply shows that the other call has been queued.
      assertThat(ask(streams.getFirst(), new byte[1], TIMEOUT)).hasSize(1);
      assertThat(waiting.hasArrival()).isFalse();

      streams.getFirst().close();

      assertThat(waiting.receive(TIMEOUT)).containsExactly(7);
    }
  }

  private static int callsLeftOpen(Socket socket, int calls) throws IOException {
    var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    var open = new HashSet<Integer>();
    try {
      out.writeBytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
      writeFrame(out, Http2FrameTypes.SETTINGS, 0, 0, NO_WINDOW);
      for (int call = 0; call < calls; call++) {
        writeFrame(out, Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, 2 * call + 1, POST_ROOT);
      }
      writeFrame(out, Http2FrameTypes.PING, 0, 0, new byte[8]);
      out.flush();
      for (byte type = 0; type != Http2FrameTypes.PING; ) {
        int lengthAndType = in.readInt();
        type = (byte) lengthAndType;
        boolean ends = (in.readByte() & Http2Flags.END_STREAM) != 0;
        int call = in.readInt();
        in.skipNBytes(lengthAndType >>> 8);
        if (ends || type == Http2FrameTypes.RST_STREAM) {
          open.remove(call);
        } else if (type == Http2FrameTypes.HEADERS) {
          open.add(call);
        }
      }
      return open.size();
    } catch (EOFException | SocketException cutOff) {
      return 0;
    }
  }

  private static void writeFrame(DataOutputStream out, byte type, int flags, int call, byte[] body)
      throws IOException {
    out.writeInt((body.length << 8) | type);
    out.writeByte(flags);
    out.writeInt(call);
    out.write(body);
  }

  private static ProcessStart successorOf(ProcessStart start) {
    return new ProcessStart(1, start.process() + 1, List.of()).after(start);
  }

  /// Refuses a call with these starts, and hands its proof back as the receipt.
  private static <Q, R> ServerCallHandler<Q, R> naming(Supplier<byte[]> starts, boolean inHeaders) {
    return (call, headers) -> {
      var forged = new Metadata();
      forged.put(ReplicationMethod.STARTS, starts.get());
      forged.put(CallProofs.RECEIPT, String.valueOf(headers.get(CallProofs.PROOF)));
      if (inHeaders) {
        call.sendHeaders(forged);
      }
      call.close(Status.PERMISSION_DENIED, inHeaders ? new Metadata() : forged);
      return new ServerCall.Listener<>() {};
    };
  }

  private static byte[] forgedFor(ReplicationClient caller) {
    return ReplicationJson.encode(
        new StartCheck.Header(
            new ProcessStart(99, 1, List.of()), Optional.of(successorOf(caller.starts().own()))));
  }

  private boolean invite(String node) throws IOException {
    return client.call(node, ReplicationMethod.INVITE, NOTICE, TIMEOUT);
  }

  private ReplicationServer serve(String node, Optional<String> secret) throws IOException {
    return serve(node, secret, new StartTable(node));
  }

  private ReplicationServer serve(String node, Optional<String> secret, StartTable starts)
      throws IOException {
    var server = new ReplicationServer();
    server.on(ReplicationMethod.INVITE, _ -> true);
    server.onStream(ReplicationMethod.HEARTBEATS, message -> message);
    server.start(settings(node, secret), network, starts, _ -> {});
    client.locate(new RaftMember(node, HOST + ":" + server.port()));
    return server;
  }

  private Replication.Settings settings(String node, Optional<String> secret) {
    return new Replication.Settings(
        new UUID(0, 0),
        new RaftMember(node, HOST + ":1"),
        node,
        new InetSocketAddress(InetAddress.ofLiteral(HOST), 0),
        Path.of(""),
        secret,
        Optional.empty());
  }

  private static byte[] ask(
      ReplicationStream<byte[], byte[]> stream, byte[] request, Duration timeout)
      throws IOException, InterruptedException {
    stream.send(request);
    return stream.receive(timeout);
  }
}
