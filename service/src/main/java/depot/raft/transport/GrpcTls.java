package depot.raft.transport;

import java.util.Optional;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLContext;
import org.apache.ratis.thirdparty.io.grpc.ChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.InsecureChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.InsecureServerCredentials;
import org.apache.ratis.thirdparty.io.grpc.ServerCredentials;
import org.apache.ratis.thirdparty.io.grpc.internal.FixedObjectPool;
import org.apache.ratis.thirdparty.io.grpc.netty.InternalNettyServerCredentials;
import org.apache.ratis.thirdparty.io.grpc.netty.NettySslContextChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.netty.NettySslContextServerCredentials;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.ApplicationProtocolConfig;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.ApplicationProtocolConfig.Protocol;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.ApplicationProtocolNames;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.ClientAuth;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.IdentityCipherSuiteFilter;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.JdkSslContext;

/// Mutual TLS for gRPC, if the node has any. gRPC holds each peer's certificate against the host
/// name that was dialled.
final class GrpcTls {
  private GrpcTls() {}

  static ChannelCredentials forClient(Optional<SSLContext> tls) {
    return tls.map(context -> NettySslContextChannelCredentials.create(forNetty(context, true)))
        .orElseGet(InsecureChannelCredentials::create);
  }

  /// @param handshakes gRPC would use the executor of calls, which is the network's thread
  static ServerCredentials forServer(Optional<SSLContext> tls, Executor handshakes) {
    return tls.map(context -> NettySslContextServerCredentials.create(forNetty(context, false)))
        .map(InternalNettyServerCredentials::toNegotiator)
        .map(factory -> factory.newNegotiator(new FixedObjectPool<>(handshakes)))
        .map(InternalNettyServerCredentials::create)
        .orElseGet(InsecureServerCredentials::create);
  }

  private static JdkSslContext forNetty(SSLContext context, boolean client) {
    return new JdkSslContext(
        context,
        client,
        /* ciphers= */ null,
        IdentityCipherSuiteFilter.INSTANCE,
        new ApplicationProtocolConfig(
            Protocol.ALPN,
            SelectorFailureBehavior.NO_ADVERTISE,
            SelectedListenerFailureBehavior.ACCEPT,
            ApplicationProtocolNames.HTTP_2),
        ClientAuth.REQUIRE,
        new String[] {"TLSv1.3"},
        /* startTls= */ false);
  }
}
