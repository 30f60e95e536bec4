package depot.formats;

import java.io.ByteArrayOutputStream;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.json.JsonMapper;

/// The sites that serve some places, in their order: the reply of `POST /v1/plans/{id}/assign`.
///
/// @param plan the id of the plan that answered
/// @param sites their ids, or [#NO_SITE]
/// @param distances in the unit of the plan's radius; NaN where there is no site
@SuppressWarnings("ArrayRecordComponent")
public record SiteLookup(long plan, long[] sites, double[] distances) {
  /// For a place that no site serves. In JSON, its site and its distance are null.
  public static final long NO_SITE = -1;

  private static final int USUAL_BYTES_PER_ROW = 26;

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .build();

  public SiteLookup {
    if (plan <= 0 || sites.length != distances.length) {
      throw new IllegalArgumentException(
          "a look-up in plan %s has %s sites and %s distances"
              .formatted(plan, sites.length, distances.length));
    }
  }

  public byte[] toJson() {
    var bytes = new ByteArrayOutputStream(USUAL_BYTES_PER_ROW * (sites.length + 2));
    try (JsonGenerator json = JSON.createGenerator(bytes)) {
      json.writeStartObject().writeNumberProperty("plan", plan).writeArrayPropertyStart("sites");
      for (long site : sites) {
        var _ = site == NO_SITE ? json.writeNull() : json.writeNumber(site);
      }
      json.writeEndArray().writeArrayPropertyStart("distances");
      for (double distance : distances) {
        var _ = Double.isNaN(distance) ? json.writeNull() : json.writeNumber(distance);
      }
      json.writeEndArray().writeEndObject();
    }
    return bytes.toByteArray();
  }

  public static SiteLookup fromJson(byte[] bytes) {
    long plan = 0;
    LongStream.Builder sites = LongStream.builder();
    DoubleStream.Builder distances = DoubleStream.builder();
    try (JsonParser json = JSON.createParser(bytes)) {
      json.nextToken();
      for (String name = json.nextName(); name != null; name = json.nextName()) {
        json.nextToken();
        switch (name) {
          case "plan" -> plan = json.getLongValue();
          case "sites" -> {
            while (json.nextToken() != JsonToken.END_ARRAY) {
              sites.add(json.hasToken(JsonToken.VALUE_NULL) ? NO_SITE : json.getLongValue());
            }
          }
          case "distances" -> {
            while (json.nextToken() != JsonToken.END_ARRAY) {
              distances.add(
                  json.hasToken(JsonToken.VALUE_NULL) ? Double.NaN : json.getDoubleValue());
            }
          }
          default -> json.skipChildren();
        }
      }
    }
    return new SiteLookup(plan, sites.build().toArray(), distances.build().toArray());
  }
}
