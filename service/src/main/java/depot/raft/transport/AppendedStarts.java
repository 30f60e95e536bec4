package depot.raft.transport;

import depot.raft.ProcessStart;
import depot.raft.RaftMember;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.ReplicationJson;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageOrBuilder;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;

/// Sends the members' [starts][StartTable] along with each list of members. A start does not ask a
/// newcomer that is not listed yet. Under a new list, that one could make a majority with the
/// earlier process.
///
/// They also go with each vote and each acknowledgment. A candidate or leader that a start has not
/// asked may hold a reply from the earlier process. It learns of the later one from any member that
/// was asked, and whose reply it gets afterwards.
public final class AppendedStarts {
  /// A number that Ratis does not use, so that earlier releases pass over the field.
  private static final int FIELD = 1000;

  record Starts(Map<String, ProcessStart> byNode) {}

  private AppendedStarts() {}

  public static AppendEntriesRequestProto addTo(
      AppendEntriesRequestProto request, StartTable table) {
    List<RaftMember> listed =
        request.getEntriesList().stream()
            .filter(LogEntryProto::hasConfigurationEntry)
            .map(entry -> GroupMembers.of(entry.getIndex(), entry.getConfigurationEntry()))
            .flatMap(members -> members.everyone().stream())
            .toList();
    return listed.isEmpty()
        ? request
        : request.toBuilder().setUnknownFields(encode(listed, table)).build();
  }

  /// Call it once the vote has been cast.
  ///
  /// @param listed the voter and its members
  public static RequestVoteReplyProto addTo(
      RequestVoteReplyProto vote, List<RaftMember> listed, StartTable table) {
    return vote.toBuilder().setUnknownFields(encode(listed, table)).build();
  }

  /// Call it once the entries have been synced.
  ///
  /// @param listed the follower and its members
  public static AppendEntriesReplyProto addTo(
      AppendEntriesReplyProto reply, List<RaftMember> listed, StartTable table) {
    return reply.toBuilder().mergeUnknownFields(encode(listed, table)).build();
  }

  private static UnknownFieldSet encode(List<RaftMember> listed, StartTable table) {
    ByteString json = ByteString.copyFrom(ReplicationJson.encode(new Starts(table.ofAll(listed))));
    var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(json).build();
    return UnknownFieldSet.newBuilder().addField(FIELD, field).build();
  }

  /// Call it before the entries join the log.
  public static void learnFrom(AppendEntriesRequestProto request, StartTable table)
      throws IOException {
    decode(request.getUnknownFields()).forEach(table::learn);
  }

  /// Call it before the vote or the acknowledgment is counted.
  ///
  /// @return whether the process that gave it is still the peer's latest. Always true of an earlier
  ///   release, which does not say
  public static BooleanSupplier learnFrom(MessageOrBuilder reply, String peer, StartTable table)
      throws IOException {
    Map<String, ProcessStart> starts = decode(reply.getUnknownFields());
    starts.forEach(table::learn);
    ProcessStart givenAs = starts.get(peer);
    return () -> givenAs == null || table.isLatest(peer, givenAs);
  }

  private static Map<String, ProcessStart> decode(UnknownFieldSet fields) throws IOException {
    List<ByteString> values = fields.getField(FIELD).getLengthDelimitedList();
    return values.isEmpty()
        ? Map.of()
        : ReplicationJson.decode(values.getLast().toByteArray(), Starts.class).byNode();
  }
}
