package depot.raft.transport;

import depot.raft.Replication;
import depot.raft.SecretProof;
import java.util.Objects;
import java.util.Optional;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.ClientInterceptor;
import org.apache.ratis.thirdparty.io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/// Authenticates the calls on one connection: with a [SecretProof], whose subject is the peer's id,
/// or else with the [credential][ReplicationMethod#credential], which opens every node's port.
final class CallProofs implements ClientInterceptor {
  static final Metadata.Key<String> PROOF = key("proof");
  static final Metadata.Key<String> CHALLENGE = key("challenge");
  static final Metadata.Key<String> RECEIPT = key("receipt");

  private final String peer;
  private final byte[] credential;
  private final Optional<SecretProof> proofs;

  private volatile String challenge = "";

  CallProofs(Replication.Settings settings, String peer) {
    this.peer = peer;
    this.credential = ReplicationMethod.credential(settings.secret());
    this.proofs = settings.secret().filter(_ -> settings.tls().isEmpty()).map(SecretProof::new);
  }

  String challenge() {
    return challenge;
  }

  /// Whether a call that began under some challenge has not run, and would with the present one.
  boolean shouldRepeat(Status failure, String challengeBefore) {
    return failure.getCode() == Status.Code.UNAUTHENTICATED && !challenge.equals(challengeBefore);
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        if (proofs.isEmpty()) {
          headers.put(ReplicationMethod.CREDENTIAL, credential);
          super.start(listener, headers);
        } else {
          String proof = proofs.get().ofCall(challenge, peer);
          headers.put(PROOF, proof);
          super.start(new ReceiptCheck<>(this, listener, proof), headers);
        }
      }
    };
  }

  /// Passes no reply on unless its sender knows the secret.
  private final class ReceiptCheck<R> extends SimpleForwardingClientCallListener<R> {
    private final ClientCall<?, R> call;
    private final String proof;
    private boolean proven;

    ReceiptCheck(ClientCall<?, R> call, ClientCall.Listener<R> listener, String proof) {
      super(listener);
      this.call = call;
      this.proof = proof;
    }

    @Override
    public void onHeaders(Metadata headers) {
      proven = hasReceipt(headers);
      if (proven) {
        super.onHeaders(headers);
      } else {
        call.cancel("its reply does not prove that it knows the secret", null);
      }
    }

    @Override
    public void onMessage(R reply) {
      if (proven) {
        super.onMessage(reply);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      Optional.ofNullable(trailers.get(CHALLENGE)).ifPresent(demanded -> challenge = demanded);
      // A refusal's trailers name starts, which can end this process.
      boolean signed = hasReceipt(trailers);
      boolean claimsLife = status.isOk() || status.getCode() == Status.Code.FAILED_PRECONDITION;
      super.onClose(
          claimsLife && !proven && !signed ? Status.UNAUTHENTICATED : status,
          signed ? trailers : new Metadata());
    }

    private boolean hasReceipt(Metadata metadata) {
      String receipt = Objects.toString(metadata.get(RECEIPT), "");
      return proofs.orElseThrow().provesReply(receipt, proof, peer);
    }
  }

  private static Metadata.Key<String> key(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }
}
