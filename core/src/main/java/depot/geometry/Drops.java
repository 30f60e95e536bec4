package depot.geometry;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Rows of drops: each has a place, a count of the drops there, their weight together, and their
/// day. The arrays are shared, not copied, so do not change them.
///
/// An array that says nothing becomes null, so the same drops are always equal.
///
/// @param places one for each row; they may repeat
/// @param counts null if each row is one drop
/// @param thousandths each row's [weight][Weights], at least one for each of its drops; null if
///   every drop weighs 1
/// @param days each row's [day][Days], or [Days#NONE]; null if no row has a date
@SuppressWarnings("exports") // Users need not have the nullness annotations.
public record Drops(
    Points places, long @Nullable [] counts, long @Nullable [] thousandths, int @Nullable [] days) {
  private static final int MAX_SINGLE_ROWS = 1 << 16;

  /// Drops without dates.
  public Drops(Points places, long @Nullable [] counts, long @Nullable [] thousandths) {
    this(places, counts, thousandths, null);
  }

  /// Checks the counts, the weights and the days.
  public Drops(
      Points places,
      long @Nullable [] counts,
      long @Nullable [] thousandths,
      int @Nullable [] days) {
    int rows = places.size();
    if ((counts != null && counts.length != rows)
        || (thousandths != null && thousandths.length != rows)
        || (days != null && days.length != rows)) {
      throw new IllegalArgumentException(
          "%s places need as many counts, weights and days, if they have any".formatted(rows));
    }
    boolean counted = false;
    boolean weighted = false;
    long total = 0;
    for (int row = 0; (counts != null || thousandths != null) && row < rows; row++) {
      long count = counts == null ? 1 : counts[row];
      long weight = thousandths == null ? count * Weights.UNIT : thousandths[row];
      if (count < 1 || count > Weights.MAX_TOTAL / Weights.UNIT || weight < count) {
        throw new IllegalArgumentException(
            "row %s has %s drops that weigh %s; it needs a drop, and 0.001 for each"
                .formatted(row, count, Weights.decimal(weight)));
      }
      counted |= count != 1;
      weighted |= weight != count * Weights.UNIT;
      total = Weights.add(total, Math.max(weight, count * Weights.UNIT));
    }
    this.places = places;
    this.counts = counted ? counts : null;
    this.thousandths = weighted ? thousandths : null;
    this.days = days != null && anyIsDay(days) ? days : null;
  }

  private static boolean anyIsDay(int[] days) {
    boolean any = false;
    for (int row = 0; row < days.length; row++) {
      if (days[row] != Days.NONE && !Days.isDay(days[row])) {
        throw new IllegalArgumentException(
            "the day of row %s, %s, is not %s"
                .formatted(row, LocalDate.ofEpochDay(days[row]), Days.RULE));
      }
      any |= days[row] != Days.NONE;
    }
    return any;
  }

  /// One drop of weight 1 at each point.
  public static Drops of(Points places) {
    return new Drops(places, null, null);
  }

  /// One drop at each point, with its weight.
  ///
  /// @throws IllegalArgumentException unless each weight is positive, and exact to a thousandth
  public static Drops weighted(Points places, double... weights) {
    long[] thousandths = Arrays.stream(weights).mapToLong(Weights::thousandths).toArray();
    for (int row = 0; row < weights.length; row++) {
      if (thousandths[row] == 0) {
        throw new IllegalArgumentException(
            "the weight of row %s, %s, is not %s".formatted(row, weights[row], Weights.RULE));
      }
    }
    return new Drops(places, null, thousandths);
  }

  /// The same drops with a date for each row, or null for one that has none.
  ///
  /// @throws IllegalArgumentException unless each date is from 1971 to 2099
  public Drops dated(@Nullable LocalDate... dates) {
    var numbers = new int[dates.length];
    for (int row = 0; row < dates.length; row++) {
      LocalDate date = dates[row];
      numbers[row] = date == null ? Days.NONE : Days.of(date);
    }
    return new Drops(places, counts, thousandths, numbers);
  }

  /// The same drops, all on one date.
  public Drops on(LocalDate date) {
    var numbers = new int[size()];
    Arrays.fill(numbers, Days.of(date));
    return new Drops(places, counts, thousandths, numbers);
  }

  /// The same drops without their dates.
  public Drops undated() {
    return days == null ? this : new Drops(places, counts, thousandths);
  }

  /// Whether some row has a date.
  public boolean isDated() {
    return days != null;
  }

  /// A row's [day][Days], or [Days#NONE].
  public int day(int row) {
    return days == null ? Days.NONE : days[row];
  }

  /// The space of the places.
  public Space space() {
    return places.space();
  }

  /// The number of rows.
  public int size() {
    return places.size();
  }

  /// Whether some row weighs other than its count.
  public boolean isWeighted() {
    return thousandths != null;
  }

  /// How many drops a row stands for.
  public long count(int row) {
    return counts == null ? 1 : counts[row];
  }

  /// What a row's drops weigh together, in thousandths.
  public long weight(int row) {
    return thousandths == null ? count(row) * Weights.UNIT : thousandths[row];
  }

  /// How many drops there are.
  public long count() {
    return counts == null ? size() : Arrays.stream(counts).sum();
  }

  /// What all the drops weigh, in thousandths.
  public long weight() {
    return thousandths == null ? count() * Weights.UNIT : Arrays.stream(thousandths).sum();
  }

  /// These drops, held against the totals that their source added up by itself. The planner and the
  /// verifier get their rows in the same way, so neither could notice a change on that way.
  ///
  /// @param weight in thousandths
  /// @throws IllegalArgumentException if they have another count or weight
  public Drops requireTotals(long count, long weight) {
    if (count() != count || weight() != weight) {
      throw new IllegalArgumentException(
          "%s drops of weight %s were read as %s of weight %s"
              .formatted(count, Weights.decimal(weight), count(), Weights.decimal(weight())));
    }
    return this;
  }

  /// A copy of the rows in `[from, to)`.
  public Drops slice(int from, int to) {
    return new Builder(space(), to - from).add(this, from, to).build();
  }

  /// The same drops in order, with one to a row and a bounded number at a time. The drops of a row
  /// share its weight evenly, and the first of them get any thousandths that are left.
  public Iterable<Drops> singly() {
    if (counts == null) {
      return List.of(this);
    }
    return () -> {
      var cursor = new SingleDrops(this);
      return Stream.generate(cursor::next).takeWhile(part -> part.size() > 0).iterator();
    };
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Drops that
        && places.equals(that.places)
        && Arrays.equals(counts, that.counts)
        && Arrays.equals(thousandths, that.thousandths)
        && Arrays.equals(days, that.days);
  }

  @Override
  public int hashCode() {
    return Objects.hash(
        places, Arrays.hashCode(counts), Arrays.hashCode(thousandths), Arrays.hashCode(days));
  }

  @Override
  public String toString() {
    return "%s drops of weight %s at %s".formatted(count(), Weights.decimal(weight()), places);
  }

  private static final class SingleDrops {
    private final Drops rows;
    private int row;
    private long taken;

    SingleDrops(Drops rows) {
      this.rows = rows;
    }

    /// Empty after the last.
    Drops next() {
      var part = new Builder(rows.space(), 16);
      for (int room = MAX_SINGLE_ROWS; room > 0 && row < rows.size(); ) {
        long count = rows.count(row);
        long each = rows.weight(row) / count;
        long heavier = rows.weight(row) % count;
        int offset = rows.places.offset(row);
        for (; room > 0 && taken < count; room--, taken++) {
          part.add(
              rows.places.coordinates(),
              offset,
              1,
              taken < heavier ? each + 1 : each,
              rows.day(row));
        }
        if (taken == count) {
          row++;
          taken = 0;
        }
      }
      return part.build();
    }
  }

  /// Collects rows, growing as needed. It keeps no counts, weights or days until a row has one.
  public static final class Builder {
    private final Points.Builder places;
    private long @Nullable [] counts;
    private long @Nullable [] thousandths;
    private int @Nullable [] days;
    private int size;

    /// Starts with no rows, and room for this many.
    public Builder(Space space, int expectedSize) {
      places = new Points.Builder(space, expectedSize);
    }

    /// Adds the row whose coordinates start at an offset in an array.
    ///
    /// @param weight in thousandths
    public Builder add(double[] source, int offset, long count, long weight) {
      return add(source, offset, count, weight, Days.NONE);
    }

    /// The same for a row with a [day][Days].
    public Builder add(double[] source, int offset, long count, long weight, int day) {
      places.add(source, offset);
      if (days != null || day != Days.NONE) {
        if (days == null || size == days.length) {
          days = Arrays.copyOf(days == null ? new int[0] : days, size + size / 2 + 16);
        }
        days[size] = day;
      }
      if (counts != null || count != 1) {
        counts = withRoom(counts, _ -> 1);
        counts[size] = count;
      }
      if (thousandths != null || weight != count * Weights.UNIT) {
        thousandths =
            withRoom(thousandths, row -> (counts == null ? 1 : counts[row]) * Weights.UNIT);
        thousandths[size] = weight;
      }
      size++;
      return this;
    }

    /// Adds the rows in `[from, to)` of some drops.
    public Builder add(Drops drops, int from, int to) {
      if (counts == null
          && thousandths == null
          && days == null
          && drops.counts == null
          && !drops.isWeighted()
          && !drops.isDated()) {
        places.addAll(drops.places, from, to);
        size += to - from;
        return this;
      }
      for (int row = from; row < to; row++) {
        add(
            drops.places.coordinates(),
            drops.places.offset(row),
            drops.count(row),
            drops.weight(row),
            drops.day(row));
      }
      return this;
    }

    /// The number of rows so far.
    public int size() {
      return size;
    }

    /// Removes all rows.
    public void clear() {
      places.clear();
      counts = null;
      thousandths = null;
      days = null;
      size = 0;
    }

    /// A copy of the rows so far.
    public Drops build() {
      return new Drops(
          places.build(),
          counts == null ? null : Arrays.copyOf(counts, size),
          thousandths == null ? null : Arrays.copyOf(thousandths, size),
          days == null ? null : Arrays.copyOf(days, size));
    }

    /// @param earlier the value of each row so far, if there is no column yet
    private long[] withRoom(long @Nullable [] column, IntToLongFunction earlier) {
      int length = size + size / 2 + 16;
      if (column != null) {
        return size < column.length ? column : Arrays.copyOf(column, length);
      }
      var begun = new long[length];
      Arrays.setAll(begun, row -> row < size ? earlier.applyAsLong(row) : 0);
      return begun;
    }
  }
}
