package depot.cli;

/// The exit codes, on which scripts rely.
final class Exit {
  static final int DONE = 0;

  /// Failed, refused or rejected.
  static final int FAILED = 1;

  /// Bad usage or bad input.
  static final int BAD_INPUT = 2;

  static final int PARTIAL = 3;

  private Exit() {}
}
