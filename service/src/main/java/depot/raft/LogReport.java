package depot.raft;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/// How far one running replica's log reaches, and how much of it a reading of its state includes.
/// Two reports can prove that a reading is current with no leader: see [#isConfirmedBy].
///
/// @param lastIndex of its log, committed or not
/// @param appliedIndex exactly the entries in the reading
/// @param members the latest list in its log, which is read after `lastIndex`
/// @param membersIndex the entry of that list
/// @param joint whether that list is one half of a joint change
/// @param ignored the members that it has promised to ignore
/// @param starts the latest that it knows of each member, itself included, which are read last.
///   Earlier versions do not send them
/// @param lastTerm of the entry at `lastIndex`. Earlier versions do not send it
/// @param witnessed present if the group's witness has confirmed the reading. In such a group there
///   are no other reports, since two former members could agree, and both be out of date
public record LogReport(
    String replica,
    long lastIndex,
    long appliedIndex,
    List<String> members,
    long membersIndex,
    boolean joint,
    List<String> ignored,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Map<String, ProcessStart>> starts,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Long> lastTerm,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Boolean> witnessed) {
  private static final int GROUP_SIZE = 3;

  public LogReport {
    members = List.copyOf(members);
    ignored = List.copyOf(ignored);
  }

  /// A report that names no starts and no term.
  public LogReport(
      String replica,
      long lastIndex,
      long appliedIndex,
      List<String> members,
      long membersIndex,
      boolean joint,
      List<String> ignored) {
    this(
        replica,
        lastIndex,
        appliedIndex,
        members,
        membersIndex,
        joint,
        ignored,
        Optional.empty(),
        Optional.empty(),
        Optional.empty());
  }

  /// Whether this replica's reading includes every command that was acknowledged before both
  /// reports were asked for.
  ///
  /// Such a command is on two of the three members, and so in one of these two logs; and this
  /// replica has applied as much as either holds. Other members cannot have committed it, because
  /// the change to them would be in one of the two logs too. A replica that is ignored may have
  /// lost what it acknowledged, without the other having waited for it to catch up. One whose
  /// process has been replaced lacks what the later process acknowledged.
  public boolean isConfirmedBy(LogReport other) {
    if (witnessed.orElse(false)) {
      return true;
    }
    return isSecondOfThree(other)
        && !endsInAnotherTermThan(other)
        && !ignoresEither(other)
        && !knowsReplacementOf(other)
        && !other.knowsReplacementOf(this)
        && hasAppliedBothLogs(other);
  }

  /// A partition that was founded twice has two logs with the same list at the same index.
  private boolean endsInAnotherTermThan(LogReport other) {
    return lastTerm.isPresent() && other.lastTerm.isPresent() && !lastTerm.equals(other.lastTerm);
  }

  private boolean knowsReplacementOf(LogReport other) {
    return other
        .starts
        .map(all -> all.get(other.replica))
        .flatMap(theirs ->
            starts
                .map(all -> all.get(other.replica))
                .filter(it -> !it.orLater(theirs).equals(theirs)))
        .isPresent();
  }

  private boolean isSecondOfThree(LogReport other) {
    return !replica.equals(other.replica)
        && !joint
        && !other.joint
        && membersIndex == other.membersIndex
        && members.equals(other.members)
        && members.size() == GROUP_SIZE
        && members.contains(replica)
        && members.contains(other.replica);
  }

  private boolean ignoresEither(LogReport other) {
    return ignored.contains(other.replica) || other.ignored.contains(replica);
  }

  private boolean hasAppliedBothLogs(LogReport other) {
    return appliedIndex >= Math.max(membersIndex, Math.max(lastIndex, other.lastIndex));
  }
}
