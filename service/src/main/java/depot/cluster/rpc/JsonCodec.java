package depot.cluster.rpc;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import depot.store.UnknownFormatException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;

/// Encodes the records that nodes send and store: a format byte, then JSON, plain (1) or gzipped
/// (2).
public final class JsonCodec {
  private static final byte PLAIN = 1;
  private static final byte GZIPPED = 2;
  private static final int MAX_PLAIN_BYTES = 2048;
  private static final int MAX_JSON_BYTES = 32 << 20;
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .annotationIntrospector(new NullableComponents())
          .addModule(ShardCodes.module())
          .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
          .build();

  /// A null or absent value is an error, unless it is an [Optional] or is declared [Nullable].
  private static final class NullableComponents extends JacksonAnnotationIntrospector {
    @Override
    public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated annotated) {
      return annotated.getRawType() == Optional.class
              || (annotated instanceof AnnotatedParameter parameter && isNullable(parameter))
          ? JsonSetter.Value.forValueNulls(Nulls.SET)
          : super.findSetterInfo(config, annotated);
    }

    private static boolean isNullable(AnnotatedParameter parameter) {
      RecordComponent[] components = parameter.getDeclaringClass().getRecordComponents();
      return components != null
          && components[parameter.getIndex()]
              .getAnnotatedType()
              .isAnnotationPresent(Nullable.class);
    }
  }

  private JsonCodec() {}

  public static byte[] encode(Object value) {
    byte[] json = JSON.writeValueAsBytes(value);
    if (json.length > MAX_PLAIN_BYTES) {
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

  /// Tells damage to what [#encodeChecked] wrote from a format that this program does not know.
  public static void verifyChecksum(byte[] stored) throws IOException {
    json(stored);
  }

  /// Whether [#encodeChecked] wrote exactly these bytes, but of another value than [#decode] takes.
  public static boolean isIntactButUnreadable(byte[] stored, Class<?> type) {
    try {
      byte[] json = json(stored);
      var _ = fromJson(json, 0, json.length, type);
      return false;
    } catch (IOException damaged) {
      return false;
    } catch (UnknownFormatException unreadable) {
      return stored[0] == GZIPPED;
    }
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

  /// Reads a message from a peer. Fields that a newer peer has added are ignored.
  ///
  /// @throws IllegalArgumentException if the bytes are not such a value
  public static <T> T decode(byte[] bytes, Class<T> type) {
    return read(bytes, type, JSON.readerFor(type));
  }

  /// Reads a log entry or a file. An unknown field is an error, since a replica that ignored it
  /// would differ from one that did not.
  ///
  /// @throws UnknownFormatException if the bytes are not exactly such a value
  public static <T> T decodeStored(byte[] bytes, Class<T> type) {
    return read(
        bytes, type, JSON.readerFor(type).with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES));
  }

  /// Plain JSON with no format byte, for the header of a [HeaderAndPayload].
  static byte[] toJson(Object value) {
    return JSON.writeValueAsBytes(value);
  }

  static <T> T fromJson(byte[] json, int offset, int length, Class<T> type) {
    return parse(json, offset, length, type, JSON.readerFor(type));
  }

  private static <T> T read(byte[] bytes, Class<T> type, ObjectReader reader) {
    try {
      byte[] json = json(bytes);
      return parse(json, 0, json.length, type, reader);
    } catch (IOException e) {
      throw new UnknownFormatException("not a " + type.getSimpleName(), e);
    }
  }

  private static <T> T parse(
      byte[] json, int offset, int length, Class<T> type, ObjectReader reader) {
    try {
      T value = type.cast(reader.readValue(json, offset, length));
      if (value == null) {
        throw new IOException("null");
      }
      return value;
    } catch (IOException | JacksonException e) {
      throw new UnknownFormatException("not a " + type.getSimpleName(), e);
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
      return gzip.readNBytes(MAX_JSON_BYTES);
    }
  }
}
