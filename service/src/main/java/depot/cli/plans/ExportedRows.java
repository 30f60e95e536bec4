package depot.cli.plans;

import depot.files.RowValues;
import depot.files.TableFormat.Kind;
import depot.formats.RowText;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Space;
import depot.geometry.Weights;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// A page of a cluster's drops, as rows of a table. Every page has the same columns.
final class ExportedRows extends AbstractList<RowText> {
  private final long partition;
  private final Drops drops;
  private final List<String> names;

  private ExportedRows(int partition, Drops drops) {
    this.partition = partition;
    this.drops = drops;
    names = List.copyOf(columns(drops.space()).keySet());
  }

  static AssignedRows.Rows of(int partition, Drops drops) {
    var partitions = new int[drops.size()];
    Arrays.fill(partitions, partition);
    return new AssignedRows.Rows(drops, partitions, new ExportedRows(partition, drops));
  }

  static SequencedMap<String, Kind> columns(Space space) {
    var columns = new LinkedHashMap<String, Kind>();
    space.axisNames().forEach(axis -> columns.put(axis, Kind.REAL));
    columns.put("count", Kind.WHOLE);
    columns.put("weight", Kind.REAL);
    columns.put("date", Kind.DATE);
    columns.put("partition", Kind.WHOLE);
    return columns;
  }

  @Override
  public RowText get(int row) {
    var values = new @Nullable Object[names.size()];
    int column = 0;
    for (; column < drops.space().axes(); column++) {
      values[column] = drops.places().coordinate(row, column);
    }
    values[column++] = drops.count(row);
    values[column++] = Weights.decimal(drops.weight(row));
    values[column++] = drops.day(row) == Days.NONE ? null : Days.text(drops.day(row));
    values[column] = partition;
    return new RowText(names, new RowValues(values), Set.of());
  }

  @Override
  public int size() {
    return drops.size();
  }
}
