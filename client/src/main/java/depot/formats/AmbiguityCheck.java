package depot.formats;

import static depot.formats.BadInputException.quote;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Finds CSV that parses, but may not mean what it parses as: a quoted field or zeros swallow a
/// row, its columns contradict its geometry, or its numbers have both decimal marks. It takes the
/// blocks of one document, from any threads.
///
/// The parser does not throw for these, since a batch that is already saved must keep its answer.
public final class AmbiguityCheck {
  /// A number as it is written.
  record Sample(long line, String text) {}

  private @Nullable BadInputException swallowedRow;
  private @Nullable Sample withPoint;
  private @Nullable Sample withComma;

  synchronized void noteSwallowedRow(BadInputException fault) {
    if (swallowedRow == null || fault.line() < swallowedRow.line()) {
      swallowedRow = fault;
    }
  }

  synchronized void notePoint(Sample number) {
    withPoint = withPoint == null || number.line() < withPoint.line() ? number : withPoint;
  }

  synchronized void noteComma(Sample number) {
    withComma = withComma == null || number.line() < withComma.line() ? number : withComma;
  }

  /// What is wrong with the blocks so far.
  public synchronized Optional<BadInputException> fault(String source) {
    if (swallowedRow != null || withPoint == null || withComma == null) {
      return Optional.ofNullable(swallowedRow);
    }
    return Optional.of(
        new BadInputException(
            source,
            Math.max(withPoint.line(), withComma.line()),
            "%s on line %s has a decimal comma, so the point of %s on line %s may group thousands; use one decimal mark, and no groups"
                .formatted(
                    quote(withComma.text()),
                    withComma.line(),
                    quote(withPoint.text()),
                    withPoint.line())));
  }
}
