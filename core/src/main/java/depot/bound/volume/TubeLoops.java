package depot.bound.volume;

import depot.search.VectorSwitch;

/// The inner loop of a [TubeSearch]. [VectorTubeLoops] has a twin of it, which gives the same bits:
/// no product is fused with a sum.
class TubeLoops {
  /// Another thread initialises the subclass, and nothing here waits for it.
  @SuppressWarnings("ClassInitializationDeadlock")
  static final VectorSwitch<TubeLoops> FASTEST =
      new VectorSwitch<>(new TubeLoops(), () -> VectorTubeLoops.create(), TubeRehearsal::new);

  /// Lists, from `to` on, those of the rows at `[from, to)` that reach the present tube. Sets their
  /// spans, and returns where they end.
  int narrow(TubeRows rows, int from, int to) {
    float[] xs = rows.across[0];
    float[] ys = rows.across[1];
    float[] zs = rows.across[2];
    int end = to;
    for (int at = from; at < to; at++) {
      float x = Math.abs(xs[at] - rows.centre[0]) - rows.half[0];
      float y = Math.abs(ys[at] - rows.centre[1]) - rows.half[1];
      float z = Math.abs(zs[at] - rows.centre[2]) - rows.half[2];
      // Twice the positive parts, without a branch.
      x += Math.abs(x);
      y += Math.abs(y);
      z += Math.abs(z);
      float left = (x * x + y * y + z * z) * -0.25f + TubeRows.SQUARED_RADIUS;
      float reach = (float) Math.sqrt(Math.abs(left));
      float middle = rows.along[at] - rows.low;
      // A cast rounds towards zero, which is down for all that is not clamped.
      int first = Math.max(0, (int) ((middle - reach) * rows.binsPerRadius));
      int last = Math.min(rows.bins, (int) ((middle + reach) * rows.binsPerRadius + 1));
      first = Math.min(rows.bins, first);
      last = Math.max(0, last);
      xs[end] = xs[at];
      ys[end] = ys[at];
      zs[end] = zs[at];
      rows.along[end] = rows.along[at];
      rows.places[end] = rows.places[at];
      rows.spans[end - to] = first | last << Short.SIZE;
      end += ((first - last) & ~Float.floatToRawIntBits(left)) >>> 31;
    }
    return end;
  }
}
