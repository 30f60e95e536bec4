package depot.formats;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.plan.Capacity;
import depot.plan.Question;
import depot.plan.SiteCodes;
import depot.plan.SiteColumns;
import depot.plan.Siting;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;

/// Estimates the size of a question's plan before any work. A short question can have a huge plan:
/// the name of a column is written for every site, and each value of k repeats the depots and the
/// polygons.
public final class PlanSize {
  /// A cluster sends a plan to its holders in one message of at most 64 MiB. The rest is for the
  /// certificates, whose size is not known in advance.
  public static final long MAX_BYTES = 56 << 20;

  /// A site's id, figures and town in `plan.json`.
  private static final int SITE_BYTES = 150;

  /// A double in all its digits, and a comma.
  private static final long COORDINATE_BYTES = 20;

  /// The quotes, colon and comma around a name and its value.
  private static final int MEMBER_BYTES = 6;

  /// The most that an assignment and a certificate with prices take, beyond the room that is left
  /// anyway.
  private static final long CAPACITY_BYTES = 34 << 20;

  private PlanSize() {}

  /// Why a cluster refuses the question, if its plan would be too large.
  public static Optional<String> objection(Question question) {
    long bytes = estimateBytes(question);
    return bytes <= MAX_BYTES
        ? Optional.empty()
        : Optional.of(
            ("the plan would have about %s MiB, and the limit is %s MiB. Ask for fewer values of k,"
                    + " sites or depots, or give fewer or shorter columns")
                .formatted(Math.ceilDiv(bytes, 1 << 20), MAX_BYTES >> 20));
  }

  static long estimateBytes(Question question) {
    Points candidates = question.siting() instanceof Siting.Among among ? among.candidates() : null;
    Points fixed = question.fixed();
    Points from = question.from();
    // A question without points does not know its space, and two axes are the usual.
    int axes =
        Stream.of(candidates, fixed, from)
            .mapToInt(points -> points == null ? 2 : points.space().axes())
            .max()
            .orElseThrow();
    long pointBytes = 2 + COORDINATE_BYTES * axes;
    long depots = fixed == null ? 0 : fixed.size();
    long vertices =
        Stream.concat(question.scope().within().stream(), question.scope().exclude().stream())
            .mapToLong(Polygon::vertices)
            .sum();
    long repeatedBytes =
        depots * (SITE_BYTES + 2 * pointBytes)
            + (vertices + (from == null ? 0 : from.size())) * pointBytes
            + Arrays.stream(rowBytes(question.columns().fixed())).sum();
    long[] candidateRows = rowBytes(question.columns().candidates());
    Arrays.sort(candidateRows);
    long bytes = candidates == null ? 0 : (long) Double.BYTES * candidates.coordinates().length;
    bytes +=
        question
            .rules()
            .find(Capacity.class)
            .map(rule ->
                CAPACITY_BYTES
                    + COORDINATE_BYTES * (rule.fixed().size() + rule.candidates().size()))
            .orElse(0L);
    for (Question one : question.forEachK()) {
      int wanted = one.kind() == Question.Kind.FEWEST ? Question.MAX_SITES : one.k();
      int sites = candidates == null ? wanted : Math.min(wanted, candidates.size());
      int longestFrom = Math.max(0, candidateRows.length - sites);
      bytes +=
          repeatedBytes
              + sites * (SITE_BYTES + pointBytes)
              + Arrays.stream(candidateRows, longestFrom, candidateRows.length).sum();
    }
    return bytes;
  }

  /// For each site, the bytes of its values that are not empty, of their names and of its code.
  private static long[] rowBytes(SiteColumns columns) {
    int sites = columns.valuesByName().values().stream().mapToInt(it -> it.size()).max().orElse(0);
    var rows = new long[sites];
    columns
        .valuesByName()
        .forEach((name, values) -> {
          long nameBytes = MEMBER_BYTES + jsonBytes(name);
          for (int site = 0; site < values.size(); site++) {
            String value = values.get(site);
            rows[site] += value.isEmpty() ? 0 : nameBytes + jsonBytes(value);
          }
        });
    var codes = new SiteCodes(columns);
    for (int site = 0; site < sites; site++) {
      String code = codes.code(site);
      rows[site] += code.isEmpty() ? 0 : MEMBER_BYTES + SiteCodes.CODE.length() + jsonBytes(code);
    }
    return rows;
  }

  /// At least as many as the text takes in a JSON string, in UTF-8.
  private static long jsonBytes(String text) {
    long bytes = 0;
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      bytes +=
          c < ' ' || Character.isSurrogate(c) ? 6 : c == '"' || c == '\\' ? 2 : c < 0x80 ? 1 : 3;
    }
    return bytes;
  }
}
