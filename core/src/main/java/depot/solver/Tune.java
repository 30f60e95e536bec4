package depot.solver;

final class Tune {
  private Tune() {}

  static final boolean LOG = Boolean.getBoolean("log");

  static double of(String name, double usual) {
    return Double.parseDouble(System.getProperty(name, "" + usual));
  }

  @SuppressWarnings("AnnotateFormatMethod")
  static void log(String format, Object... values) {
    if (LOG) {
      System.out.println(String.format(format, values));
    }
  }
}
