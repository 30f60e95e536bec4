package depot.bound;

final class T {
  static double p(String n, double d) {
    return Double.parseDouble(System.getProperty(n, "" + d));
  }

  static final double[] t = new double[8];
  static long last; static final boolean LOG = p("log", 0) > 0; static String info = "";

  static void lap(int i) {
    long n = System.nanoTime();
    if (i >= 0) t[i] += (n - last) / 1e6;
    last = n;
  }

  static String laps() {
    var s = new StringBuilder();
    for (int i = 0; i < 6; i++) {
      s.append(" %.0f".formatted(t[i]));
      t[i] = 0;
    }
    return s.toString();
  }
}
