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
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// A page of a partition's drops as a reply, and the cursor that leads to the next.
final class DropPages {
  private DropPages() {}

  /// CSV with a count for each place, or for each place and date, and its weight if the page has
  /// any; unless the client accepts a segment.
  static HttpReply reply(ExportCursor at, Segment page, String accepted) {
    Drops rows = page.toDrops();
    HttpReply reply =
        accepted.contains(PartitionClient.SEGMENT_MEDIA_TYPE)
            ? HttpReply.of(200, PartitionClient.SEGMENT_MEDIA_TYPE, page.bytes().toArray(JAVA_BYTE))
            : HttpReply.of(200, "text/csv", csv(rows));
    HttpReply named =
        at.named()
            ? reply.withHeader(PartitionClient.SHARD_HEADER, Integer.toString(at.shard().number()))
            : reply;
    return at.next(lastOfFull(rows))
        .map(next -> named.withHeader("Link", "<%s>; rel=\"next\"".formatted(next)))
        .orElse(named)
        .withHeader("Depot-Version", Long.toString(at.version()));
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
      text.append(coordinates(page, row)).append(',').append(page.count(row));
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
        : Optional.of(coordinates(page, page.size() - 1));
  }

  private static String coordinates(Drops page, int row) {
    return Arrays.stream(page.places().at(row))
        .mapToObj(Double::toString)
        .collect(Collectors.joining(","));
  }
}
