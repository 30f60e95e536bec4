package depot.lab.faults.matrix;

import depot.lab.faults.matrix.MatrixCell.Owner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/// The cells that no round has taken yet. Safe for threads.
final class PendingCells {
  private final List<MatrixCell> cells;

  /// The order is shuffled, so that the first minutes of a walk touch every part of the matrix. The
  /// catalog's come first: they need the most rounds, which carry the others' cells too.
  PendingCells(List<MatrixCell> cells) {
    this.cells = new ArrayList<>(cells);
    Collections.shuffle(this.cells, new SplittableRandom(0));
    this.cells.sort(Comparator.comparing(MatrixCell::owner));
  }

  /// The cell that sets the next round's scenario.
  synchronized Optional<MatrixCell> takeFirst() {
    return cells.isEmpty() ? Optional.empty() : Optional.of(cells.removeFirst());
  }

  synchronized Optional<MatrixCell> take(Predicate<MatrixCell> wanted) {
    Optional<MatrixCell> found = cells.stream().filter(wanted).findFirst();
    found.ifPresent(cells::remove);
    return found;
  }

  /// For a cell whose fault has not been injected, because the victim did not have the cell's role.
  synchronized void putBack(MatrixCell cell) {
    cells.addFirst(cell);
  }

  synchronized long count(Owner owner) {
    return cells.stream().filter(cell -> cell.owner() == owner).count();
  }
}
