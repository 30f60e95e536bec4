package depot.lab.faults.nemesis;

import depot.lab.faults.history.Violation;
import java.io.IOException;

/// Ends a round that has seen a violation before its last step.
final class BrokenPromiseException extends IOException {
  final transient Violation violation;

  BrokenPromiseException(Violation violation) {
    super(violation.toString());
    this.violation = violation;
  }
}
