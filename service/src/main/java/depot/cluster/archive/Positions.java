package depot.cluster.archive;

import java.util.regex.Pattern;

/// Keeps positions out of the catalog's notes and the nodes' logs, since any may be that of a drop
/// which is removed later. A position is known by its form, whatever the sentence around it.
public final class Positions {
  /// Two or more doubles, as Java writes an array. A list of partitions has no decimal points.
  private static final Pattern FORM = Pattern.compile("\\[-?\\d++\\.[-\\dE]++(?:, [-\\d.E]++)++]");

  /// A distance from a known site puts a position on a circle.
  private static final Pattern DISTANCE = Pattern.compile("] is \\d[^\"\\]]* from the nearest");

  private Positions() {}

  public static String omittedFrom(String text) {
    return FORM.matcher(DISTANCE.matcher(text).replaceAll("] is too far from the nearest"))
        .replaceAll("[a position, told only to a question that waits for its answer]");
  }
}
