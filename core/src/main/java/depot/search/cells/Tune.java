package depot.search.cells;

public final class Tune {
  static final long T0 = System.nanoTime();
  public static double of(String n, double v) { return Double.parseDouble(System.getProperty(n, "" + v)); }
  public static void log(String f, Object... a) { if (System.getProperty("v", "").contains(f.substring(0, 1))) System.out.println("%.2f ".formatted((System.nanoTime() - T0) / 1e9) + f.formatted(a)); }
}
