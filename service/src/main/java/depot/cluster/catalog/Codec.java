package depot.cluster.catalog;

import com.fasterxml.jackson.annotation.Nulls;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;

/// The bytes of the catalog's records: a format byte, then JSON, plain (1) or gzipped (2).
public final class Codec {
  private static final byte PLAIN = 1;
  private static final byte GZIPPED = 2;
  private static final int LARGEST_PLAIN_BYTES = 2048;
  private static final int LARGEST_JSON_BYTES = 32 << 20;
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .changeDefaultNullHandling(nulls -> nulls.withContentNulls(Nulls.FAIL))
          .disable(EnumFeature.WRITE_ENUMS_USING_TO_STRING, EnumFeature.READ_ENUMS_USING_TO_STRING)
          .build();

  private Codec() {}

  public static byte[] encode(Object value) {
    byte[] json = JSON.writeValueAsBytes(value);
    if (json.length > LARGEST_PLAIN_BYTES) {
      return gzipped(json);
    }
    var bytes = new ByteArrayOutputStream(json.length + 1);
    bytes.write(PLAIN);
    bytes.writeBytes(json);
    return bytes.toByteArray();
  }

  /// For a file: always gzipped, for the sake of gzip's checksum.
  public static byte[] encodeChecked(Object value) {
    return gzipped(JSON.writeValueAsBytes(value));
  }

  private static byte[] gzipped(byte[] json) {
    var bytes = new ByteArrayOutputStream();
    bytes.write(GZIPPED);
    try (var gzip = new GZIPOutputStream(bytes)) {
      gzip.write(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /// @throws IllegalArgumentException if the bytes are not such a value
  public static <T> T decode(byte[] bytes, Class<T> type) {
    try {
      T value = JSON.readValue(json(bytes), type);
      if (value == null) {
        throw new IOException("null");
      }
      return value;
    } catch (IOException | JacksonException e) {
      throw new IllegalArgumentException(
          "malformed %s: %s".formatted(type.getSimpleName(), e.getMessage()), e);
    }
  }

  private static byte[] json(byte[] bytes) throws IOException {
    int format = bytes.length == 0 ? 0 : bytes[0];
    if (format == PLAIN) {
      return Arrays.copyOfRange(bytes, 1, bytes.length);
    }
    if (format != GZIPPED) {
      throw new IOException("unknown format " + format);
    }
    try (var gzip = new GZIPInputStream(new ByteArrayInputStream(bytes, 1, bytes.length - 1))) {
      return gzip.readNBytes(LARGEST_JSON_BYTES);
    }
  }
}
