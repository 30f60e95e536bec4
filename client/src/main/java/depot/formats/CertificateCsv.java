package depot.formats;

import static depot.formats.BadInputException.quote;
import static java.nio.charset.StandardCharsets.UTF_8;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.Certificate;
import depot.plan.RowBoxes;
import depot.plan.SolidDiscs;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/// The files of a certificate. `certificate.csv` has the coordinate columns and `weight`.
/// `discs.csv`, if there are solid discs, has the coordinate columns, `size`, `hole` and `weight`.
/// If the rows are boxes, `certificate.csv` also has their greatest corners, such as `latMax` and
/// `lonMax`, and `demand`. The bound itself is in `plan.json`.
public final class CertificateCsv {
  private static final Pattern DEMAND = Pattern.compile("\\d{1,16}(\\.\\d{1,3})?");

  private CertificateCsv() {}

  /// All its files, by name.
  public static SequencedMap<String, byte[]> files(Certificate certificate) {
    var files = new LinkedHashMap<String, byte[]>();
    files.put(PlanFiles.CERTIFICATE, write(certificate));
    if (!certificate.discs().isEmpty()) {
      files.put(PlanFiles.DISCS, write(certificate.discs()));
    }
    if (certificate.discs().kernelTables() != null) {
      files.put(PlanFiles.KERNELS, certificate.discs().kernelTables().getBytes(UTF_8));
    }
    return files;
  }

  public static byte[] write(Certificate certificate) {
    RowBoxes boxes = certificate.boxes();
    if (boxes != null) {
      List<String> axes = boxes.highs().space().axisNames();
      return DropCsv.write(
          certificate.rows(),
          ",weight,%sMax,%sMax,demand".formatted(axes.get(0), axes.get(1)),
          (row, index) ->
              row.append(',')
                  .append(certificate.weights()[index])
                  .append(',')
                  .append(boxes.highs().coordinate(index, 0))
                  .append(',')
                  .append(boxes.highs().coordinate(index, 1))
                  .append(',')
                  .append(Weights.decimal(boxes.demands()[index])));
    }
    return DropCsv.write(
        certificate.rows(),
        ",weight",
        (row, index) -> row.append(',').append(certificate.weights()[index]));
  }

  public static byte[] write(SolidDiscs discs) {
    return DropCsv.write(
        discs.centres(),
        ",size,hole,weight",
        (row, index) ->
            row.append(',')
                .append(discs.sizes()[index])
                .append(',')
                .append(discs.holes()[index])
                .append(',')
                .append(discs.weights()[index]));
  }

  /// @param files gives the content of a file, by its name
  static Certificate read(CertificateHeader header, Function<String, byte[]> files) {
    LongStream.Builder weights = LongStream.builder();
    var csv = new CsvFile(PlanFiles.CERTIFICATE, files, header.space());
    Points rows = csv.read("weight", text -> weights.add(weight(text)));
    return new Certificate(
        rows,
        weights.build().toArray(),
        header.lowerBound(),
        header.discs() == 0 ? SolidDiscs.none(header.space()) : readDiscs(header, files),
        header.centres(),
        csv.header().names().contains(header.space().axisNames().getFirst() + "Max")
            ? readBoxes(csv, rows)
            : null);
  }

  private static RowBoxes readBoxes(CsvFile csv, Points rows) {
    List<double[]> columns = new ArrayList<>();
    for (String axis : rows.space().axisNames()) {
      DoubleStream.Builder column = DoubleStream.builder();
      csv.read(axis + "Max", text -> column.add(Double.parseDouble(text)));
      columns.add(column.build().toArray());
    }
    var highs = new double[rows.coordinates().length];
    Arrays.setAll(highs, at -> columns.get(at % columns.size())[at / columns.size()]);
    LongStream.Builder demands = LongStream.builder();
    csv.read("demand", text -> demands.add(demand(text)));
    return new RowBoxes(new Points(rows.space(), highs), demands.build().toArray());
  }

  private static long demand(String text) {
    if (!DEMAND.matcher(text.strip()).matches()) {
      throw new NumberFormatException(
          "demand %s is not a weight with at most three decimals".formatted(quote(text)));
    }
    return new BigDecimal(text.strip()).movePointRight(3).longValueExact();
  }

  private static SolidDiscs readDiscs(CertificateHeader header, Function<String, byte[]> files) {
    var csv = new CsvFile(PlanFiles.DISCS, files, header.space());
    LongStream.Builder weights = LongStream.builder();
    Points centres = csv.read("weight", text -> weights.add(weight(text)));
    if (centres.size() != header.discs()) {
      throw new BadInputException(
          PlanFiles.DISCS,
          "it has %s rows, but the plan has %s discs".formatted(centres.size(), header.discs()));
    }
    return new SolidDiscs(
        centres,
        csv.lengths("size"),
        csv.lengths("hole"),
        weights.build().toArray(),
        header.ownKernels() ? new String(files.apply(PlanFiles.KERNELS), UTF_8) : null);
  }

  private record CsvFile(ColumnHeader header, CsvBlock block) {
    CsvFile(String name, Function<String, byte[]> files, Space space) {
      CsvBlock whole = CsvBlock.whole(files.apply(name));
      this(
          ColumnHeader.parse(name, whole.bytes(), ColumnMapping.DEFAULT)
              .requireSpace(space, "the plan"),
          whole);
    }

    /// Its points. The text of one more column goes to `values`.
    Points read(String columnName, Consumer<String> values) {
      int column = header.names().indexOf(columnName);
      if (column < 0) {
        throw new BadInputException(header.source(), 1, "there is no column '" + columnName + "'");
      }
      return CsvRowParser.parse(header, block, RowRules.OWN_FILES, column, values);
    }

    double[] lengths(String columnName) {
      DoubleStream.Builder lengths = DoubleStream.builder();
      read(columnName, text -> lengths.add(length(columnName, text)));
      return lengths.build().toArray();
    }
  }

  private static double length(String name, String text) {
    double length;
    try {
      length = Double.parseDouble(text);
    } catch (NumberFormatException e) {
      length = Double.NaN;
    }
    if (!(length >= 0) || Double.isInfinite(length)) {
      throw new NumberFormatException(
          "%s %s is not a finite number of at least 0".formatted(name, quote(text)));
    }
    return length;
  }

  private static long weight(String text) {
    long weight;
    try {
      weight = Long.parseLong(text.strip());
    } catch (NumberFormatException e) {
      weight = 0;
    }
    if (weight <= 0) {
      throw new NumberFormatException("weight %s is not a positive integer".formatted(quote(text)));
    }
    return weight;
  }
}
