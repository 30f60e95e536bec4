package depot.lab.faults.sabotage;

import depot.lab.faults.history.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/// Bugs to plant in the simulation, each with the promises that it breaks. All lie above Ratis.
@SuppressWarnings("ImmutableEnumChecker")
public enum SimulatedBug {
  NO_READ_THROUGH_LOG(PlantedBug.NO_READ_THROUGH_LOG),
  DROPPED_SUMMARY(PlantedBug.DROPPED_SUMMARY),
  DOUBLED_SUMMARY(PlantedBug.DOUBLED_SUMMARY),

  /// A batch that is sent again after its first copy was flushed is saved twice.
  FORGOTTEN_RECEIPTS(
      Promise.SAVED_ONCE,
      new BytecodeEdit.Call("depot.store.PartitionContents", "find", "or", "onlyFirst")),

  /// The catalog lists a plan however old its cut is. Only the planner checks, before it saves it.
  NO_LIMIT_ON_CUT_AGE(
      Promise.INCLUDED,
      new BytecodeEdit.AlwaysEqual("depot.cluster.archive.PublicationTicket", "ageIfValid")),

  /// The catalog lists a plan that another has overtaken with newer versions.
  NO_VERSION_FLOOR(
      Promise.NEVER_BACK,
      new BytecodeEdit.Call("depot.cluster.archive.PlanChain", "isAcceptable", "isBelow", "never")),

  /// A planner goes on without a partition that does not answer its pin.
  PARTIAL_UNASKED(
      Promise.NOTHING_OMITTED,
      new BytecodeEdit.Call("depot.planner.CutPinner", "suffices", "containsAll", "always")),

  /// The node that is asked waits for the planner and the catalog, and not on its own timer.
  NO_REPLY_TIMER(
      Promise.ON_TIME,
      new BytecodeEdit.Result("depot.cluster.jobs.PlanRequests", "inTime", "timeLeft", "anHour"));

  final List<BytecodeEdit> edits;
  private final Predicate<Promise> breaks;

  SimulatedBug(PlantedBug bug) {
    this.edits = bug.edits;
    this.breaks = bug::explains;
  }

  SimulatedBug(Promise broken, BytecodeEdit edit) {
    this.edits = List.of(edit);
    this.breaks = broken::equals;
  }

  public void writeClasses(Path directory) throws IOException {
    ProgramVariant.writeClasses(edits, directory);
  }

  /// Whether the bug should break this promise. A violation of any other would prove nothing.
  public boolean explains(Promise broken) {
    return breaks.test(broken);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
