package depot.lab.faults.matrix;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/// How one cell ended.
///
/// @param detail what went wrong, or what the status says the group is waiting for
record CellResult(MatrixCell cell, Verdict verdict, String detail) {
  enum Verdict {
    /// All three disks hold a good copy of everything acknowledged.
    RECOVERED,
    /// With two faulty disks: the group is not `healthy`, and the status says why.
    WAITING,
    /// Acknowledged data is missing from an answer, or an answer is wrong.
    WRONG_ANSWER,
    /// The group neither recovered in time nor, with two faulty disks, says that it waits.
    NOT_REPAIRED,
    /// A node's process ended by itself, in this cell's round.
    NODE_ENDED,
    /// The fault could not be injected, so the cell has shown nothing.
    NOT_INJECTED
  }

  /// The names of the cells that passed, among lines that results were printed to.
  static Set<String> passedCells(List<String> lines) {
    return lines.stream()
        .filter(line ->
            line.startsWith(Verdict.RECOVERED + " ") || line.startsWith(Verdict.WAITING + " "))
        .map(line -> line.split(" ", 3)[1])
        .collect(Collectors.toSet());
  }

  boolean passed() {
    return verdict == Verdict.RECOVERED || verdict == Verdict.WAITING;
  }

  @Override
  public String toString() {
    return "%s %s %s".formatted(verdict, cell, detail).strip();
  }
}
