package depot.cluster.replication;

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
record Membership(long index, List<Peer> current, List<Peer> previous) {
  static final Membership UNKNOWN = of(List.of());

  Membership {
    current = List.copyOf(current);
    previous = List.copyOf(previous);
  }

  static Membership of(List<Peer> members) {
    return new Membership(Position.GENESIS.index(), members, List.of());
  }

  static Membership of(RaftConfiguration configuration) {
    return new Membership(
        configuration.getLogEntryIndex(),
        fromRatis(configuration.getCurrentPeers()),
        fromRatis(configuration.getPreviousPeers()));
  }

  static Membership of(long index, RaftConfigurationProto configuration) {
    return new Membership(
        index,
        fromRatis(ProtoUtils.toRaftPeers(configuration.getPeersList())),
        fromRatis(ProtoUtils.toRaftPeers(configuration.getOldPeersList())));
  }

  List<Peer> everyone() {
    var byId = new TreeMap<String, Peer>();
    Stream.concat(previous.stream(), current.stream()).forEach(peer -> byId.put(peer.id(), peer));
    return List.copyOf(byId.values());
  }

  Optional<Peer> find(String id) {
    return everyone().stream().filter(peer -> peer.id().equals(id)).findAny();
  }

  boolean includes(String id) {
    return find(id).isPresent();
  }

  boolean consistsOf(String id) {
    return includes(id) && everyone().size() == 1;
  }

  /// Whether the peers that pass the test are a majority, of both lists if there are two.
  boolean majority(Predicate<Peer> test) {
    return majority(current, test) && (previous.isEmpty() || majority(previous, test));
  }

  private static boolean majority(List<Peer> peers, Predicate<Peer> test) {
    return 2 * peers.stream().filter(test).count() > peers.size();
  }

  LogEntryProto toEntry() {
    var configuration =
        RaftConfigurationProto.newBuilder()
            .addAllPeers(ProtoUtils.toRaftPeerProtos(toRatis(current)))
            .addAllOldPeers(ProtoUtils.toRaftPeerProtos(toRatis(previous)));
    return LogEntryProto.newBuilder().setIndex(index).setConfigurationEntry(configuration).build();
  }

  static List<RaftPeer> toRatis(List<Peer> peers) {
    return peers.stream()
        .map(peer -> RaftPeer.newBuilder().setId(peer.id()).setAddress(peer.address()).build())
        .toList();
  }

  static List<Peer> fromRatis(Collection<RaftPeer> peers) {
    return peers.stream()
        .map(peer -> new Peer(peer.getId().toString(), peer.getAddress()))
        .sorted(Comparator.comparing(Peer::id))
        .toList();
  }
}
