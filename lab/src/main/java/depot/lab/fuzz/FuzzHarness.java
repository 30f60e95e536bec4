package depot.lab.fuzz;

/// What Jazzer calls, in a JVM that fuzzes one target.
public final class FuzzHarness {
  static final String TARGET_PROPERTY = "depot.fuzz.target";

  private static final FuzzTarget TARGET =
      FuzzTargets.named(System.getProperty(TARGET_PROPERTY, ""));

  private FuzzHarness() {}

  public static void fuzzerTestOneInput(byte[] input) throws Exception {
    TARGET.check(input);
  }
}
