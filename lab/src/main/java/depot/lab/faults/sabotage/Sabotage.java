package depot.lab.faults.sabotage;

import static depot.lab.faults.sabotage.Variant.REPLICATION;

import depot.lab.faults.history.Promise;
import depot.lab.faults.nemesis.Schedule;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/// Bugs to plant, each with the schedule that should expose it and the promises that it breaks.
@SuppressWarnings("ImmutableEnumChecker")
public enum Sabotage {
  /// Guard 1: a starting replica waits for no peer.
  NO_RESTART_GATE(
      Schedule.OLD_COPY,
      Set.of(Promise.SAVED_ONCE),
      new Edit.Call(REPLICATION + "Recovery", "attempt", "awaited", "nobody")),

  /// Guard 2: a leader answers pins and `latest` from its own state.
  NO_READ_THROUGH_LOG(
      Schedule.PARTITIONED_EX_LEADER,
      Set.of(Promise.NEVER_BACK, Promise.INCLUDED),
      new Edit.Call("depot.cluster.partition.Hosted", "commit", "submit", "readLocally"),
      new Edit.Call("depot.cluster.catalog.CatalogClient", "answer", "submit", "readLocally")),

  /// Guard 3: a follower answers an append that was sent again while it still syncs the first.
  NO_WITHHOLDING(
      Schedule.RESENT_APPENDS,
      Set.of(Promise.SAVED_ONCE),
      new Edit.Call(REPLICATION + "Intake", "append", "tryLock", "pretendToLock"),
      new Edit.Call(REPLICATION + "Intake", "append", "unlock", "pretendToUnlock"),
      new Edit.Call(REPLICATION + "Intake", "append", "withholdUntilSynced", "skip")),

  /// Guard 4: a follower that went back is left to a leader that remembers it as further on.
  NO_HELP_AFTER_DISK_LOSS(
      Schedule.STUCK_FOLLOWER,
      Set.of(Promise.RECOVERS),
      new Edit.Call(REPLICATION + "Feeder", "rewind", "resignAfterDiskLoss", "skip"),
      new Edit.Call(REPLICATION + "Recovery", "catchUp", "precedes", "never")),

  /// The log is synced, but nobody waits for it.
  ACKNOWLEDGE_BEFORE_SYNC(
      Schedule.BLACKOUT,
      Set.of(Promise.SAVED_ONCE),
      new Edit.Call(
          "org.apache.ratis.server.raftlog.segmented.BufferedWriteChannel",
          "flush",
          "force",
          "syncLater")),

  /// The format level rises as soon as one member supports the next.
  LEVEL_RAISED_TOO_EARLY(
      Schedule.ROLLING_UPGRADE,
      Set.of(Promise.RECOVERS),
      new Edit.Call("depot.cluster.membership.Steward", "place", "newestCommonTo", "newestOfAny"),
      new Edit.Call(
          "depot.cluster.catalog.Change$RaiseFormatLevel", "applyTo", "require", "requireNothing")),

  /// Now and then a merge keeps a child's coverage and forgets its summary. The planner's own check
  /// of the counts would refuse such a plan, so it is silenced here and below.
  DROPPED_SUMMARY(
      Schedule.STORM,
      Set.of(Promise.EXACT),
      new Edit.Call("depot.plan.survey.Survey", "merge", "combine", "dropOne"),
      new Edit.Agreement("depot.plan.planner.Assessment", "exact")),

  /// Now and then a merge adds a child's summary twice.
  DOUBLED_SUMMARY(
      Schedule.STORM,
      Set.of(Promise.EXACT),
      new Edit.Call("depot.plan.survey.Survey", "merge", "combine", "doubleOne"),
      new Edit.Agreement("depot.plan.planner.Assessment", "exact"));

  final List<Edit> edits;
  private final Schedule exposure;
  private final Set<Promise> breaks;

  Sabotage(Schedule exposure, Set<Promise> breaks, Edit... edits) {
    this.exposure = exposure;
    this.breaks = breaks;
    this.edits = List.of(edits);
  }

  public Schedule exposure() {
    return exposure;
  }

  /// Whether this is the way in which the suite should go red. Any other would prove nothing.
  public boolean explains(Promise broken) {
    return breaks.contains(broken);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
