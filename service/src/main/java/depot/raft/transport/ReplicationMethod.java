package depot.raft.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.raft.ProcessStart;
import depot.raft.storage.AppliedVersion;
import depot.raft.storage.CheckpointManifest;
import depot.raft.storage.EntryDigests;
import depot.raft.storage.LogPosition;
import depot.raft.storage.PeerState;
import depot.raft.storage.ReplicationJson;
import depot.raft.storage.SpanDigests;
import depot.raft.storage.TermHistory;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.BytesValue;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;

/// The gRPC calls between peers: Raft's three, and ours for replicas that are starting.
///
/// Ratis's own gRPC services are not used. They can't carry a secret without TLS, and would open
/// its client and administration protocols to the network.
public record ReplicationMethod<Q, R>(MethodDescriptor<Q, R> method) {
  static final String SERVICE = "depot.Replication2";

  /// A log file, which is one entry over its limit at most, or a large manifest.
  static final int MAX_MESSAGE_BYTES = 8 << 20;

  /// Fixed, or gRPC would follow messages with pings to measure the link. It holds two appends.
  static final int WINDOW_BYTES = 4 << 20;

  /// The same for replies. It is renewed by halves, and one half holds the pieces of a copy.
  static final int REPLY_WINDOW_BYTES = 32 << 20;

  static final Metadata.Key<byte[]> CREDENTIAL = key("credential-bin");
  static final Metadata.Key<byte[]> CLUSTER = key("cluster-bin");
  static final Metadata.Key<byte[]> SENDER = key("sender-bin");
  static final Metadata.Key<byte[]> RECIPIENT = key("recipient-bin");
  static final Metadata.Key<byte[]> STARTS = key("starts-bin");

  public record Groups(List<String> names) {}

  /// Leaves out the groups whose state the node does not know at the moment.
  ///
  /// @param starts the latest of this node and of the peers that the states name. Earlier versions
  ///   do not send them
  /// @param unsynced present if the caller's start may not be on this node's disk
  @JsonInclude(JsonInclude.Include.NON_ABSENT)
  public record PeerStates(
      Map<String, PeerState> byGroup,
      Optional<Map<String, ProcessStart>> starts,
      Optional<Boolean> unsynced) {
    public PeerStates(Map<String, PeerState> byGroup, Optional<Map<String, ProcessStart>> starts) {
      this(byGroup, starts, Optional.empty());
    }
  }

  public record LeaderNotice(String group, String leader) {}

  public record TakeoverPoll(String group, String sender) {}

  /// @param missesLeader whether the heartbeat of that term's leader is overdue
  public record TakeoverAnswer(long term, boolean missesLeader, LogPosition last) {}

  /// @param epoch of the group's record of fences
  public record PromiseRequest(String group, String peer, long epoch) {}

  public record EntriesAfter(String group, LogPosition position) {}

  public record EntryRange(String group, long first, long last) {}

  public record VersionLimit(String group, long version) {}

  public record FileRange(String group, String digest, long offset) {}

  public static final ReplicationMethod<AppendEntriesRequestProto, AppendEntriesReplyProto> APPEND =
      of(
              "Append",
              proto(AppendEntriesRequestProto.getDefaultInstance()),
              proto(AppendEntriesReplyProto.getDefaultInstance()))
          .streaming();

  /// [GroupHeartbeat]s, and a bit for each.
  public static final ReplicationMethod<byte[], byte[]> HEARTBEATS =
      of("Pulse", bytes(), bytes()).streaming();

  public static final ReplicationMethod<RequestVoteRequestProto, RequestVoteReplyProto> VOTE =
      of(
          "Vote",
          proto(RequestVoteRequestProto.getDefaultInstance()),
          proto(RequestVoteReplyProto.getDefaultInstance()));
  public static final ReplicationMethod<
          StartLeaderElectionRequestProto, StartLeaderElectionReplyProto>
      START_ELECTION =
          of(
              "TakeOver",
              proto(StartLeaderElectionRequestProto.getDefaultInstance()),
              proto(StartLeaderElectionReplyProto.getDefaultInstance()));

  /// Asks another follower whether it misses the leader too. It changes nothing.
  public static final ReplicationMethod<TakeoverPoll, TakeoverAnswer> TAKEOVER_POLL =
      of("TakeoverPoll", json(TakeoverPoll.class), json(TakeoverAnswer.class));

  public static final ReplicationMethod<Groups, PeerStates> PEER_STATES =
      of("Standings", json(Groups.class), json(PeerStates.class));

  /// Asks a newcomer to copy the group and start. The reply says whether it is running.
  public static final ReplicationMethod<LeaderNotice, Boolean> INVITE =
      of("Invite", json(LeaderNotice.class), json(Boolean.class));

  /// Asks a follower to promise that it will ignore a peer. The reply says whether it has.
  public static final ReplicationMethod<PromiseRequest, Boolean> PROMISE =
      of("Promise", json(PromiseRequest.class), json(Boolean.class));

  /// Tells a follower that the entries it needs are trimmed, so it must copy a checkpoint.
  public static final ReplicationMethod<LeaderNotice, Boolean> LOG_TRIMMED =
      of("Overtaken", json(LeaderNotice.class), json(Boolean.class));

  /// The reply holds the entries, and the source's last position in place of the previous one.
  public static final ReplicationMethod<EntriesAfter, AppendEntriesRequestProto> ENTRIES =
      of(
          "Entries",
          json(EntriesAfter.class),
          proto(AppendEntriesRequestProto.getDefaultInstance()));

  /// The digest of those committed entries of a range that the replica still remembers.
  public static final ReplicationMethod<EntryRange, EntryDigests.Sum> DIGEST =
      of("Digest", json(EntryRange.class), json(EntryDigests.Sum.class));

  /// The sums of those spans of committed entries that lie within a range.
  public static final ReplicationMethod<EntryRange, SpanDigests.Spans> SPANS =
      of("Spans", json(EntryRange.class), json(SpanDigests.Spans.class));

  /// Where the replica's latest terms began, among its committed entries.
  public static final ReplicationMethod<String, TermHistory.Entries> TERMS =
      of("Terms", json(String.class), json(TermHistory.Entries.class));

  /// A running replica's latest version that is not above a limit.
  public static final ReplicationMethod<VersionLimit, AppliedVersion> VERSION =
      of("Version", json(VersionLimit.class), json(AppliedVersion.class));

  /// The bytes of log between a position and the source's checkpoint.
  public static final ReplicationMethod<EntriesAfter, Long> BACKLOG =
      of("Backlog", json(EntriesAfter.class), json(Long.class));

  public static final ReplicationMethod<String, CheckpointManifest> MANIFEST =
      of("Manifest", json(String.class), json(CheckpointManifest.class));
  public static final ReplicationMethod<FileRange, BytesValue> FILE =
      of("File", json(FileRange.class), proto(BytesValue.getDefaultInstance()));

  /// What a caller sends in place of the secret, which may protect other ports too.
  static byte[] credential(Optional<String> secret) {
    return CheckpointManifest.digestOf((SERVICE + ":" + secret.orElse("")).getBytes(UTF_8));
  }

  /// For a [ReplicationStream].
  private ReplicationMethod<Q, R> streaming() {
    return new ReplicationMethod<>(
        method.toBuilder().setType(MethodDescriptor.MethodType.BIDI_STREAMING).build());
  }

  private static Metadata.Key<byte[]> key(String name) {
    return Metadata.Key.of(name, Metadata.BINARY_BYTE_MARSHALLER);
  }

  private static <Q, R> ReplicationMethod<Q, R> of(
      String name, MethodDescriptor.Marshaller<Q> request, MethodDescriptor.Marshaller<R> reply) {
    return new ReplicationMethod<>(
        MethodDescriptor.newBuilder(request, reply)
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE, name))
            .build());
  }

  /// gRPC's own marshaller would keep a buffer of the largest message for each thread.
  @SuppressWarnings("unchecked") // A message's parser makes messages of its type.
  private static <T extends MessageLite> MethodDescriptor.Marshaller<T> proto(T prototype) {
    return new CheckedMarshaller<>(
        value -> new CheckedMarshaller.Body(value.getSerializedSize(), value::writeTo),
        stream -> (T) prototype.getParserForType().parseFrom(stream));
  }

  private static MethodDescriptor.Marshaller<byte[]> bytes() {
    return new CheckedMarshaller<>(CheckedMarshaller.Body::of, InputStream::readAllBytes);
  }

  private static <T> MethodDescriptor.Marshaller<T> json(Class<T> type) {
    return new CheckedMarshaller<>(
        value -> CheckedMarshaller.Body.of(ReplicationJson.encode(value)),
        stream -> ReplicationJson.decode(stream.readAllBytes(), type));
  }
}
