package depot.cut;

import depot.plan.Coverage;
import depot.search.cells.CellRefiner;
import depot.search.cells.FineCells;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The [FineCells] that a planner keeps for covers and capacities. Counts cannot be brought up to a
/// later cut as nets are, so they serve until the drops have grown a little, and are then fetched
/// anew. See journal/decisions/fine-cells.md.
public final class FineCellCache {
  /// With fewer, a search's own queries are quick.
  public static final long MIN_DROPS = 5_000_000;

  /// With so many, the cells are fetched before any question has wanted them.
  public static final long MIN_DROPS_TO_PREPARE = 100_000_000;

  /// Late drops of this share of the weight can cost a hundredth of the radius.
  private static final double MAX_GROWTH = 1.002;

  private static final double GROWTH_TO_REFRESH = 1.001;
  private static final int MAX_CELLS = 3_000_000;

  /// Some 120 bytes for each, in a sixteenth of the heap.
  private static final int HEAP_BYTES_PER_CELL = 2_000;

  /// Where every shard spans the space, each sends every cell.
  private static final long MAX_BYTES_TO_PREPARE = 8L << 30;

  private static final int CELLS_TO_MEASURE = 50_000;

  /// The cells of exactly these versions.
  ///
  /// @param isPrepared false if a question fetched only as many as it had time for
  public record Kept(FineCells cells, Coverage coverage, boolean isPrepared) {}

  private final int maxCells;
  private volatile @Nullable Kept kept;

  FineCellCache(long heapBytes) {
    maxCells = (int) Math.min(MAX_CELLS, heapBytes / HEAP_BYTES_PER_CELL);
  }

  /// Cells whose drops are all in a cut, and are nearly all of it.
  ///
  /// @param weight of the cut's drops
  /// @param budget about how many cells to fetch, if those that are kept will not do
  public Kept cellsFor(Cut cut, long weight, int budget) {
    return Optional.ofNullable(kept)
        .filter(known ->
            weight <= MAX_GROWTH * known.cells().weight()
                && (known.isPrepared() || 2L * known.cells().size() >= Math.min(budget, maxCells))
                && cut.descendsFrom(known.coverage()))
        .orElseGet(() -> fetch(cut, budget, false));
  }

  public boolean arePrepared() {
    return Optional.ofNullable(kept).filter(Kept::isPrepared).isPresent();
  }

  /// Says whether it fetched any.
  boolean update(Cut cut) {
    Kept known = kept;
    long drops = cut.coverage().drops();
    if (known != null && !cut.descendsFrom(known.coverage())) {
      kept = null;
    } else if (known == null
        ? cut.drops().space().axes() != 2 || drops < MIN_DROPS_TO_PREPARE
        : known.isPrepared() && drops <= GROWTH_TO_REFRESH * known.coverage().drops()) {
      return false;
    }
    long before = cut.drops().bytesMoved();
    var _ = new CellRefiner(new BoxFetcher(cut)).finely(cut.drops().space(), CELLS_TO_MEASURE);
    long bytesPerCell = 1 + (cut.drops().bytesMoved() - before) / CELLS_TO_MEASURE;
    var _ = fetch(cut, (int) Math.min(maxCells, MAX_BYTES_TO_PREPARE / bytesPerCell), true);
    return true;
  }

  void copyTo(FineCellCache other, Predicate<Coverage> wanted) {
    other.kept = Optional.ofNullable(kept).filter(it -> wanted.test(it.coverage())).orElse(null);
  }

  private Kept fetch(Cut cut, int budget, boolean isPrepared) {
    var refiner = new CellRefiner(new BoxFetcher(cut));
    var cells = new FineCells(refiner.finely(cut.drops().space(), Math.min(budget, maxCells)));
    var fetched = new Kept(cells, cut.coverage(), isPrepared);
    if (cut.missing().isEmpty()) {
      kept = fetched;
    }
    return fetched;
  }
}
