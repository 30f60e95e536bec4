package depot.formats;

import static depot.formats.BadInputException.quote;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import java.util.stream.LongStream;

/// `certificate.csv`: the coordinate columns and `weight`. The bound itself is in `plan.json`.
public final class CertificateCsv {
  private static final String WEIGHT = "weight";

  private CertificateCsv() {}

  public static byte[] write(Certificate certificate) {
    return DropCsv.write(
        certificate.rows(),
        "," + WEIGHT,
        (row, index) -> row.append(',').append(certificate.weights()[index]));
  }

  static Certificate read(byte[] csv, Space space, double lowerBound) {
    CsvBlock block = CsvBlock.whole(csv);
    ColumnHeader header =
        ColumnHeader.parse(PlanFiles.CERTIFICATE, block.bytes(), ColumnMapping.USUAL)
            .requireSpace(space, "the plan");
    int column = header.names().indexOf(WEIGHT);
    if (column < 0) {
      throw new BadInputException(header.source(), 1, "there is no column 'weight'");
    }
    LongStream.Builder weights = LongStream.builder();
    Points rows = CsvRowParser.parse(header, block, column, text -> weights.add(weight(text)));
    return new Certificate(rows, weights.build().toArray(), lowerBound);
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
