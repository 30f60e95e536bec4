package depot.cli.common;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.index.Segment;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The layout of a backup's file of drops: CSV with one drop to a row. Its header names its
/// columns.
///
/// @param weighted whether it has the column `weight`. A partition keeps only the total at each
///   place on each day, which those drops share evenly
/// @param dated whether it has the column `date`, which is blank for a drop that has none
public record BackupRows(Space space, boolean weighted, boolean dated) {
  /// With the columns that a page needs as well.
  public BackupRows widenedFor(Segment page) {
    return new BackupRows(space, weighted || page.hasWeights(), dated || page.hasDates());
  }

  /// Empty unless a backup in this space may have that header.
  public static Optional<BackupRows> withHeader(Space space, @Nullable String header) {
    return Stream.of(false, true)
        .flatMap(dated ->
            Stream.of(new BackupRows(space, false, dated), new BackupRows(space, true, dated)))
        .filter(layout -> layout.header().equals(header))
        .findAny();
  }

  public String header() {
    return String.join(",", space.axisNames())
        + (weighted ? ",weight" : "")
        + (dated ? ",date" : "");
  }

  /// Writes enough digits for the same doubles to be read back.
  public void write(Segment page, Writer out) throws IOException {
    var row = new StringBuilder();
    for (Drops drops : page.toDrops().singly()) {
      double[] all = drops.places().coordinates();
      for (int drop = 0, at = 0, axes = space.axes(); drop < drops.size(); drop++, at += axes) {
        boolean repeats =
            drop > 0
                && Arrays.equals(all, at - axes, at, all, at, at + axes)
                && drops.weight(drop - 1) == drops.weight(drop)
                && drops.day(drop - 1) == drops.day(drop);
        if (!repeats) {
          format(drops, drop, row);
        }
        out.append(row);
      }
    }
  }

  private void format(Drops drops, int drop, StringBuilder row) {
    row.setLength(0);
    for (int axis = 0; axis < space.axes(); axis++) {
      row.append(drops.places().coordinate(drop, axis)).append(',');
    }
    if (weighted) {
      row.append(Weights.decimal(drops.weight(drop))).append(',');
    }
    if (dated) {
      row.append(Days.text(drops.day(drop))).append(',');
    }
    row.setCharAt(row.length() - 1, '\n');
  }

  /// The next rows of a file whose checksum has shown that they are just as they were written.
  public Drops read(BufferedReader rows, int count) {
    var drops = new Drops.Builder(space, count);
    var place = new double[space.axes()];
    rows.lines()
        .limit(count)
        .map(row -> row.split(",", -1))
        .forEachOrdered(fields -> {
          Arrays.setAll(place, axis -> Double.parseDouble(fields[axis]));
          long weight =
              weighted
                  ? new BigDecimal(fields[place.length]).movePointRight(3).longValueExact()
                  : Weights.UNIT;
          String date = dated ? fields[fields.length - 1] : "";
          drops.add(
              place, 0, 1, weight, date.isEmpty() ? Days.NONE : Days.of(LocalDate.parse(date)));
        });
    return drops.build();
  }
}
