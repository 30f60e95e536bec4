package depot.lab.faults.matrix;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// One cell of the matrix, named like `partition/open-log/flipped-bit/leader/running/restart-peer`.
record MatrixCell(Owner owner, FileKind kind, DiskFault fault, Scenario scenario) {
  /// Whose file it is. One round carries a cell for each partition, and one for each other owner.
  enum Owner {
    CATALOG,
    PARTITION,
    ARCHIVE,
    NODE
  }

  /// Whose disk is faulty: in the file's own group, or else in the catalog.
  enum Victim {
    LEADER,
    FOLLOWER,
    /// The leader's and a follower's.
    TWO_DISKS
  }

  /// What follows the fault. In all but the last, the third replica has been away, so the latest
  /// acknowledged data is on two disks only.
  enum FollowUp {
    /// The third replica starts, and copies what it lacks from a peer of its choice.
    RESTART_PEER,
    /// The leader is killed just as the third replica returns.
    KILL_LEADER,
    /// The third replica returns, and can reach only the faulty node.
    FORCE_COPY,
    /// The third replica has everything, and restarts.
    RESTART_CURRENT_PEER
  }

  /// What is done to whole nodes, and is therefore common to the cells of a round.
  ///
  /// @param running whether the fault strikes under a running node, or between a kill and a start
  record Scenario(Victim victim, boolean running, FollowUp followUp) {
    @Override
    public String toString() {
      return name(victim) + (running ? "/running/" : "/stopped/") + name(followUp);
    }
  }

  /// Whether its group may wait for an operator: only if two disks have lost the group's data.
  boolean mayWait() {
    return scenario.victim == Victim.TWO_DISKS && owner != Owner.ARCHIVE && !kind.readOnlyAtStart();
  }

  static List<MatrixCell> all() {
    var cells = new ArrayList<MatrixCell>();
    for (FileKind kind : FileKind.values()) {
      for (Owner owner : kind.owners()) {
        for (DiskFault fault : DiskFault.values()) {
          scenarios(kind, fault)
              .filter(scenario -> kind.admits(fault, scenario))
              .forEach(scenario -> cells.add(new MatrixCell(owner, kind, fault, scenario)));
        }
      }
    }
    return cells;
  }

  private static Stream<Scenario> scenarios(FileKind kind, DiskFault fault) {
    var scenarios = new ArrayList<Scenario>();
    for (boolean running : List.of(true, false)) {
      for (Victim victim : List.of(Victim.LEADER, Victim.FOLLOWER)) {
        for (FollowUp next :
            List.of(FollowUp.RESTART_PEER, FollowUp.KILL_LEADER, FollowUp.FORCE_COPY)) {
          scenarios.add(new Scenario(victim, running, next));
        }
      }
      // Two logs that lose their ends look as if the entries were never written, and two damaged
      // bodies leave nothing to wait for. There, only a third copy can be asked to save the data.
      boolean needsThirdCopy =
          kind == FileKind.PLAN_BODY
              || (kind == FileKind.OPEN_LOG
                  && (fault == DiskFault.TRUNCATION || fault == DiskFault.DELETION));
      FollowUp next = needsThirdCopy ? FollowUp.RESTART_CURRENT_PEER : FollowUp.RESTART_PEER;
      scenarios.add(new Scenario(Victim.TWO_DISKS, running, next));
    }
    return scenarios.stream();
  }

  @Override
  public String toString() {
    return Stream.of(owner, kind, fault).map(MatrixCell::name).collect(Collectors.joining("/"))
        + "/"
        + scenario;
  }

  private static String name(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
