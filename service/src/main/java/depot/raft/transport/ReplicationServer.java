package depot.raft.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.raft.RaftMember;
import depot.raft.Replica;
import depot.raft.Replication;
import depot.raft.SecretProof;
import depot.raft.storage.ReplicationJson;
import depot.runtime.Threads;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCallStreamObserver;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelOption;
import org.jspecify.annotations.Nullable;

/// The replication port. Each call runs on a virtual thread, and may block.
public final class ReplicationServer implements AutoCloseable {
  static final int MAX_CALLS_PER_CONNECTION = 1024;

  public interface Handler<Q, R> {
    R answer(Q request) throws IOException;
  }

  private final ServerServiceDefinition.Builder service =
      ServerServiceDefinition.builder(ReplicationMethod.SERVICE);
  private final ExecutorService threads = Threads.virtualPerTask("raft-call");
  private final HandshakeQueue handshakes = new HandshakeQueue();
  private @Nullable Server server;

  public <Q, R> void on(ReplicationMethod<Q, R> call, Handler<Q, R> handler) {
    service.addMethod(
        call.method(),
        ServerCalls.asyncUnaryCall((request, reply) ->
            threads.execute(() -> answer(handler, request, reply, reply::onCompleted))));
  }

  /// Answers a [ReplicationStream], one request at a time.
  public <Q, R> void onStream(ReplicationMethod<Q, R> call, Handler<Q, R> handler) {
    onStream(call, handler, threads);
  }

  /// The same on the network's thread, for a handler that never blocks.
  public <Q, R> void onStreamNonBlocking(ReplicationMethod<Q, R> call, Handler<Q, R> handler) {
    onStream(call, handler, Runnable::run);
  }

  private <Q, R> void onStream(
      ReplicationMethod<Q, R> call, Handler<Q, R> handler, Executor executor) {
    service.addMethod(
        call.method(),
        ServerCalls.asyncBidiStreamingCall(
            replies -> streamHandler(handler, executor, (ServerCallStreamObserver<R>) replies)));
  }

  private static <Q, R> StreamObserver<Q> streamHandler(
      Handler<Q, R> handler, Executor executor, ServerCallStreamObserver<R> replies) {
    replies.disableAutoRequest();
    replies.request(1);
    return new StreamObserver<>() {
      @Override
      public void onNext(Q request) {
        executor.execute(() -> answer(handler, request, replies, () -> replies.request(1)));
      }

      @Override
      public void onError(Throwable cancelled) {}

      @Override
      public void onCompleted() {}
    };
  }

  private static <Q, R> void answer(
      Handler<Q, R> handler, Q request, StreamObserver<R> reply, Runnable afterwards) {
    try {
      reply.onNext(handler.answer(request));
      afterwards.run();
    } catch (PeerRefusedException e) {
      refuse(reply, Status.FAILED_PRECONDITION.withDescription(e.getMessage()));
    } catch (IOException | RuntimeException e) {
      refuse(reply, Status.INTERNAL.withDescription(e.toString()));
    }
  }

  private static void refuse(StreamObserver<?> reply, Status status) {
    try {
      reply.onError(status.asException());
    } catch (IllegalStateException | RejectedExecutionException closed) {
      // The call or the server has ended meanwhile, so nobody waits for the reply.
    }
  }

  /// @param callers is told each caller's advertised address, so a node that moved is found again
  public void start(
      Replication.Settings settings,
      NettyResources network,
      StartTable starts,
      Consumer<RaftMember> callers)
      throws IOException {
    var unproven = new UnprovenConnections();
    server =
        NettyServerBuilder.forAddress(
                settings.bind(), GrpcTls.forServer(settings.tls(), handshakes))
            .bossEventLoopGroup(network.loop())
            .workerEventLoopGroup(network.loop())
            .withChildOption(ChannelOption.ALLOCATOR, network.buffers())
            .channelFactory(() -> handshakes.pacing(unproven.newListener()))
            .withOption(ChannelOption.SO_REUSEADDR, true)
            .directExecutor()
            .flowControlWindow(ReplicationMethod.WINDOW_BYTES)
            .maxInboundMessageSize(2 * Replica.MAX_COMMAND_BYTES)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .maxConnectionIdle(2, TimeUnit.MINUTES)
            .keepAliveTime(1, TimeUnit.MINUTES)
            .intercept(new Authenticator(settings, starts, callers, unproven))
            .addService(service.build())
            .build()
            .start();
  }

  /// The port on which it listens, once it has started.
  int port() {
    return Objects.requireNonNull(server).getPort();
  }

  /// Authenticates a call by its headers, before its body is read.
  private static final class Authenticator implements ServerInterceptor {
    private final byte[] credential;
    private final Optional<SecretProof> proofs;
    private final String challenge = SecretProof.newChallenge();
    private final String cluster;
    private final String self;
    private final StartTable starts;
    private final Consumer<RaftMember> callers;
    private final UnprovenConnections unproven;

    Authenticator(
        Replication.Settings settings,
        StartTable starts,
        Consumer<RaftMember> callers,
        UnprovenConnections unproven) {
      this.starts = starts;
      this.unproven = unproven;
      this.credential = ReplicationMethod.credential(settings.secret());
      this.proofs = settings.secret().map(SecretProof::new);
      this.cluster = settings.cluster().toString();
      this.self = settings.self().id();
      this.callers = callers;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      Optional<String> receipt = receiptFor(headers.get(CallProofs.PROOF));
      Status status = check(headers, receipt.isPresent());
      if (!status.isOk()) {
        return refuse(call, status);
      }
      try {
        RaftMember caller =
            ReplicationJson.decode(
                Objects.requireNonNull(headers.get(ReplicationMethod.SENDER)), RaftMember.class);
        StartCheck start = StartCheck.ofCaller(starts, caller.id(), headers);
        unproven.proven(
            call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR),
            call.getAttributes().get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR));
        ServerCall<Q, R> guarded =
            start.guard(receipt.isEmpty() ? call : withReceipt(call, receipt.get()));
        if (!start.passes()) {
          return refuse(guarded, Status.PERMISSION_DENIED.withDescription(StartCheck.REFUSAL));
        }
        callers.accept(caller);
        return next.startCall(guarded, headers);
      } catch (IOException e) {
        return refuse(call, Status.INVALID_ARGUMENT.withDescription(e.getMessage()));
      }
    }

    private <Q> ServerCall.Listener<Q> refuse(ServerCall<Q, ?> call, Status status) {
      var trailers = new Metadata();
      trailers.put(CallProofs.CHALLENGE, challenge);
      call.close(status, trailers);
      return new ServerCall.Listener<>() {};
    }

    /// Empty unless the proof is valid.
    private Optional<String> receiptFor(@Nullable String proof) {
      return proof == null
          ? Optional.empty()
          : proofs
              .filter(it -> it.provesCall(proof, challenge, self))
              .map(it -> it.ofReply(proof, self));
    }

    private static <Q, R> ServerCall<Q, R> withReceipt(ServerCall<Q, R> call, String receipt) {
      return new SimpleForwardingServerCall<>(call) {
        @Override
        public void sendHeaders(Metadata headers) {
          headers.put(CallProofs.RECEIPT, receipt);
          super.sendHeaders(headers);
        }

        @Override
        public void close(Status status, Metadata trailers) {
          trailers.put(CallProofs.RECEIPT, receipt);
          super.close(status, trailers);
        }
      };
    }

    private Status check(Metadata headers, boolean proven) {
      if (!proven
          && !MessageDigest.isEqual(credential, headers.get(ReplicationMethod.CREDENTIAL))) {
        return Status.UNAUTHENTICATED.withDescription("the cluster secret is missing or wrong");
      }
      if (!Arrays.equals(headers.get(ReplicationMethod.CLUSTER), cluster.getBytes(UTF_8))) {
        return Status.PERMISSION_DENIED.withDescription("this node belongs to cluster " + cluster);
      }
      byte[] sender = headers.get(ReplicationMethod.SENDER);
      if (sender == null
          || !Arrays.equals(headers.get(ReplicationMethod.RECIPIENT), self.getBytes(UTF_8))) {
        return Status.PERMISSION_DENIED.withDescription("this is node " + self);
      }
      return Status.OK;
    }
  }

  @Override
  public void close() {
    if (server != null) {
      server.shutdownNow();
    }
    handshakes.close();
  }
}
