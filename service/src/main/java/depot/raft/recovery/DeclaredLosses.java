package depot.raft.recovery;

import depot.raft.RaftMember;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/// Which peers a starting replica need not wait for.
///
/// "X is lost" is a statement about one moment: X may return, and acknowledge entries together with
/// this node. So it covers a replica only if the replica has not run since that moment. Those
/// entries are then safe even if no withdrawal arrives, and no disk or cache can bring an old
/// declaration back.
public final class DeclaredLosses {
  private record Loss(
      long asOfNanos,
      Function<String, List<RaftMember>> witnesses,
      Function<String, List<RaftMember>> unlisted) {}

  private final Map<String, Loss> byPeer = new ConcurrentHashMap<>();
  private final Map<String, Long> stoppedAtNanos = new ConcurrentHashMap<>();

  public void declare(
      String peer,
      long asOfNanos,
      Function<String, List<RaftMember>> witnesses,
      Function<String, List<RaftMember>> unlisted) {
    byPeer.merge(
        peer,
        new Loss(asOfNanos, witnesses, unlisted),
        (old, given) -> given.asOfNanos - old.asOfNanos > 0 ? given : old);
  }

  public void withdraw(String peer) {
    byPeer.remove(peer);
  }

  /// Call it whenever a group's replica has stopped running.
  public void noteStopped(String group) {
    stoppedAtNanos.put(group, System.nanoTime());
  }

  /// The declarations that cover a replica, as of one moment.
  ///
  /// @param standIns the peers that it may start without, each with the members that must answer in
  ///   its place
  /// @param unlisted see [RestartGate#awaitedAmong]
  public record Covering(Map<String, List<RaftMember>> standIns, List<RaftMember> unlisted) {}

  /// For a replica that is not running.
  public Covering covering(String group) {
    Long stoppedAt = stoppedAtNanos.get(group);
    var standIns = new HashMap<String, List<RaftMember>>();
    var unlisted = new ArrayList<RaftMember>();
    byPeer.forEach((peer, loss) -> {
      if (stoppedAt == null || loss.asOfNanos - stoppedAt > 0) {
        // In this order, a map that arrives in between leaves neither list short.
        unlisted.addAll(loss.unlisted.apply(group));
        standIns.put(peer, loss.witnesses.apply(group));
      }
    });
    return new Covering(standIns, unlisted);
  }
}
