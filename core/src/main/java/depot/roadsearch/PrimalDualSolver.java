package depot.roadsearch;

import depot.search.IntList;
import depot.search.schedule.ParallelLoop;

/// Improves a fractional cover and its dual packing together, by the primal-dual hybrid gradient
/// method (Chambolle and Pock, 2011), from the values that the trip ends have.
final class PrimalDualSolver {
  /// A limit of 1 would hide the rows that lack a column from the pricing.
  private static final float MAX_ROW_WEIGHT = 1.25f;

  private static final float OVER_RELAXATION = 1.7f;

  /// Steps are in proportion to a variable plus this, so that one at zero can grow.
  private static final float STEP_FLOOR = 0.05f;

  private static final int MIN_ENTRIES_PER_TASK = 30_000;

  private PrimalDualSolver() {}

  /// Sets each trip end's value and sum, to their means over the later iterations.
  ///
  /// @param rowStep the rows' steps over the columns'. A small one makes the packing feasible
  ///   sooner
  static void run(
      TripEnds rows,
      TripEnds columns,
      Incidence incidence,
      int iterations,
      float rowStep,
      ParallelLoop loop) {
    var packing = new Side(rows, incidence.columnsOf(), -rowStep, MAX_ROW_WEIGHT, loop);
    var cover = new Side(columns, incidence.rowsOf(), 1 / rowStep, Float.MAX_VALUE, loop);
    packing.setSteps(cover);
    cover.setSteps(packing);
    for (int iteration = 0; iteration < iterations; iteration++) {
      float share = iteration < iterations / 2 ? 0 : 1f / Math.ceilDiv(iterations, 2);
      cover.advance(packing.values, share);
      packing.advance(cover.extrapolated, share);
    }
    packing.store(cover);
    cover.store(packing);
  }

  /// The variables of the rows, or those of the columns.
  private static final class Side {
    final float[] values;
    final float[] extrapolated;
    private final float[] steps;
    private final float[] means;
    private final TripEnds ends;
    private final int[][] others;
    private final float scale;
    private final float limit;
    private final ParallelLoop loop;
    private final IntList taskStarts = new IntList();
    private long entries;

    Side(TripEnds ends, int[][] others, float scale, float limit, ParallelLoop loop) {
      this.ends = ends;
      this.others = others;
      this.scale = scale;
      this.limit = limit;
      this.loop = loop;
      values = new float[others.length];
      extrapolated = new float[others.length];
      steps = new float[others.length];
      means = new float[others.length];
      for (int i = 0, filled = MIN_ENTRIES_PER_TASK; i < values.length; i++) {
        if (filled >= MIN_ENTRIES_PER_TASK) {
          taskStarts.add(i);
          filled = 0;
        }
        values[i] = ends.get(i).value;
        filled += others[i].length + 16;
        entries += others[i].length + 16;
      }
      taskStarts.add(values.length);
    }

    void setSteps(Side other) {
      loop.forEach(
          taskStarts.size() - 1,
          task -> {
            for (int i = taskStarts.get(task); i < taskStarts.get(task + 1); i++) {
              float met = sum(others[i], other.values) + STEP_FLOOR * others[i].length;
              steps[i] = scale * (Math.max(0, values[i]) + STEP_FLOOR) / Math.max(STEP_FLOOR, met);
            }
          });
    }

    void advance(float[] theirs, float shareOfMean) {
      loop.forEach(
          taskStarts.size() - 1,
          task -> {
            for (int i = taskStarts.get(task), end = taskStarts.get(task + 1); i < end; i++) {
              float old = values[i];
              float next =
                  Math.max(0, Math.min(limit, old + steps[i] * (sum(others[i], theirs) - 1)));
              float relaxed = old + OVER_RELAXATION * (next - old);
              // Subnormal numbers are slow.
              values[i] = Math.abs(relaxed) < 1e-9f ? 0 : relaxed;
              extrapolated[i] = 2 * next - old;
              means[i] += shareOfMean * next;
            }
          });
      loop.countWork(entries);
    }

    void store(Side other) {
      loop.forEach(
          taskStarts.size() - 1,
          task -> {
            for (int i = taskStarts.get(task); i < taskStarts.get(task + 1); i++) {
              ends.get(i).value = means[i];
              ends.get(i).sum = sum(others[i], other.means);
            }
          });
    }

    /// Four partial sums, since each addition would wait for the last.
    private static float sum(int[] indices, float[] values) {
      float a = 0;
      float b = 0;
      float c = 0;
      float d = 0;
      int at = 0;
      for (; at < indices.length - 3; at += 4) {
        a += values[indices[at]];
        b += values[indices[at + 1]];
        c += values[indices[at + 2]];
        d += values[indices[at + 3]];
      }
      for (; at < indices.length; at++) {
        a += values[indices[at]];
      }
      return (a + b) + (c + d);
    }
  }
}
