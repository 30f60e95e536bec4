package depot.raft.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.raft.RaftMember;
import depot.raft.storage.ReplicationJson;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.MetadataUtils;

/// One call as 80a66a99 makes it: with the secret, and with no start.
public final class UnnumberedCall {
  private UnnumberedCall() {}

  /// Whether a node that belongs to no cluster answers it, or else refuses it.
  public static boolean isAnswered(
      RaftMember sender, String recipient, InetSocketAddress address, Optional<String> secret) {
    var headers = new Metadata();
    headers.put(ReplicationMethod.CREDENTIAL, ReplicationMethod.credential(secret));
    headers.put(ReplicationMethod.CLUSTER, new UUID(0, 0).toString().getBytes(UTF_8));
    headers.put(ReplicationMethod.SENDER, ReplicationJson.encode(sender));
    headers.put(ReplicationMethod.RECIPIENT, recipient.getBytes(UTF_8));
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(address)
            .usePlaintext()
            .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
            .build();
    try {
      var _ =
          ClientCalls.blockingUnaryCall(
              channel,
              ReplicationMethod.PEER_STATES.method(),
              CallOptions.DEFAULT,
              new ReplicationMethod.Groups(List.of()));
      return true;
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() != Status.Code.PERMISSION_DENIED) {
        throw e;
      }
      return false;
    } finally {
      channel.shutdownNow();
    }
  }
}
