package depot.raft.storage;

import depot.raft.RaftMember;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.util.ProtoUtils;

/// A group's voters, as of one log entry.
///
/// @param previous empty, except during a joint change, when both lists need a majority
public record GroupMembers(long index, List<RaftMember> current, List<RaftMember> previous) {
  public static final GroupMembers UNKNOWN = of(List.of());

  public GroupMembers {
    current = List.copyOf(current);
    previous = List.copyOf(previous);
  }

  public static GroupMembers of(List<RaftMember> members) {
    return new GroupMembers(LogPosition.GENESIS.index(), members, List.of());
  }

  public static GroupMembers of(RaftConfiguration configuration) {
    return new GroupMembers(
        configuration.getLogEntryIndex(),
        fromRatis(configuration.getCurrentPeers()),
        fromRatis(configuration.getPreviousPeers()));
  }

  public static GroupMembers of(long index, RaftConfigurationProto configuration) {
    return new GroupMembers(
        index,
        fromRatis(ProtoUtils.toRaftPeers(configuration.getPeersList())),
        fromRatis(ProtoUtils.toRaftPeers(configuration.getOldPeersList())));
  }

  public List<RaftMember> everyone() {
    var byId = new TreeMap<String, RaftMember>();
    Stream.concat(previous.stream(), current.stream()).forEach(peer -> byId.put(peer.id(), peer));
    return List.copyOf(byId.values());
  }

  public Optional<RaftMember> find(String id) {
    return everyone().stream().filter(peer -> peer.id().equals(id)).findAny();
  }

  public boolean includes(String id) {
    return find(id).isPresent();
  }

  int shortestList() {
    return previous.isEmpty() ? current.size() : Math.min(current.size(), previous.size());
  }

  public boolean consistsOf(String id) {
    return includes(id) && everyone().size() == 1;
  }

  /// Whether the peers that pass the test are a majority, of both lists if there are two.
  public boolean majority(Predicate<RaftMember> test) {
    return majority(current, test) && (previous.isEmpty() || majority(previous, test));
  }

  private static boolean majority(List<RaftMember> peers, Predicate<RaftMember> test) {
    return 2 * peers.stream().filter(test).count() > peers.size();
  }

  public LogEntryProto toEntry() {
    var configuration =
        RaftConfigurationProto.newBuilder()
            .addAllPeers(ProtoUtils.toRaftPeerProtos(toRatis(current)))
            .addAllOldPeers(ProtoUtils.toRaftPeerProtos(toRatis(previous)));
    return LogEntryProto.newBuilder().setIndex(index).setConfigurationEntry(configuration).build();
  }

  public static List<RaftPeer> toRatis(List<RaftMember> peers) {
    return peers.stream()
        .map(peer -> RaftPeer.newBuilder().setId(peer.id()).setAddress(peer.address()).build())
        .toList();
  }

  public static List<RaftMember> fromRatis(Collection<RaftPeer> peers) {
    return peers.stream()
        .map(peer -> new RaftMember(peer.getId().toString(), peer.getAddress()))
        .sorted(Comparator.comparing(RaftMember::id))
        .toList();
  }
}
