package depot.legacy;

import depot.raft.FenceCommand;
import java.util.Optional;

/// How format levels 1 to 5 differ, for a cluster that starts at one of them. Its replicas must run
/// before the level can be raised, and may write nothing above it meanwhile.
public final class OldLevels {
  private static final int FIRST = 1;
  private static final int RELEASE_0_1 = 4;
  private static final int RELEASE_0_2 = 5;
  private static final int RELEASE_0_3 = 6;

  private OldLevels() {}

  /// Whether a partition takes no command until the catalog has recorded its founding.
  public static boolean recordsFoundings(int level) {
    return level >= RELEASE_0_1;
  }

  /// Whether a group may switch to quorums of three disks.
  public static boolean hasWitnesses(int level) {
    return level >= RELEASE_0_2;
  }

  /// Whether the map says if the cluster has had a backup store.
  public static boolean recordsBackupStore(int level) {
    return level >= RELEASE_0_3;
  }

  /// The level that introduced a command.
  public static int levelOf(FenceCommand command) {
    return switch (command) {
      case FenceCommand.Read _,
          FenceCommand.Start _,
          FenceCommand.Lift _,
          FenceCommand.SetRebuild _ ->
          FIRST;
      case FenceCommand.SetFence set -> set.starts().isEmpty() ? FIRST : RELEASE_0_1;
      case FenceCommand.StartAs _ -> RELEASE_0_1;
      case FenceCommand.Vote _, FenceCommand.Mark _, FenceCommand.Seal _, FenceCommand.GiveUp _ ->
          RELEASE_0_2;
    };
  }

  /// The command as a cluster at that level takes it. Levels 1 to 3 record no starts of processes.
  public static FenceCommand asOf(int level, FenceCommand command) {
    if (level >= RELEASE_0_1) {
      return command;
    }
    if (command instanceof FenceCommand.SetFence set) {
      return new FenceCommand.SetFence(set.epoch(), set.fence(), Optional.empty());
    }
    return command instanceof FenceCommand.StartAs ? new FenceCommand.Start() : command;
  }
}
