package depot.roadsearch;
final class T {
  static final boolean V = Boolean.getBoolean("v");
  static long t0 = System.nanoTime();
  static final java.util.Map<String, Double> spent = new java.util.TreeMap<>();
  static double get(String n, double d) { return Double.parseDouble(System.getProperty(n, "" + d)); }
  static void log(String f, Object... a) { if (V) System.err.printf("%6.2f %s%n", (System.nanoTime() - t0) / 1e9, f.formatted(a)); }
  record Timer(String n, long t) implements AutoCloseable { public void close() { spent.merge(n, Math.round((System.nanoTime() - t) / 1e5) / 10.0, (a, b) -> Math.round(10 * (a + b)) / 10.0); } }
  static Timer time(String n) { return new Timer(n, System.nanoTime()); }
}
