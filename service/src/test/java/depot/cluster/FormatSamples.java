package depot.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import depot.cluster.rpc.JsonCodec;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/// Checks a format against the literal samples in `formats.txt`: each must be read, and written
/// back byte for byte. Renaming a class, a record component or an enum constant fails that, if the
/// name is part of the format.
public final class FormatSamples {
  /// Parses one sample.
  public interface Reader<T> {
    T read(byte[] bytes) throws IOException;
  }

  private FormatSamples() {}

  /// For a type that is written by [JsonCodec].
  public static <T> void checkCodec(String section, Class<T> type) throws IOException {
    check(
        section,
        type,
        json -> JsonCodec.decode(("\1" + new String(json, UTF_8)).getBytes(UTF_8), type),
        value -> {
          byte[] encoded = JsonCodec.encode(value);
          return Arrays.copyOfRange(encoded, 1, encoded.length);
        });
  }

  /// For a type that is written by Jackson's shared mapper.
  public static <T> void checkJson(String section, Class<T> type) throws IOException {
    JsonMapper json = JsonMapper.shared();
    check(section, type, bytes -> json.readValue(bytes, type), json::writeValueAsBytes);
  }

  /// For a binary format, whose samples are in hexadecimal digits.
  public static <T> void checkBinary(
      String section, Class<T> type, Reader<T> reader, Function<T, byte[]> writer)
      throws IOException {
    HexFormat hex = HexFormat.of();
    check(
        section,
        type,
        digits -> reader.read(hex.parseHex(new String(digits, UTF_8))),
        value -> hex.formatHex(writer.apply(value)).getBytes(UTF_8));
  }

  /// Every record of a sealed type needs a sample, and the last array of an enum must list all its
  /// constants in order. Earlier ones list those that their releases had.
  public static <T> void check(
      String section, Class<T> type, Reader<T> reader, Function<T, byte[]> writer)
      throws IOException {
    var sampled = new ArrayList<Class<?>>();
    List<String> samples = samples(section);
    for (String sample : samples) {
      T value = reader.read(sample.getBytes(UTF_8));
      assertThat(new String(writer.apply(value), UTF_8)).as(section).isEqualTo(sample);
      sampled.add(value.getClass());
      if (value instanceof Enum<?>[] constants) {
        Object[] all = type.getComponentType().getEnumConstants();
        int listed = sample.equals(samples.getLast()) ? all.length : constants.length;
        assertThat(constants).as(section).isEqualTo(Arrays.copyOf(all, listed));
      }
    }
    assertThat(sampled).as("types with a sample in [%s]", section).containsAll(leaves(type));
    if (type.isAnnotationPresent(JsonTypeInfo.class)) {
      assertThat(leaves(type))
          .as("each needs a @JsonTypeName")
          .allMatch(leaf -> leaf.isAnnotationPresent(JsonTypeName.class));
    }
  }

  private static List<Class<?>> leaves(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(sub -> leaves(sub).stream()).toList()
        : List.of(type);
  }

  public static List<String> samples(String section) throws IOException {
    try (InputStream in = requireNonNull(FormatSamples.class.getResourceAsStream("/formats.txt"))) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .dropWhile(line -> !line.equals("[" + section + "]"))
          .skip(1)
          .takeWhile(line -> !line.isEmpty())
          .toList();
    }
  }
}
