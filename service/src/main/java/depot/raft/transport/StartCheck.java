package depot.raft.transport;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.raft.ProcessStart;
import depot.raft.storage.ReplicationJson;
import java.io.IOException;
import java.util.Optional;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.ClientInterceptor;
import org.apache.ratis.thirdparty.io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.Status;

/// Applies the [StartTable] to one call or stream. Both ends state their starts in its headers, and
/// every reply is checked as it leaves and as it arrives.
final class StartCheck {
  static final String REFUSAL = "one of the two processes has been replaced by a later start";

  /// @param recipient the latest start of the other end that the sender knows of
  @JsonInclude(JsonInclude.Include.NON_ABSENT)
  record Header(ProcessStart sender, Optional<ProcessStart> recipient) {}

  private final StartTable table;
  private final String peer;
  private volatile ProcessStart own;

  /// Absent until the peer has stated it.
  private volatile Optional<ProcessStart> theirs = Optional.empty();

  private StartCheck(StartTable table, String peer) {
    this.table = table;
    this.peer = peer;
    this.own = table.own();
  }

  /// For a call that has arrived.
  static StartCheck ofCaller(StartTable table, String caller, Metadata headers) throws IOException {
    var check = new StartCheck(table, caller);
    check.read(headers);
    check.own = table.own();
    return check;
  }

  private void read(Metadata headers) throws IOException {
    byte[] encoded = headers.get(ReplicationMethod.STARTS);
    if (encoded != null) {
      Header header = ReplicationJson.decode(encoded, Header.class);
      table.learn(peer, header.sender());
      header.recipient().ifPresent(table::learnOwn);
      theirs = Optional.of(header.sender());
    }
  }

  Metadata write(Metadata headers) {
    headers.put(ReplicationMethod.STARTS, ReplicationJson.encode(new Header(own, table.of(peer))));
    return headers;
  }

  boolean passes() {
    return table.isOwn(own) && theirs.map(start -> table.isLatest(peer, start)).orElse(false);
  }

  /// A request may have been carried out after a later start was told what this node holds. Its
  /// caller must then not learn of that.
  <Q, R> ServerCall<Q, R> guard(ServerCall<Q, R> call) {
    return new SimpleForwardingServerCall<>(call) {
      @Override
      public void sendHeaders(Metadata headers) {
        super.sendHeaders(write(headers));
      }

      @Override
      public void sendMessage(R reply) {
        if (!passes()) {
          throw new IllegalStateException(REFUSAL);
        }
        super.sendMessage(reply);
      }

      @Override
      public void close(Status status, Metadata trailers) {
        super.close(status, status.isOk() ? trailers : write(trailers));
      }
    };
  }

  /// For the calls to a peer.
  static ClientInterceptor onCallsTo(StartTable table, String peer) {
    return new ClientInterceptor() {
      @Override
      public <Q, R> ClientCall<Q, R> interceptCall(
          MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        var check = new StartCheck(table, peer);
        return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
          @Override
          public void start(Listener<R> listener, Metadata headers) {
            super.start(check.guard(listener), check.write(headers));
          }
        };
      }
    };
  }

  private <R> ClientCall.Listener<R> guard(ClientCall.Listener<R> listener) {
    return new SimpleForwardingClientCallListener<>(listener) {
      private boolean refused;

      @Override
      public void onHeaders(Metadata headers) {
        readOrRefuse(headers);
        super.onHeaders(headers);
      }

      @Override
      public void onMessage(R reply) {
        refused = refused || !passes();
        if (refused) {
          // gRPC ends the call when its listener throws.
          throw new IllegalStateException(REFUSAL);
        }
        super.onMessage(reply);
      }

      @Override
      public void onClose(Status status, Metadata trailers) {
        readOrRefuse(trailers);
        super.onClose(status, trailers);
      }

      private void readOrRefuse(Metadata headers) {
        try {
          read(headers);
        } catch (IOException damaged) {
          refused = true;
        }
      }
    };
  }
}
