package depot.raft.replica;

import depot.raft.RaftMember;
import depot.raft.storage.EntryDigests;
import depot.raft.storage.EntryDigests.Sum;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.transport.ReplicationClient;
import depot.raft.transport.ReplicationMethod;
import depot.runtime.Timing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/// Compares a replica's committed entries with those of the other members, by their content.
///
/// Within the fault model they never differ. Raft compares only terms, and would go on beside a
/// difference for ever, or overwrite the only copy of an acknowledged entry.
///
/// @param asked the members that are worth a call
record LogComparison(
    ReplicationClient peerClient,
    String group,
    EntryDigests own,
    GroupMembers members,
    Predicate<String> asked) {

  /// @param peers those that have committed something else at that index
  /// @param outvoted whether a majority of the members agrees on something else
  record Difference(long index, List<String> peers, boolean outvoted) {
    String describe() {
      return "its committed entry %d differs from that of %s".formatted(index, peers);
    }
  }

  /// @param complete whether every peer has answered, and has committed at least as much
  record Result(List<Difference> differences, boolean complete) {
    Optional<Difference> outvoted() {
      return differences.stream().filter(Difference::outvoted).findFirst();
    }
  }

  Result run() {
    Sum all = own.sum(0, Long.MAX_VALUE);
    var differences = new ArrayList<Difference>();
    boolean complete = true;
    boolean forgotten = all.empty();
    for (String peer : all.empty() ? List.<String>of() : peers()) {
      Optional<Sum> theirs = ask(peer, all.first(), all.last());
      complete &= theirs.filter(it -> it.last() == all.last()).isPresent();
      if (theirs.filter(this::differs).isPresent()) {
        complete = false;
        pollAt(firstDifference(peer, theirs.get())).ifPresent(differences::add);
      } else if (theirs.filter(it -> it.first() > all.last()).isPresent()) {
        forgotten = true;
      }
    }
    if (forgotten && differences.stream().noneMatch(Difference::outvoted)) {
      compareTerms().ifPresent(differences::add);
    }
    return new Result(differences, complete);
  }

  /// For entries whose digests a peer has forgotten. It still knows where each term began.
  private Optional<Difference> compareTerms() {
    LogPosition last = own.terms().last();
    var others = new TreeMap<String, Long>();
    for (String peer : LogPosition.GENESIS.precedes(last) ? peers() : List.<String>of()) {
      try {
        peerClient
            .call(peer, ReplicationMethod.TERMS, group, Timing.Raft.SMALL_CALL)
            .excluding(last)
            .ifPresent(theirs -> others.put(peer, theirs.term()));
      } catch (IOException silent) {
        // Or of a version that does not know the call.
      }
    }
    return difference(last.index(), others);
  }

  private List<String> peers() {
    return members.everyone().stream().map(RaftMember::id).filter(asked).toList();
  }

  private boolean differs(Sum theirs) {
    Sum mine = own.sum(theirs.first(), theirs.last());
    return !theirs.empty()
        && mine.first() == theirs.first()
        && mine.last() == theirs.last()
        && mine.value() != theirs.value();
  }

  /// A binary search. A lost reply can lead it astray, which [#pollAt] then finds out.
  private long firstDifference(String peer, Sum range) {
    long low = range.first();
    for (long high = range.last(); low < high; ) {
      long middle = (low + high) >>> 1;
      Optional<Sum> theirs = ask(peer, low, middle);
      if (theirs.isEmpty()) {
        break;
      } else if (differs(theirs.get())) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private Optional<Difference> pollAt(long index) {
    var others = new TreeMap<String, Sum>();
    for (String peer : peers()) {
      ask(peer, index, index).filter(this::differs).ifPresent(sum -> others.put(peer, sum));
    }
    return difference(index, others);
  }

  /// @param others what each peer that differs has instead
  private Optional<Difference> difference(long index, Map<String, ?> others) {
    boolean outvoted =
        others.values().stream()
            .anyMatch(other -> members.majority(member -> other.equals(others.get(member.id()))));
    return others.isEmpty()
        ? Optional.empty()
        : Optional.of(new Difference(index, List.copyOf(others.keySet()), outvoted));
  }

  /// Empty if the peer is silent, or of a version that does not know the call.
  private Optional<Sum> ask(String peer, long first, long last) {
    var range = new ReplicationMethod.EntryRange(group, first, last);
    try {
      return Optional.of(
          peerClient.call(peer, ReplicationMethod.DIGEST, range, Timing.Raft.SMALL_CALL));
    } catch (IOException silent) {
      return Optional.empty();
    }
  }
}
