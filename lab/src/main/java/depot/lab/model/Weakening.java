package depot.lab.model;

/// One change to the protocol. Each but the [#unweakened] ones must lead to a violation, which
/// shows both that the rule is needed and that the model can tell.
enum Weakening {
  NONE,

  // Starts.
  START_HEARS_ANY_ONE_PEER,
  START_TRUSTS_UNCOMMITTED_LIST,
  START_IGNORES_PROMISES,
  START_READS_CACHED_RECORD,
  START_KEEPS_EPOCH,
  START_SKIPS_FENCED_BESIDE_LOST,
  START_OMITS_CATALOG_BESIDE_LOST,
  LOSS_OUTLIVES_ACTIVATION,
  TWO_OF_FOUR_VOUCH,

  // Fencing.
  FOLLOWER_DOES_NOT_PROMISE,
  PROMISE_IS_NOT_SYNCED,
  RESTART_IN_PROCESS_FORGETS_PROMISE,
  REPLIES_ARE_NOT_FILTERED,
  REQUESTS_ARE_NOT_FILTERED,
  NO_ENTRY_AFTER_PROMISES,
  NOBODY_LIFTS_A_FENCE,

  // Changes of members, and the catalog's own group.
  MEMBERS_CHANGE_UNDER_A_FENCE,
  PROMISES_DURING_A_CHANGE,
  SHRINKS_TO_TWO,
  LEAVING_MEMBER_NEVER_COPIES,
  CATALOG_KEEPS_SILENT_MEMBERS,

  // Checkpoints.
  CHECKPOINT_HOLDS_UNCOMMITTED_ENTRIES,

  // Rebuilding.
  REBUILD_BY_A_WAITING_HOLDER,
  REBUILD_BY_THE_FENCED_REPLICA,
  REBUILD_FROM_COMMITTED_PREFIX,
  REBUILD_KEEPS_THE_TERM,
  REBUILD_RESUMES_WITHOUT_CATALOG,
  REPLACED_HOLDER_DROPS_ITS_PROMISE,

  // Pins without a leader.
  PIN_ACCEPTS_FOUR_MEMBERS,
  PIN_ACCEPTS_NON_MEMBER,
  PIN_IGNORES_PROMISES,

  /// Not a change, but a fault outside the fault model: all the catalog's disks are put back.
  CATALOG_ROLLS_BACK,

  /// The design of `journal/decisions/three-disks.md`, unweakened. Its weakenings follow.
  THREE_DISKS,

  // Quorums.
  COMMITS_ON_A_MAJORITY,
  /// An attempt to write without the catalog. It gives up pins and rebuilds by one survivor.
  TWO_COMMIT_AND_NO_SURVIVOR_VOUCHES,
  /// Another: any other node must also store the mark, and a start asks all that are up.
  ANY_NODE_WITNESSES,
  ELECTS_ON_A_MAJORITY,
  QUORUM_DROPS_THE_OLD_LIST,
  REPLIES_CARRY_NO_STARTS,
  COMMANDS_PRECEDE_THE_FOUNDING,

  /// As in release 0.2.0, where a start that heard its whole list also ignored the mark.
  ONE_OF_TWO_COMMITS_WITH_A_NEWCOMER,

  // The witness.
  WITNESS_VOTES_FOR_ANY_LOG,
  WITNESS_VOTE_CARRIES_NO_STARTS,
  MARK_IGNORES_THE_TERM,
  MARK_IGNORES_STARTS,
  MARKS_ARE_NOT_ORDERED,
  LISTS_ARE_NOT_MARKED,
  LEADER_KEEPS_ITS_PERMIT,
  LATE_PERMIT_IS_USED,
  ADOPTS_BEFORE_ALL_HAVE_SWITCHED,

  // Starts.
  START_NUMBER_COMES_FROM_ITS_DISK,
  STARTS_ARE_NOT_SYNCED,
  START_INHERITS_NO_STARTS,
  START_MISSES_TWO,

  /// An attempt to notice a newcomer that only a lost member and an old disk knew of: with no
  /// witness, a start that skips a lost member records a loss.
  LOST_MEMBER_COUNTS_AS_A_LOSS,

  START_MISSES_ONE_OF_TWO,
  START_IGNORES_THE_MAP,
  START_TRUSTS_THE_OMITTED_PEER,
  START_IGNORES_THE_MARK,
  START_THAT_HEARS_ALL_IGNORES_THE_MARK,
  START_IGNORES_THE_WITNESS_TERM,
  START_THAT_HEARS_ALL_OMITS_THE_CATALOG,
  START_RAISES_NO_EPOCH,
  CATALOG_OF_THREE_MISSES_ONE,
  REPAIR_IN_PROCESS_MISSES_ONE,
  PARTIAL_COPY_ANSWERS,

  // One survivor.
  GIVES_UP_IN_SILENCE,
  NEWCOMER_VOUCHES,
  OMITTED_MEMBER_VOUCHES,
  FOLLOWER_MARKS_AN_UNSYNCED_TAIL,
  FOLLOWER_TRUSTS_A_RESTARTED_LEADER,

  /// It switches off two rules: a start that hears its whole list also ignores the mark.
  FOLLOWER_TRUSTS_A_NEWCOMER,
  SEAL_WITHOUT_STOPPING,
  SEAL_IGNORES_THE_TERM,
  SEAL_IGNORES_THE_MARK,

  /// [#THREE_DISKS] beyond the fault model: two disks of a witnessed group may be faulty at once.
  /// Entries may then be lost, but not in silence. No leader uses a permit, as none does after
  /// release 0.3.0. It assumes that every member answers each start.
  TWO_FAULTY_DISKS,

  /// As release 0.2.0 always did beside an omitted member, and 0.3.0 did while its catalog was
  /// down.
  ACKNOWLEDGES_BEFORE_THE_MARK,

  /// Not a change: no start can tell that two disks are faulty.
  ONLY_SOUND_DISK_IS_SILENT;

  /// The protocol that this changes.
  Weakening unweakened() {
    if (compareTo(THREE_DISKS) < 0) {
      return NONE;
    }
    return compareTo(TWO_FAULTY_DISKS) < 0 ? THREE_DISKS : TWO_FAULTY_DISKS;
  }
}
