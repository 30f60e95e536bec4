package depot.lab.fuzz;

/// What Jazzer calls, in a JVM that fuzzes one target.
public final class Harness {
  static final String TARGET_PROPERTY = "depot.fuzz.target";

  private static final Target TARGET = Targets.named(System.getProperty(TARGET_PROPERTY, ""));

  private Harness() {}

  public static void fuzzerTestOneInput(byte[] input) throws Exception {
    TARGET.check(input);
  }
}
