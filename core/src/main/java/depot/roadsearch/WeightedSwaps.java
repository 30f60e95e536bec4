package depot.roadsearch;

import depot.search.IntList;
import depot.search.VectorSwitch;
import java.util.Arrays;
import java.util.SplittableRandom;

/// Local search for a set cover, by swaps under rising row weights, after the vertex weighting tabu
/// search of Zhang et al. (2020). Each site has a *slot*.
final class WeightedSwaps {
  private static final int EMPTY = -1;
  private static final int FORBIDDEN = 1 << 30;

  private final int[][] columnsOf;
  private final int[][] rowsOf;
  private final int[] weights;
  private final float[] merits;
  private final SplittableRandom random;
  private final RoadLoops loops;

  /// The column in each slot, and the weight that it alone covers.
  private final int[] slots;

  private final int[] losses;

  /// For each row, how many sites cover it, and the exclusive or of their slots.
  private final int[] counts;

  private final int[] owners;

  /// For each column, the uncovered weight that it reaches.
  private final int[] gains;

  /// For each column and slot, the part of that slot's loss that the column reaches.
  private final int[][] overlaps;

  private final int[] tabuUntil;
  private final int[] uncovered;
  private final int[] placeInUncovered;
  private int uncoveredCount;
  private int size;
  private int lastSlot = EMPTY;
  private int steps;

  /// @param weights of the rows, which the search raises
  /// @param merits of the columns, which break ties
  /// @param sites the columns to start from
  WeightedSwaps(
      Incidence incidence,
      int[] weights,
      float[] merits,
      int[] sites,
      int minSlots,
      SplittableRandom random,
      RoadLoops loops) {
    this.loops = loops;
    this.weights = weights;
    this.merits = merits;
    this.random = random;
    columnsOf = incidence.columnsOf();
    rowsOf = incidence.rowsOf();
    int capacity = VectorSwitch.padded(minSlots);
    slots = Arrays.copyOf(sites, capacity);
    size = sites.length;
    Arrays.fill(slots, size, capacity, EMPTY);
    losses = new int[capacity];
    Arrays.fill(losses, size, capacity, FORBIDDEN);
    counts = new int[weights.length];
    owners = new int[weights.length];
    uncovered = new int[weights.length];
    placeInUncovered = new int[weights.length];
    gains = new int[rowsOf.length];
    tabuUntil = new int[rowsOf.length];
    overlaps = new int[rowsOf.length][capacity];
    for (int slot = 0; slot < size; slot++) {
      for (int row : rowsOf[sites[slot]]) {
        counts[row]++;
        owners[row] ^= slot;
      }
    }
    for (int row = 0; row < weights.length; row++) {
      enter(row);
    }
  }

  boolean coversAll() {
    return uncoveredCount == 0;
  }

  int size() {
    return size;
  }

  boolean isFull() {
    return size == slots.length;
  }

  int[] sites() {
    var sites = new IntList();
    for (int column : slots) {
      if (column != EMPTY) {
        sites.add(column);
      }
    }
    return sites.toArray();
  }

  void removeLeastUseful() {
    int least = 0;
    for (int slot = 1; slot < slots.length; slot++) {
      least = losses[slot] < losses[least] ? slot : least;
    }
    place(least, EMPTY);
    losses[least] = FORBIDDEN;
    lastSlot = EMPTY;
    size--;
  }

  /// Adds the best site for some uncovered row.
  void addSite() {
    int best = EMPTY;
    for (int column : columnsOf[uncovered[random.nextInt(uncoveredCount)]]) {
      best = best == EMPTY || gains[column] > gains[best] ? column : best;
    }
    int slot = 0;
    while (slots[slot] != EMPTY) {
      slot++;
    }
    losses[slot] = 0;
    place(slot, best);
    size++;
  }

  /// Makes the best swap that covers some uncovered row, if that loses no weight. Otherwise it
  /// raises the row's weight.
  void step() {
    steps++;
    int row = uncovered[random.nextInt(uncoveredCount)];
    int barred = size > 1 ? lastSlot : EMPTY;
    if (barred != EMPTY) {
      losses[barred] += FORBIDDEN;
    }
    int best = EMPTY;
    int bestGain = Integer.MIN_VALUE;
    for (int column : columnsOf[row]) {
      if (gains[column] >= bestGain && tabuUntil[column] <= steps) {
        int gain = gains[column] - loops.leastLoss(losses, overlaps[column]);
        if (gain > bestGain || (gain == bestGain && isPreferred(column, best))) {
          best = column;
          bestGain = gain;
        }
      }
    }
    int slot = bestGain < 0 ? EMPTY : slotFor(best, bestGain);
    if (barred != EMPTY) {
      losses[barred] -= FORBIDDEN;
    }
    if (slot == EMPTY) {
      raise(row);
      return;
    }
    tabuUntil[slots[slot]] = steps + 2 + random.nextInt(3);
    place(slot, best);
    lastSlot = slot;
    for (int i = 0; bestGain == 0 && i < uncoveredCount; i++) {
      raise(uncovered[i]);
    }
  }

  private int slotFor(int column, int gain) {
    int slot = random.nextInt(slots.length);
    while (gains[column] - losses[slot] + overlaps[column][slot] != gain) {
      slot = slot + 1 == slots.length ? 0 : slot + 1;
    }
    return slot;
  }

  private boolean isPreferred(int column, int other) {
    return tabuUntil[column] != tabuUntil[other]
        ? tabuUntil[column] < tabuUntil[other]
        : merits[column] > merits[other];
  }

  private void raise(int row) {
    weights[row]++;
    account(row, 1);
  }

  /// Rows that both the old column and the new one reach are left alone.
  private void place(int slot, int column) {
    int[] lost = slots[slot] == EMPTY ? new int[0] : rowsOf[slots[slot]];
    int[] won = column == EMPTY ? new int[0] : rowsOf[column];
    slots[slot] = column;
    for (int i = 0, j = 0; i < lost.length || j < won.length; ) {
      if (j == won.length || (i < lost.length && lost[i] < won[j])) {
        recount(lost[i++], slot, -1);
      } else if (i == lost.length || won[j] < lost[i]) {
        recount(won[j++], slot, 1);
      } else {
        i++;
        j++;
      }
    }
  }

  private void recount(int row, int slot, int change) {
    account(row, -weights[row]);
    if (counts[row] == 0) {
      int last = uncovered[--uncoveredCount];
      uncovered[placeInUncovered[row]] = last;
      placeInUncovered[last] = placeInUncovered[row];
    }
    counts[row] += change;
    owners[row] ^= slot;
    enter(row);
  }

  private void enter(int row) {
    if (counts[row] == 0) {
      placeInUncovered[row] = uncoveredCount;
      uncovered[uncoveredCount++] = row;
    }
    account(row, weights[row]);
  }

  private void account(int row, int weight) {
    if (counts[row] == 0) {
      for (int column : columnsOf[row]) {
        gains[column] += weight;
      }
    } else if (counts[row] == 1) {
      int slot = owners[row];
      losses[slot] += weight;
      for (int column : columnsOf[row]) {
        overlaps[column][slot] += weight;
      }
    }
  }
}
