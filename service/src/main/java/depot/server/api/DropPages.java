package depot.server.api;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import depot.client.PartitionClient;
import depot.cluster.partition.DropExporter;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.index.PlaceCursor;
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

  /// CSV with a count for each place, and its weight if the page has any; unless the client accepts
  /// a segment.
  static HttpReply reply(int partition, long version, Segment page, String accepted) {
    HttpReply reply =
        accepted.contains(PartitionClient.SEGMENT_MEDIA_TYPE)
            ? HttpReply.of(200, PartitionClient.SEGMENT_MEDIA_TYPE, page.bytes().toArray(JAVA_BYTE))
            : HttpReply.of(200, "text/csv", csv(page));
    return lastOfFull(page)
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

  private static byte[] csv(Segment page) {
    var text =
        new StringBuilder(String.join(",", page.space().axisNames()))
            .append(page.hasWeights() ? ",drops,weight\n" : ",drops\n");
    for (PlaceCursor places = page.places(); places.next(); ) {
      text.append(coordinates(places, page.space())).append(',').append(places.count());
      if (page.hasWeights()) {
        text.append(',').append(Weights.decimal(places.weight()));
      }
      text.append('\n');
    }
    return text.toString().getBytes(US_ASCII);
  }

  private static Optional<String> lastOfFull(Segment page) {
    PlaceCursor places = page.places();
    for (int place = 0; place < DropExporter.PAGE_PLACES; place++) {
      if (!places.next()) {
        return Optional.empty();
      }
    }
    return Optional.of(coordinates(places, page.space()));
  }

  private static String coordinates(PlaceCursor places, Space space) {
    return Arrays.stream(places.coordinates(), places.offset(), places.offset() + space.axes())
        .mapToObj(Double::toString)
        .collect(Collectors.joining(","));
  }
}
