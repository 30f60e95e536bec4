package depot.formats;

import static depot.formats.BadInputException.quote;
import static java.nio.charset.StandardCharsets.UTF_8;

import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.Certificate;
import depot.plan.PricedBoxes;
import depot.plan.RowBoxes;
import depot.plan.SolidDiscs;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// The files of a certificate. `certificate.csv` has the coordinate columns and `weight`.
/// `discs.csv`, if there are solid discs, has the coordinate columns, `size`, `hole` and `weight`.
/// If the rows are boxes, `certificate.csv` also has their greatest corners, such as `latMax` and
/// `lonMax`, and `demand`. Priced boxes follow the rows, with a `weight` of 0 and a `price`. The
/// bound itself is in `plan.json`.
public final class CertificateCsv {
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
      return writeBoxes(certificate, boxes);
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
    var csv = new PlanTable(PlanFiles.CERTIFICATE, files, header.space());
    boolean hasBoxes = csv.has(header.space().axisNames().getFirst() + "Max");
    boolean hasPrices = hasBoxes && csv.has("price");
    LongStream.Builder column = LongStream.builder();
    Points all =
        csv.read(
            "weight", text -> column.add(hasPrices && text.strip().equals("0") ? 0 : weight(text)));
    long[] weights = column.build().toArray();
    int[] rows = IntStream.range(0, weights.length).filter(row -> weights[row] > 0).toArray();
    return new Certificate(
        all.select(rows),
        select(weights, rows),
        header.lowerBound(),
        header.discs() == 0 ? SolidDiscs.none(header.space()) : readDiscs(header, files),
        header.centres(),
        hasBoxes ? readBoxes(csv, all, rows) : null);
  }

  /// @param rows those of the file that have a weight
  private static RowBoxes readBoxes(PlanTable csv, Points lows, int[] rows) {
    Points highs = csv.highs();
    long[] demands = csv.thousandths("demand");
    double[] prices = csv.has("price") ? csv.magnitudes("price") : new double[demands.length];
    int[] priced = IntStream.range(0, prices.length).filter(row -> prices[row] > 0).toArray();
    if (rows.length + priced.length != prices.length
        || IntStream.of(rows).anyMatch(row -> prices[row] > 0)) {
      throw new BadInputException(
          PlanFiles.CERTIFICATE, "each row needs either a weight or a price, and 0 for the other");
    }
    return new RowBoxes(
        highs.select(rows),
        select(demands, rows),
        new PricedBoxes(
            lows.select(priced),
            highs.select(priced),
            select(demands, priced),
            IntStream.of(priced).mapToDouble(row -> prices[row]).toArray()));
  }

  private static long[] select(long[] values, int[] rows) {
    return IntStream.of(rows).mapToLong(row -> values[row]).toArray();
  }

  private static byte[] writeBoxes(Certificate certificate, RowBoxes boxes) {
    PricedBoxes priced = boxes.priced();
    Points highs = boxes.highs().concat(priced.highs());
    List<String> axes = highs.space().axisNames();
    int rows = certificate.weights().length;
    return DropCsv.write(
        certificate.rows().concat(priced.lows()),
        ",weight,%sMax,%sMax,demand%s"
            .formatted(axes.get(0), axes.get(1), priced.size() > 0 ? ",price" : ""),
        (row, index) -> {
          row.append(',').append(index < rows ? certificate.weights()[index] : 0);
          PlanTable.appendCorner(row, highs, index)
              .append(',')
              .append(
                  Weights.decimal(
                      index < rows ? boxes.demands()[index] : priced.demands()[index - rows]));
          if (priced.size() > 0) {
            row.append(',')
                .append(index < rows ? "0" : Double.toString(priced.prices()[index - rows]));
          }
        });
  }

  private static SolidDiscs readDiscs(CertificateHeader header, Function<String, byte[]> files) {
    var csv = new PlanTable(PlanFiles.DISCS, files, header.space());
    LongStream.Builder weights = LongStream.builder();
    Points centres = csv.read("weight", text -> weights.add(weight(text)));
    if (centres.size() != header.discs()) {
      throw new BadInputException(
          PlanFiles.DISCS,
          "it has %s rows, but the plan has %s discs".formatted(centres.size(), header.discs()));
    }
    return new SolidDiscs(
        centres,
        csv.magnitudes("size"),
        csv.magnitudes("hole"),
        weights.build().toArray(),
        header.ownKernels() ? new String(files.apply(PlanFiles.KERNELS), UTF_8) : null);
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
