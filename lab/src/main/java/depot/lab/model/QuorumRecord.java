package depot.lab.model;

import org.jspecify.annotations.Nullable;

/// The catalog's record of a partition in the [QuorumModel].
///
/// @param term the highest in which it has stood in for a member
/// @param serial of the latest mark by that term's leader
/// @param mark the last entry that it has witnessed. Only its position is stored
/// @param omitted the member that may lack committed entries beyond the mark
/// @param sealed the survivor's log at the latest seal, the new members and a command
record QuorumRecord(
    int epoch,
    boolean adopted,
    int term,
    int serial,
    ModelLog mark,
    @Nullable NodeName omitted,
    ModelLog sealed) {
  static final QuorumRecord FIRST =
      new QuorumRecord(0, false, 0, 0, ModelLog.EMPTY, null, ModelLog.EMPTY);

  QuorumRecord nextEpoch() {
    return new QuorumRecord(epoch + 1, adopted, term, serial, mark, omitted, sealed);
  }

  QuorumRecord inTerm(int other) {
    return other > term ? new QuorumRecord(epoch, adopted, other, 0, mark, omitted, sealed) : this;
  }

  QuorumRecord marking(ModelLog log) {
    return new QuorumRecord(
        epoch, adopted, term, serial, mark.precedes(log) ? log : mark, omitted, sealed);
  }

  QuorumRecord omitting(@Nullable NodeName member, int nextSerial, boolean adopts) {
    return new QuorumRecord(epoch, adopted || adopts, term, nextSerial, mark, member, sealed);
  }
}
