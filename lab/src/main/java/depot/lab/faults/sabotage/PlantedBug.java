package depot.lab.faults.sabotage;

import static depot.lab.faults.sabotage.ProgramVariant.RAFT;

import depot.lab.faults.history.Promise;
import depot.lab.faults.nemesis.FaultSchedule;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/// Bugs to plant, each with the schedule that should expose it and the promises that it breaks.
@SuppressWarnings("ImmutableEnumChecker")
public enum PlantedBug {
  /// Guard 1: a starting replica waits for no peer.
  NO_RESTART_GATE(
      FaultSchedule.OLD_COPY,
      Set.of(Promise.SAVED_ONCE),
      new BytecodeEdit.Call(RAFT + "replica.ReplicaRecovery", "attempt", "awaited", "nobody")),

  /// Guard 2: a leader answers pins and `latest` from its own state.
  NO_READ_THROUGH_LOG(
      FaultSchedule.PARTITIONED_EX_LEADER,
      Set.of(Promise.NEVER_BACK, Promise.INCLUDED),
      new BytecodeEdit.Call(
          "depot.cluster.partition.HostedPartition", "commit", "submit", "readLocally"),
      new BytecodeEdit.Call(
          "depot.cluster.catalog.CatalogClient", "answer", "submit", "readLocally")),

  /// Guard 3: a follower answers an append that was sent again while it still syncs the first.
  NO_WITHHOLDING(
      FaultSchedule.RESENT_APPENDS,
      Set.of(Promise.SAVED_ONCE),
      new BytecodeEdit.Call(
          RAFT + "ratis.AppendEntriesHandler", "append", "tryLock", "pretendToLock"),
      new BytecodeEdit.Call(
          RAFT + "ratis.AppendEntriesHandler", "append", "unlock", "pretendToUnlock"),
      new BytecodeEdit.Call(
          RAFT + "ratis.AppendEntriesHandler", "append", "withholdUntilSynced", "skip")),

  /// Guard 4: nothing helps a rolled-back follower whose leader remembers a higher match index.
  NO_HELP_AFTER_DISK_LOSS(
      FaultSchedule.STUCK_FOLLOWER,
      Set.of(Promise.RECOVERS),
      new BytecodeEdit.Call(RAFT + "ratis.LogSender", "rewind", "resignAfterDiskLoss", "skip"),
      new BytecodeEdit.Call(RAFT + "replica.ReplicaRecovery", "catchUp", "precedes", "never")),

  /// Two replicas elect and commit with neither the third nor the witness.
  NO_WITNESS(
      FaultSchedule.FENCED_REPLICA_RETURNS,
      Set.of(Promise.SAVED_ONCE),
      new BytecodeEdit.Call(RAFT + "ratis.Voters", "all", "allMatch", "always")),

  /// Any log passes for one that holds the witness's mark.
  MARK_IS_IGNORED(
      FaultSchedule.OLD_COPY_OF_A_HOLDER,
      Set.of(Promise.SAVED_ONCE),
      new BytecodeEdit.Call(
          RAFT + "recovery.RestartGate", "isShortOfMark", "isReachedBy", "reached"),
      new BytecodeEdit.Call(RAFT + "FenceCommand$Vote", "applyTo", "isReachedBy", "reached"),
      new BytecodeEdit.Call(RAFT + "FenceCommand$Vote", "isGrantedBy", "isReachedBy", "reached")),

  /// Two replicas confirm a pin, although one holds entries that neither has applied.
  PIN_IGNORES_UNAPPLIED_ENTRIES(
      FaultSchedule.PIN_WITHOUT_LEADER,
      Set.of(Promise.NEVER_BACK, Promise.INCLUDED),
      new BytecodeEdit.Call(RAFT + "LogReport", "isConfirmedBy", "hasAppliedBothLogs", "always")),

  /// The log is synced, but nobody waits for it.
  ACKNOWLEDGE_BEFORE_SYNC(
      FaultSchedule.BLACKOUT,
      Set.of(Promise.SAVED_ONCE),
      new BytecodeEdit.Call(
          "org.apache.ratis.server.raftlog.segmented.BufferedWriteChannel",
          "flush",
          "force",
          "syncLater")),

  /// The format level rises as soon as one member supports the next.
  LEVEL_RAISED_TOO_EARLY(
      FaultSchedule.ROLLING_UPGRADE,
      Set.of(Promise.RECOVERS),
      new BytecodeEdit.Call(
          "depot.cluster.membership.PlacementDriver", "improve", "newestCommonTo", "newestOfAny"),
      new BytecodeEdit.Call(
          "depot.cluster.catalog.MapChange$RaiseFormatLevel",
          "applyTo",
          "require",
          "requireNothing")),

  /// A planner takes a cut for a descendant of one before a removal, and keeps its nets, rows and
  /// discs: a false bound.
  REMOVAL_KEEPS_OLD_ROWS(
      FaultSchedule.REMOVALS,
      Set.of(Promise.EXACT),
      new BytecodeEdit.Call(
          "depot.query.AncestryQuery", "hasAllDropsOf", "hasOnlyGrownSince", "always")),
  /// A retraction subtracts all of its batch, though an erasure took some of it first.
  RETRACTION_IGNORES_ERASURES(
      FaultSchedule.REMOVALS,
      Set.of(Promise.EXACT),
      new BytecodeEdit.Call("depot.store.Remover", "retractSaved", "notErasedAfter", "allDrops")),
  /// The cache of a month's parts leaves their days out of its key, and serves another window's.
  CACHE_IGNORES_WINDOW(
      FaultSchedule.DATES,
      Set.of(Promise.EXACT),
      new BytecodeEdit.Call("depot.index.SegmentMonth", "remembered", "valueOf", "oneKey"),
      new BytecodeEdit.Call("depot.index.SegmentMonth", "remember", "valueOf", "oneKey")),

  /// A plan keeps the certificate of the window before, without looking its rows up.
  SLIDE_KEEPS_OLD_ROWS(
      FaultSchedule.DATES,
      Set.of(Promise.EXACT),
      new BytecodeEdit.Call("depot.planner.Planner", "usablePart", "hasSameDrops", "always")),

  /// Receipts expire with their drops, so a batch that is sent again brings those back.
  RESEND_REVIVES_EXPIRED(
      FaultSchedule.DATES,
      Set.of(Promise.SAVED_ONCE, Promise.EXACT),
      new BytecodeEdit.Call(
          "depot.store.PartitionContents", "save", "firstCollision", "unexpiredReceipt"),
      new BytecodeEdit.Call(
          "depot.store.PartitionContents", "requireUnexpired", "anyMatch", "never")),

  /// Now and then a merge keeps a child's coverage and forgets its summary. The planner's own check
  /// of the counts would refuse such a plan, so it is silenced here and below.
  DROPPED_SUMMARY(
      FaultSchedule.STORM,
      Set.of(Promise.EXACT),
      new BytecodeEdit.Call("depot.query.PartitionQuery", "merge", "combine", "dropOne"),
      new BytecodeEdit.AlwaysEqual("depot.planner.SiteEvaluation", "exact")),

  /// Now and then a merge adds a child's summary twice.
  DOUBLED_SUMMARY(
      FaultSchedule.STORM,
      Set.of(Promise.EXACT),
      new BytecodeEdit.Call("depot.query.PartitionQuery", "merge", "combine", "doubleOne"),
      new BytecodeEdit.AlwaysEqual("depot.planner.SiteEvaluation", "exact"));

  final List<BytecodeEdit> edits;
  private final FaultSchedule exposure;
  private final Set<Promise> breaks;

  PlantedBug(FaultSchedule exposure, Set<Promise> breaks, BytecodeEdit... edits) {
    this.exposure = exposure;
    this.breaks = breaks;
    this.edits = List.of(edits);
  }

  public FaultSchedule exposure() {
    return exposure;
  }

  /// Whether the bug should break this promise. A violation of any other would prove nothing.
  public boolean explains(Promise broken) {
    return breaks.contains(broken);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
