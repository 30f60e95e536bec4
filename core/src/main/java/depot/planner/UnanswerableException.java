package depot.planner;

/// These drops have no answer to the question.
final class UnanswerableException extends RuntimeException {
  UnanswerableException(String reason) {
    super(reason);
  }
}
