package depot.lab.simulation;

import java.util.Locale;

/// The kinds of fault that a [SimulatedNemesis] draws from.
enum SimulatedFault {
  /// The process dies, and its machine refuses connections until it is started again.
  KILL,
  /// The same, but the machine is silent.
  POWER_OFF,
  FREEZE,
  /// One machine and the others cannot reach each other.
  ISOLATE,
  /// Two sides cannot reach each other.
  SPLIT,
  /// Messages from one side to the other are lost, but not those in the other direction.
  ONE_WAY_CUT,
  /// Two machines cannot reach each other, while both reach the rest.
  CUT_LINK,
  DELAY,
  LOSE_MESSAGES,
  DOUBLE_MESSAGES,
  SLOW_DISK,
  /// A machine's threads wait long for a core.
  STARVE,
  /// The time of day jumps, and later jumps back. The monotonic clock does not.
  CLOCK_JUMP,
  /// A majority of the catalog's members is frozen.
  CATALOG_OUTAGE,
  /// Every machine of a zone is cut off from the other zones.
  LOSE_ZONE,
  /// A replica starts over from its checkpoint, inside a running node.
  RESTART_REPLICA,
  /// The node is destroyed, and an empty one takes its name.
  DESTROY,
  /// The node comes back with a backup of its disk.
  RESTORE_OLD_DISK,
  /// An operator drains the node, and activates it again.
  DRAIN;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
