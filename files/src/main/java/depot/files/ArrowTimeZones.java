package depot.files;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/// Reads the zones of timestamps from the Arrow schema that pandas, Polars and pyarrow keep in a
/// Parquet file. It is a FlatBuffer, of Arrow's `Message.fbs` and `Schema.fbs`.
final class ArrowTimeZones {
  private static final int CONTINUATION = -1;
  private static final int MESSAGE_HEADER = 2;
  private static final int SCHEMA_FIELDS = 1;
  private static final int FIELD_NAME = 0;
  private static final int FIELD_TYPE_TAG = 2;
  private static final int FIELD_TYPE = 3;
  private static final int FIELD_CHILDREN = 5;
  private static final int TIMESTAMP_TAG = 10;
  private static final int TIMESTAMP_ZONE = 1;

  private ArrowTimeZones() {}

  /// Only the fields along the path are read, so a damaged schema cannot make it loop.
  ///
  /// @return empty unless the schema has that column as a timestamp; "" if that has no zone
  static Optional<String> of(String base64, List<String> path) {
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(base64)).order(LITTLE_ENDIAN);
      int root = bytes.getInt(0) == CONTINUATION ? 2 * Integer.BYTES : Integer.BYTES;
      Optional<Table> field = Table.at(bytes, root).table(MESSAGE_HEADER);
      for (int depth = 0; depth < path.size(); depth++) {
        int children = depth == 0 ? SCHEMA_FIELDS : FIELD_CHILDREN;
        String name = path.get(depth);
        field = field.flatMap(parent -> parent.childNamed(children, name));
      }
      return field
          .filter(it -> it.tag(FIELD_TYPE_TAG) == TIMESTAMP_TAG)
          .flatMap(it -> it.table(FIELD_TYPE))
          .map(it -> it.string(TIMESTAMP_ZONE));
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  private record Table(ByteBuffer bytes, int start) {
    /// The one that an offset at this position points to.
    static Table at(ByteBuffer bytes, int position) {
      return new Table(bytes, position + bytes.getInt(position));
    }

    /// Where a field is, by the table's vtable.
    Optional<Integer> position(int field) {
      int vtable = start - bytes.getInt(start);
      int entry = Short.BYTES * (2 + field);
      int offset = entry < bytes.getChar(vtable) ? bytes.getChar(vtable + entry) : 0;
      return offset == 0 ? Optional.empty() : Optional.of(start + offset);
    }

    int tag(int field) {
      return position(field).map(at -> (int) bytes.get(at)).orElse(0);
    }

    Optional<Table> table(int field) {
      return position(field).map(position -> at(bytes, position));
    }

    /// Strings and vectors begin with their length.
    String string(int field) {
      return table(field)
          .map(text -> bytes.slice(text.start + Integer.BYTES, bytes.getInt(text.start)))
          .map(text -> UTF_8.decode(text).toString())
          .orElse("");
    }

    Optional<Table> childNamed(int vectorField, String name) {
      return table(vectorField)
          .flatMap(vector ->
              IntStream.rangeClosed(1, bytes.getInt(vector.start))
                  .mapToObj(child -> at(bytes, vector.start + child * Integer.BYTES))
                  .filter(child -> child.string(FIELD_NAME).equals(name))
                  .findFirst());
    }
  }
}
