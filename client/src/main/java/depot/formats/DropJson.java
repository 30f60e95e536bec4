package depot.formats;

import depot.geometry.Drops;
import depot.geometry.Space;
import depot.geometry.Weights;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/// A batch as JSON: `{"drops": [...]}`, or the bare array. Each drop is an array of coordinates,
/// latitude first, or an object such as `{"lat": 40.7, "lon": -74.0}`, whose other members are
/// ignored, except for a [count][DropCounts]. If weights are named, an object may have that member,
/// and an array a weight after its coordinates. The same goes for a date, which comes last.
public final class DropJson {
  private static final int CHUNK_DROPS = 4096;

  /// Beside the list of drops, a member of such a name would say what they mean.
  private static final Set<String> DESCRIBING_NAMES =
      Set.of(
          "column",
          "columns",
          "fields",
          "header",
          "axes",
          "axisorder",
          "weight",
          "weights",
          "weightcolumn",
          "date",
          "dates",
          "datecolumn",
          "dateformat",
          "day",
          "days",
          "period",
          "countcolumn",
          "dryrun");

  private final Space space;
  private final JsonParser json;
  private final RowRules.Edition edition;
  private final boolean current;
  private final double[] drop;
  private final Optional<String> weightName;
  private final DateSource dates;

  /// Of the current drop; negative until it has been read.
  private int day;

  private boolean sawDate;

  /// Of the current drop, in thousandths; 0 until it has been read.
  private long weight;

  private boolean sawWeight;
  private long row;
  private boolean inRows;

  private DropJson(Space space, JsonParser json, RowRules.Edition edition, ColumnMapping columns) {
    this.weightName = columns.weight();
    this.dates = columns.dates();
    this.edition = edition;
    this.current = edition == RowRules.Edition.CURRENT;
    this.space = space;
    this.json = json;
    this.drop = new double[space.axes()];
  }

  /// Hands over the drops in order, some thousands at a time.
  ///
  /// @throws BadRowException at the first bad drop
  /// @throws IllegalArgumentException if the document around the drops is bad
  public static void read(
      Space space,
      byte[] document,
      ColumnMapping columns,
      RowRules.Edition edition,
      Consumer<Drops> sink) {
    try (JsonParser json = JsonMapper.shared().createParser(document)) {
      new DropJson(space, json, edition, columns).readOrExplain(sink);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("the body is not JSON: " + e.getOriginalMessage(), e);
    }
  }

  private void readOrExplain(Consumer<Drops> sink) {
    try {
      readDocument(sink);
    } catch (JacksonException e) {
      throw inRows ? new BadRowException(row, "it is not JSON: " + e.getOriginalMessage()) : e;
    }
  }

  private void readDocument(Consumer<Drops> sink) {
    int lists = 0;
    if (json.nextToken() == JsonToken.START_ARRAY) {
      readRows(sink);
      lists++;
    } else if (json.isExpectedStartObjectToken()) {
      for (String name; (name = json.nextName()) != null; json.skipChildren()) {
        if (json.nextToken() == JsonToken.START_ARRAY && name.equals("drops")) {
          readRows(sink);
          lists++;
        } else if (json.isExpectedStartArrayToken() && current && DropCounts.isCount(name)) {
          for (long counted = 1; json.nextToken() != JsonToken.END_ARRAY; counted++) {
            requireOne(name, counted);
          }
        } else if (current
            && !json.hasToken(JsonToken.VALUE_NULL)
            && DESCRIBING_NAMES.contains(ColumnHeader.canonicalName(name))) {
          throw new IllegalArgumentException(
              "the member %s is not read. A drop is an object, or an array of %s; name its weight and date in the URL, as in ?weightColumn=kg&date=2026-12-31"
                  .formatted(BadInputException.quote(name), String.join(", ", space.axisNames())));
        }
      }
    }
    if (lists != 1 || json.nextToken() != null) {
      throw new IllegalArgumentException(
          "expected one list of drops, as in {\"drops\": [[%s], ...]}"
              .formatted(String.join(", ", space.axisNames())));
    }
  }

  private void readRows(Consumer<Drops> sink) {
    var chunk = new Drops.Builder(space, 16);
    inRows = true;
    for (row = 1; json.nextToken() != JsonToken.END_ARRAY; row++) {
      Arrays.fill(drop, Double.NaN);
      weight = 0;
      day = -1;
      if (json.isExpectedStartArrayToken()) {
        readArray();
      } else if (json.isExpectedStartObjectToken()) {
        readObject();
      }
      for (double coordinate : drop) {
        if (Double.isNaN(coordinate)) {
          throw wrongShape();
        }
      }
      if (chunk
              .add(
                  drop, 0, 1, weight == 0 ? Weights.UNIT : weight, day < 0 ? dates.dayOfAll() : day)
              .size()
          == CHUNK_DROPS) {
        sink.accept(chunk.build());
        chunk.clear();
      }
    }
    inRows = false;
    if (weightName.isPresent() && !sawWeight && row > 1) {
      throw new IllegalArgumentException(
          "no drop has the member %s, or a weight after its coordinates"
              .formatted(BadInputException.quote(weightName.get())));
    }
    if (dates.column().isPresent() && !sawDate && row > 1) {
      throw new IllegalArgumentException(
          "no drop has the member %s, or a date after its coordinates"
              .formatted(BadInputException.quote(dates.column().get())));
    }
    sink.accept(chunk.build());
  }

  private void readArray() {
    for (int axis = 0; json.nextToken() != JsonToken.END_ARRAY; axis++) {
      boolean mayBeDate = axis >= drop.length && dates.column().isPresent();
      if (axis == drop.length
          && weightName.isPresent()
          && !(mayBeDate && json.hasToken(JsonToken.VALUE_STRING))) {
        readWeight();
      } else if (mayBeDate) {
        readDate();
      } else {
        readCoordinate(axis);
      }
    }
  }

  private void readObject() {
    // An axis of a larger space is no mere label: ignoring it would move the drop.
    var axisNames = (space == Space.GEO ? space : Space.EUCLIDEAN_4).axisNames();
    for (String name; (name = json.nextName()) != null; json.skipChildren()) {
      json.nextToken();
      int axis = axisNames.indexOf(axisNames.contains(name) ? name : axisName(name));
      if (axis >= 0) {
        readCoordinate(axis);
      } else if (weightName.isPresent() && weightName.get().equals(name)) {
        readWeight();
      } else if (name.equals(dates.column().orElse(null))) {
        readDate();
      } else if (current && DropCounts.isCount(name)) {
        requireOne(name, row);
      }
    }
  }

  private String axisName(String name) {
    return edition == RowRules.Edition.LITERAL
        ? LiteralCsv.axisName(name)
        : ColumnHeader.canonicalName(name);
  }

  private void requireOne(String name, long counted) {
    String value = json.hasToken(JsonToken.VALUE_NULL) ? "" : json.getString();
    Optional<String> objection = DropCounts.objection(name, value);
    if (objection.isPresent()) {
      throw new BadRowException(counted, objection.get());
    }
  }

  private void readWeight() {
    if (weight != 0) {
      throw new BadRowException(row, "it has two weights");
    }
    sawWeight = true;
    if (json.hasToken(JsonToken.VALUE_NULL)) {
      weight = Weights.UNIT;
    } else if (json.currentToken().isNumeric()
        && !(current && Weights.isRounded(json.getDoubleValue()))) {
      weight = Weights.thousandths(json.getDoubleValue());
    }
    if (weight == 0) {
      throw new BadRowException(row, WeightText.error(json.getString()));
    }
  }

  private void readDate() {
    if (day >= 0) {
      throw new BadRowException(row, "it has two dates");
    }
    sawDate = true;
    day =
        dates
            .format()
            .parse(json.getStringCharacters(), json.getStringOffset(), json.getStringLength());
    if (day < 0) {
      throw new BadRowException(row, dates.format().error(json.getString()));
    }
  }

  private void readCoordinate(int axis) {
    if (axis >= drop.length || !Double.isNaN(drop[axis]) || !json.currentToken().isNumeric()) {
      throw wrongShape();
    }
    drop[axis] = json.getDoubleValue();
    if (!space.allows(axis, drop[axis])) {
      throw new BadRowException(row, space.describeError(axis, drop[axis]).orElseThrow());
    }
  }

  private BadRowException wrongShape() {
    return new BadRowException(
        row,
        "expected one number each for %s, but came to %s"
            .formatted(space.axisNames(), BadInputException.quote(json.getString())));
  }
}
