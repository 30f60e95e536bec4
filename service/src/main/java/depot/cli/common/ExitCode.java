package depot.cli.common;

/// The exit codes, on which scripts rely.
public final class ExitCode {
  public static final int DONE = 0;

  /// Failed, refused or rejected.
  public static final int FAILED = 1;

  /// Bad usage or bad input.
  public static final int BAD_INPUT = 2;

  public static final int PARTIAL = 3;

  /// All that `depot verify` checked holds, but it could not check a figure that matters.
  public static final int UNCHECKED = 4;

  private ExitCode() {}
}
