package depot.plan;

/// The format levels at which parts of questions, and queries, were added. A cluster takes neither
/// above its own level, since some of its nodes could not read it.
public final class FormatLevel {
  /// Every cluster can read it.
  public static final int FIRST = 1;

  /// It was added in release 0.2.0.
  public static final int RELEASE_0_2 = 5;

  /// It was added in release 0.4.0.
  public static final int RELEASE_0_4 = 7;

  /// It was added in release 0.5.0.
  public static final int RELEASE_0_5 = 8;

  private FormatLevel() {}
}
