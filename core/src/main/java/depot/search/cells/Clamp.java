package depot.search.cells;

/// For inner loops, where [Math#clamp] is slow because it must order NaN and the two zeros.
public final class Clamp {
  private Clamp() {}

  public static double between(double low, double value, double high) {
    return value < low ? low : value > high ? high : value;
  }
}
