package depot.raft.recovery;

import depot.raft.FenceRecord;
import depot.raft.RaftMember;
import depot.raft.WitnessRecord;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.storage.PeerState;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Guard 1: a replica catches up before it votes. Raft assumes that a disk is never rolled back,
/// and a replica cannot tell that its own has been. So on every start it finds a [RecoveryTarget]:
/// the highest term and the most advanced log among its peers. Whatever it once acknowledged, or
/// whomever it voted for, the other party still knows. It copies the log up to the target and takes
/// the target's term before Ratis runs it.
///
/// It needs every other member, not a majority: the one that is silent may be a leader or a
/// candidate that is still counting on the forgotten reply. The exceptions are a fence, and quorums
/// of [three disks][#mayMissOne]. And it takes the [voters][PeerState#holding] from the most
/// advanced log, since its own may list former ones.
///
/// @param knownMembers the members that the node was told of
/// @param answers one round of answers, by peer id
/// @param lost the peers that an operator has declared lost; all, if the group has taken no command
/// @param record from the registry, after the replica last ran and before the answers were asked
///   for
/// @param standIns by lost peer, the members that must answer in its place
/// @param firstRun whether the replica has yet to run under this start of its process. Only then
///   can its peers tell the replies that it may have forgotten from those that it will give
public record RestartGate(
    String self,
    List<RaftMember> knownMembers,
    PeerState own,
    Map<String, PeerState> answers,
    Predicate<String> lost,
    Optional<FenceRecord> record,
    Map<String, List<RaftMember>> standIns,
    boolean firstRun) {
  private static final int MIN_LIST_AFTER_A_DROP = 3;

  /// For a group whose lost members, if any, have not been replaced.
  public RestartGate(
      String self,
      List<RaftMember> knownMembers,
      PeerState own,
      Map<String, PeerState> answers,
      Predicate<String> lost,
      Optional<FenceRecord> record) {
    this(self, knownMembers, own, answers, lost, record, Map.of(), true);
  }

  /// Whether this is a new group, and not an emptied disk: all its members say they have nothing. A
  /// minority may be silent, if declared lost.
  public boolean isNewGroup() {
    return own.kind() == PeerState.Kind.BLANK
        && holders().isEmpty()
        && others(knownMembers).allMatch(id -> agreesToFound(answers.get(id)) || lost.test(id))
        && GroupMembers.of(knownMembers)
            .majority(peer -> peer.id().equals(self) || agreesToFound(answers.get(peer.id())));
  }

  private boolean agreesToFound(@Nullable PeerState answer) {
    return answer != null
        && answer.kind() == PeerState.Kind.BLANK
        && ids(answer.members().current()).equals(ids(knownMembers));
  }

  public GroupMembers members() {
    return mostAdvanced().map(PeerState::members).orElse(GroupMembers.UNKNOWN);
  }

  /// Of two equal logs, the one that names fewer voters knows more to be committed.
  private Optional<PeerState> mostAdvanced() {
    return allStates()
        .filter(peerState -> peerState.kind() == PeerState.Kind.HOLDING)
        .filter(peerState -> !peerState.members().current().isEmpty())
        .max(Comparator.comparing(PeerState::last).thenComparingInt(it -> -it.voters().size()));
  }

  /// The peers whose answers are still needed.
  public List<String> awaited() {
    List<RaftMember> voters = voters();
    if (ids(voters).equals(Set.of(self))) {
      // The disk may date from before the group grew, when only the hints can tell.
      return others(knownMembers).filter(id -> !answers.containsKey(id) && !lost.test(id)).toList();
    }
    // An outsider has promised nothing, unless a change that a majority has seen let it in.
    if (!ids(voters).contains(self) && members().majority(peer -> answeredOrLost(peer.id()))) {
      return List.of();
    }
    return fenceEndsWait(voters) || mayMissOne()
        ? List.of()
        : others(voters).filter(id -> !answeredOrLost(id)).toList();
  }

  /// Whether every quorum that this member may have been in has another party that has answered. If
  /// that party replied first, its answer has the entry or the term. If it replies later, it names
  /// this start, and the forgotten reply is not counted.
  private boolean mayMissOne() {
    List<RaftMember> voters = voters();
    boolean threeDisks =
        record.isPresent()
            ? record.get().adopted()
                && !isShortOfMark()
                && listsAtLeast(PeerState.MIN_LIST_BESIDE_A_WITNESS)
            : listsAtLeast(PeerState.MIN_LIST_FOR_THREE_DISKS);
    return firstRun
        && threeDisks
        && ids(voters).contains(self)
        && others(voters).filter(id -> !vouches(id)).count() <= 1;
  }

  /// Whether each list that the voters come from has so many members.
  private boolean listsAtLeast(int size) {
    List<RaftMember> voters = voters();
    LogPosition last = target().entry();
    return allStates()
        .filter(it -> it.last().equals(last) && it.voters().equals(voters))
        .flatMap(it -> it.switched().stream())
        .anyMatch(it -> it.shortestList() >= size);
  }

  /// Whether the witness has committed an entry that none of these logs has.
  public boolean isShortOfMark() {
    LogPosition last = target().entry();
    return !witness().orElse(WitnessRecord.FIRST).isReachedBy(last.term(), last.index());
  }

  /// Whether only a peer's damaged files may hold entries beyond the target. That peer may yet be
  /// mended, and otherwise gives them up in its own start.
  public boolean awaitsRepairOfPeer() {
    return !lostEntries(self) && others(voters()).anyMatch(this::lostEntries);
  }

  /// Whether the list may be one that the group has left: old disks of a member and of the one that
  /// was replaced agree on it, and so does a member that was away. A witness would have a mark
  /// beyond such logs, and a fence names the present list.
  public boolean mayBeFormerList() {
    return record.filter(FenceRecord::adopted).isEmpty()
        && !groupRuns()
        && !fenceEndsWait(voters());
  }

  /// Whom such a list must also hear from, unless it agrees with the members that are recorded
  /// outside the log. It may have a newcomer more than those, or have dropped a silent member.
  public List<String> awaitedAmongRecorded(List<RaftMember> recorded) {
    Set<String> voters = ids(voters());
    boolean agrees =
        voters.containsAll(ids(recorded))
            || (ids(recorded).containsAll(voters) && voters.size() >= MIN_LIST_AFTER_A_DROP);
    List<String> silent =
        others(recorded).filter(id -> !answers.containsKey(id) && !lost.test(id)).toList();
    return agrees || (silent.size() == 1 && mayMissOne()) ? List.of() : silent;
  }

  private boolean vouches(String id) {
    PeerState answer = answers.get(id);
    return answer != null && answer.vouches() && witness().filter(it -> it.omits(id)).isEmpty();
  }

  private Optional<WitnessRecord> witness() {
    return record.flatMap(FenceRecord::witness);
  }

  /// Whether anyone knows that the group has switched to quorums of three disks.
  public boolean hasSwitched() {
    return witness().isPresent() || allStates().anyMatch(it -> it.switched().isPresent());
  }

  private boolean runs(String id) {
    PeerState answer = answers.get(id);
    return answer != null && answer.running();
  }

  /// Whether this member goes on without another, of whose terms it then may know nothing.
  public boolean skipsLostMember() {
    List<RaftMember> members = isNewGroup() ? knownMembers : voters();
    return ids(members).contains(self)
        && others(members).anyMatch(id -> lost.test(id) && !answers.containsKey(id));
  }

  /// Whom a replica that was discarded must also hear from, before it copies a log. That log may be
  /// an old disk's, from before the replica left, and nothing else would then keep its former
  /// members from running. Only the [witnesses][#witnesses] can tell. They need not if [the group
  /// runs][#groupRuns]. Nor if it has the replica as a voter, and a fence records these voters or
  /// all that have answered run: an old disk runs only once it has caught up.
  public List<String> awaitedAfterLeaving() {
    List<RaftMember> voters = voters();
    boolean othersRun =
        ids(voters).contains(self)
            && others(voters).anyMatch(this::runs)
            && others(voters).filter(this::answeredOrLost).allMatch(this::runs);
    return groupRuns() || fenceEndsWait(voters) || mayMissOne() || othersRun
        ? List.of()
        : silentWitnesses();
  }

  /// The same for a replica that has nothing, and so cannot tell whether it has left or was
  /// emptied. The log is current if the group runs. Whether a silent voter is needed is for
  /// [#awaited] to say. Beside four or more voters, one witness may be silent anyway: two of the
  /// other voters would know of a change, and only one disk may be faulty.
  public List<String> awaitedIfEmpty() {
    Set<String> voters = ids(voters());
    List<String> silent = silentWitnesses();
    boolean oneOfMany =
        voters.contains(self)
            && voters.size() >= 4
            && others(knownMembers).count() >= 4
            && silent.size() == 1;
    return groupRuns() || oneOfMany || mayMissOne()
        ? List.of()
        : silent.stream().filter(id -> !voters.contains(self) || !voters.contains(id)).toList();
  }

  /// The same for an outsider beside a lost member. That one counts towards the majority that
  /// [#awaited] asks for, but cannot say whether it has seen the outsider added.
  public List<String> awaitedIfOutside() {
    return ids(voters()).contains(self) || others(voters()).noneMatch(lost)
        ? List.of()
        : awaitedAfterLeaving();
  }

  /// Whether every log is older than one that this node has deleted. That holds whatever it was
  /// told of the members, so a deletion never lets it run with less than it had. A group that runs
  /// all the same has given those entries up.
  ///
  /// @param leftAt a committed entry that the deleted log did not go beyond
  public boolean isOlderThan(LogPosition leftAt) {
    return target().entry().precedes(leftAt) && !groupRuns();
  }

  /// Recovery rule 3. The list of members may be an old disk's, of which only a lost peer knew that
  /// it had changed. These are the group's other members now, if they have not answered. One that
  /// has left since knows nothing, and names its successors.
  public List<String> awaitedInPlaceOfLost() {
    Set<String> listed = ids(isNewGroup() ? knownMembers : members().everyone());
    var next = new ArrayDeque<String>();
    listed.forEach(id -> next.addAll(ids(standIns.getOrDefault(id, List.of()))));
    var witnesses = new TreeSet<String>();
    while (!next.isEmpty()) {
      String id = next.remove();
      if (!id.equals(self) && !listed.contains(id) && witnesses.add(id)) {
        others(successorsOf(id)).filter(it -> !ids(knownMembers).contains(it)).forEach(next::add);
      }
    }
    return witnesses.stream()
        .filter(id -> !standIns.containsKey(id) && !answers.containsKey(id))
        .toList();
  }

  /// Which of the nodes that the map does not list must answer too. A lost member may have been the
  /// only one beside an old disk to know that the group has added one of them. That cannot be if
  /// [the group runs][#groupRuns], or a fence records these voters.
  ///
  /// They are not asked until a log has been found without them. A former member that never saw its
  /// removal looks just like such a newcomer, and its old log would pass for the group's.
  public List<RaftMember> awaitedAmong(List<RaftMember> unlisted) {
    if (unlisted.isEmpty()
        || (mostAdvanced().isEmpty() && !isNewGroup())
        || groupRuns()
        || fenceEndsWait(voters())
        || mayMissOne()) {
      return List.of();
    }
    return unlisted.stream()
        .filter(node -> !node.id().equals(self))
        .filter(node -> !standIns.containsKey(node.id()) && !answers.containsKey(node.id()))
        .distinct()
        .toList();
  }

  /// Whether every committed entry is on one that runs: they are a majority, or one is a fence's
  /// holder. A newcomer counts the members, since the voters may include a dead one that has left.
  public boolean groupRuns() {
    GroupMembers counted = ids(voters()).contains(self) ? GroupMembers.of(voters()) : members();
    return counted.majority(peer -> runs(peer.id()))
        || record.flatMap(FenceRecord::fence).stream()
            .anyMatch(fence -> fence.holders().stream().anyMatch(this::runs));
  }

  private List<String> silentWitnesses() {
    return witnesses().stream()
        .filter(id -> !answeredOrLost(id) && successorsOf(id).isEmpty())
        .toList();
  }

  /// The members that the node was told of, and the successors of each that has left since or is
  /// lost.
  private Set<String> witnesses() {
    var witnesses = new TreeSet<String>();
    for (var next = new ArrayDeque<>(knownMembers); !next.isEmpty(); ) {
      String id = next.remove().id();
      if (!id.equals(self) && witnesses.add(id)) {
        next.addAll(successorsOf(id));
        next.addAll(standIns.getOrDefault(id, List.of()));
      }
    }
    return witnesses;
  }

  private List<RaftMember> successorsOf(String id) {
    PeerState answer = answers.get(id);
    return answer != null && answer.kind() == PeerState.Kind.ELSEWHERE
        ? answer.referrals()
        : List.of();
  }

  /// While a member is fenced, only the two holders can elect or commit, and only together. So
  /// either needs to hear only from the other, and the fenced member only from one that has passed
  /// this gate. A declared loss does not stand in for that answer: the fenced member may then be
  /// the only one with entries that this disk has forgotten.
  private boolean fenceEndsWait(List<RaftMember> voters) {
    Optional<FenceRecord.Fence> fence = record.flatMap(FenceRecord::fence);
    if (fence.isEmpty()) {
      return false;
    }
    var recorded = new TreeSet<>(fence.get().holders());
    recorded.add(fence.get().peer());
    boolean isFenced = fence.get().peer().equals(self);
    // A holder that runs without a promise has seen a later record.
    return recorded.equals(ids(voters))
        && recorded.contains(self)
        && holders().stream()
            .filter(answer -> fence.get().holders().contains(answer.getKey()))
            .map(Map.Entry::getValue)
            .anyMatch(holder -> holder.running() ? holder.promised() : !isFenced);
  }

  /// Whether the group may have a fence. If it has, both holders have promised, and with one faulty
  /// disk at least one still says so, unless it is declared lost.
  public boolean mayHaveFence() {
    return answers.values().stream().anyMatch(PeerState::promised)
        || others(voters()).anyMatch(lost);
  }

  /// Everyone who may still vote, according to the most advanced log.
  public List<RaftMember> voters() {
    return mostAdvanced().map(PeerState::voters).orElse(List.of());
  }

  /// The members that have lost entries beyond the target, if this is one of them and they are a
  /// majority. A committed entry may then be gone from every log, so only an operator may decide to
  /// continue.
  public List<String> damagedMajority() {
    GroupMembers members = members();
    Predicate<RaftMember> damaged = peer -> lostEntries(peer.id());
    boolean majority =
        GroupMembers.of(members.current()).majority(damaged)
            || GroupMembers.of(members.previous()).majority(damaged);
    return majority && members.includes(self) && lostEntries(self)
        ? members.everyone().stream().filter(damaged).map(RaftMember::id).toList()
        : List.of();
  }

  /// An emptied peer is not counted here. It is awaited, unless the group is just being founded.
  private boolean lostEntries(String id) {
    PeerState peerState = id.equals(self) ? own : answers.get(id);
    return peerState != null
        && !lost.test(id)
        && (target().entry().precedes(peerState.reached())
            || (id.equals(self) && own.kind() != PeerState.Kind.HOLDING));
  }

  private boolean answeredOrLost(String id) {
    PeerState answer = answers.get(id);
    return lost.test(id) || (answer != null && answer.kind() != PeerState.Kind.ELSEWHERE);
  }

  public RecoveryTarget target() {
    return allStates()
        .map(it -> new RecoveryTarget(it.term(), it.last()))
        .reduce(
            new RecoveryTarget(witness().map(WitnessRecord::term).orElse(0L), LogPosition.NONE),
            RecoveryTarget::max);
  }

  /// The peers that hold something, most advanced first.
  public List<Map.Entry<String, PeerState>> holders() {
    return answers.entrySet().stream()
        .filter(answer -> answer.getValue().kind() == PeerState.Kind.HOLDING)
        .sorted(Comparator.comparing(e -> e.getValue().last(), Comparator.reverseOrder()))
        .toList();
  }

  /// The holders in the order in which to copy from them. A near one that is running comes first:
  /// it is seldom far behind, and the most advanced then supplies only the rest.
  public List<Map.Entry<String, PeerState>> sources(Predicate<String> near) {
    if (answers.keySet().stream().allMatch(near)) {
      return holders();
    }
    return holders().stream()
        .sorted(
            Comparator.comparing(peer -> !(peer.getValue().running() && near.test(peer.getKey()))))
        .toList();
  }

  private Stream<PeerState> allStates() {
    return Stream.concat(Stream.of(own), answers.values().stream());
  }

  private Stream<String> others(List<RaftMember> peers) {
    return ids(peers).stream().filter(id -> !id.equals(self));
  }

  private static Set<String> ids(List<RaftMember> peers) {
    return peers.stream().map(RaftMember::id).collect(Collectors.toCollection(TreeSet::new));
  }
}
