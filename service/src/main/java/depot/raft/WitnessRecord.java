package depot.raft;

import java.util.Optional;

/// What the [FenceRegistry] knows as a group's *witness*, which stands in for the members that are
/// missing from an election or a commit. See "Three disks" in design/recovery.md.
///
/// The *mark* is the last entry that it has witnessed, which is committed. Once the group is
/// adopted, every member but the omitted one has every committed entry beyond the mark.
///
/// @param adopted whether every member has been seen to follow these rules
/// @param term the highest in which it has stood in
/// @param serial of the latest mark by that term's leader
/// @param omitted the member that a leader of release 0.3.0 or earlier may have left out with no
///   mark. A later leader's first mark covers all that, and names nobody
public record WitnessRecord(
    boolean adopted,
    long term,
    long serial,
    long markTerm,
    long markIndex,
    Optional<String> omitted) {
  public static final WitnessRecord FIRST = new WitnessRecord(false, 0, 0, 0, -1, Optional.empty());

  /// As if a witness had seen only this committed entry.
  public static WitnessRecord marking(long term, long index) {
    return new WitnessRecord(false, term, 0, term, index, Optional.empty());
  }

  /// Whether a log that ends there holds the mark, by Raft's order of logs.
  public boolean isReachedBy(long lastTerm, long lastIndex) {
    return lastTerm == markTerm ? lastIndex >= markIndex : lastTerm > markTerm;
  }

  public boolean omits(String member) {
    return omitted.filter(member::equals).isPresent();
  }

  /// Whether a running member whose log ends there has every committed entry.
  public boolean vouchesFor(String member, long lastTerm, long lastIndex) {
    return adopted && !hasLeftBehind(member, lastTerm, lastIndex);
  }

  /// Whether it may have stood in for that member at an entry which such a log lacks.
  public boolean hasLeftBehind(String member, long lastTerm, long lastIndex) {
    return omits(member) || !isReachedBy(lastTerm, lastIndex);
  }

  WitnessRecord inTerm(long other) {
    return other > term ? new WitnessRecord(adopted, other, 0, markTerm, markIndex, omitted) : this;
  }

  WitnessRecord after(FenceCommand.Mark mark) {
    boolean latest = mark.serial() > inTerm(mark.term()).serial;
    return new WitnessRecord(
        adopted || mark.adopts(),
        mark.term(),
        Math.max(mark.serial(), inTerm(mark.term()).serial),
        mark.term(),
        mark.term() == markTerm ? Math.max(markIndex, mark.index()) : mark.index(),
        latest ? mark.omitted() : omitted);
  }
}
