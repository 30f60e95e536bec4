package depot.server.api;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import depot.client.PartitionClient;
import depot.cluster.partition.DropExporter;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.index.Segment;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/// A page of a partition's drops as a reply, and the cursor that leads to the next.
final class DropPages {
  private DropPages() {}

  /// CSV with a count for each place, or for each place and date, and its weight if the page has
  /// any; unless the client accepts a segment.
  static HttpReply reply(int partition, long version, Segment page, String accepted) {
    Drops rows = page.toDrops();
    HttpReply reply =
        accepted.contains(PartitionClient.SEGMENT_MEDIA_TYPE)
            ? HttpReply.of(200, PartitionClient.SEGMENT_MEDIA_TYPE, page.bytes().toArray(JAVA_BYTE))
            : HttpReply.of(200, "text/csv", csv(rows));
    return lastOfFull(rows)
        .map(last ->
            "/v1/partitions/%s/drops?version=%s&after=%s".formatted(partition, version, last))
        .map(next -> reply.withHeader("Link", "<%s>; rel=\"next\"".formatted(next)))
        .orElse(reply)
        .withHeader("Depot-Version", Long.toString(version));
  }

  static double[] cursor(Space space, String text) {
    var refusal = new ProblemException(400, "'%s' is not a place of %s".formatted(text, space));
    try {
      double[] place =
          Arrays.stream(text.split(",", -1)).mapToDouble(Double::parseDouble).toArray();
      if (place.length == space.axes()
          && IntStream.range(0, place.length).allMatch(axis -> space.allows(axis, place[axis]))) {
        return place;
      }
      throw refusal;
    } catch (NumberFormatException notNumbers) {
      throw refusal;
    }
  }

  static long dropsToSkip(String text, double[] after) {
    if (!text.matches("\\d{1,18}") || after.length > 0) {
      throw new ProblemException(400, "skip is a number of drops, and cannot go with after");
    }
    return Long.parseLong(text);
  }

  private static byte[] csv(Drops page) {
    var text = new StringBuilder(String.join(",", page.space().axisNames())).append(",drops");
    text.append(page.isWeighted() ? ",weight" : "").append(page.isDated() ? ",date\n" : "\n");
    for (int row = 0; row < page.size(); row++) {
      appendPlace(text, page, row).append(',').append(page.count(row));
      if (page.isWeighted()) {
        text.append(',').append(Weights.decimal(page.weight(row)));
      }
      if (page.isDated()) {
        text.append(',').append(Days.text(page.day(row)));
      }
      text.append('\n');
    }
    return text.toString().getBytes(US_ASCII);
  }

  private static Optional<String> lastOfFull(Drops page) {
    return page.size() < DropExporter.PAGE_PLACES
        ? Optional.empty()
        : Optional.of(appendPlace(new StringBuilder(), page, page.size() - 1).toString());
  }

  /// A stream for each row takes three to five times as long, in a JVM that has just started.
  private static StringBuilder appendPlace(StringBuilder text, Drops page, int row) {
    double[] place = page.places().at(row);
    text.append(place[0]);
    for (int axis = 1; axis < place.length; axis++) {
      text.append(',').append(place[axis]);
    }
    return text;
  }
}
