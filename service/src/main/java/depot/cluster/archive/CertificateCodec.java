package depot.cluster.archive;

import depot.formats.CertificateHeader;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.PricedBoxes;
import depot.plan.RowBoxes;
import depot.plan.SolidDiscs;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Stream;

/// The binary form of a certificate's discs and rows. It ends its message, and has its
/// [CertificateHeader] elsewhere.
///
/// ```
/// the discs' coordinates, sizes and holes f64... | their weights i64...
/// | the rows' coordinates f64... | their weights i64...
/// ```
///
/// If the rows are boxes, [#BOXES] comes before them, and their greatest corners and demands
/// follow. Any priced boxes come first of all: [#PRICES], their number i64, and then their least
/// and greatest corners, demands and prices.
public final class CertificateCodec {
  private static final int WORDS_PER_DISC = 5;

  /// The bits of a NaN, which no coordinate has.
  private static final long BOXES = -1;

  private static final long PRICES = -2;
  private static final int WORDS_PER_PRICED_BOX = 6;

  private CertificateCodec() {}

  public static int sizeBytes(Certificate certificate) {
    int rowWords = certificate.rows().coordinates().length + certificate.weights().length;
    int priced = pricedBoxes(certificate).size();
    return Long.BYTES
        * ((priced == 0 ? 0 : 2 + WORDS_PER_PRICED_BOX * priced)
            + WORDS_PER_DISC * certificate.discs().count()
            + (certificate.boxes() == null ? rowWords : 1 + 2 * rowWords));
  }

  public static void write(Certificate certificate, ByteBuffer out) {
    SolidDiscs discs = certificate.discs();
    if (discs.kernelTables() != null) {
      throw new IllegalArgumentException("a cluster stores only discs with the proved kernels");
    }
    PricedBoxes priced = pricedBoxes(certificate);
    if (priced.size() > 0) {
      out.putLong(PRICES).putLong(priced.size());
      writePoints(priced.lows(), out);
      writePoints(priced.highs(), out);
      Arrays.stream(priced.demands()).forEachOrdered(out::putLong);
      Arrays.stream(priced.prices()).forEachOrdered(out::putDouble);
    }
    Stream.of(discs.centres().coordinates(), discs.sizes(), discs.holes())
        .flatMapToDouble(Arrays::stream)
        .forEachOrdered(out::putDouble);
    Arrays.stream(discs.weights()).forEachOrdered(out::putLong);
    RowBoxes boxes = certificate.boxes();
    if (boxes != null) {
      out.putLong(BOXES);
    }
    writePoints(certificate.rows(), out);
    Arrays.stream(certificate.weights()).forEachOrdered(out::putLong);
    if (boxes != null) {
      writePoints(boxes.highs(), out);
      Arrays.stream(boxes.demands()).forEachOrdered(out::putLong);
    }
  }

  /// Takes all the bytes that remain.
  public static Certificate read(CertificateHeader header, ByteBuffer in) {
    Space space = header.space();
    PricedBoxes priced = readPricedBoxes(in, space);
    int discCount = header.discs();
    if (discCount > in.remaining() / Long.BYTES / (space.axes() + 3)) {
      throw new IllegalArgumentException(
          "%s discs in %s bytes".formatted(discCount, in.remaining()));
    }
    var discs =
        new SolidDiscs(
            readPoints(in, space, discCount),
            doubles(in, discCount),
            doubles(in, discCount),
            longs(in, discCount));
    boolean boxes = in.remaining() >= Long.BYTES && in.getLong(in.position()) == BOXES;
    in.position(in.position() + (boxes ? Long.BYTES : 0));
    int rows = in.remaining() / Long.BYTES / (space.axes() + 1) / (boxes ? 2 : 1);
    return new Certificate(
        readPoints(in, space, rows),
        longs(in, rows),
        header.lowerBound(),
        discs,
        header.centres(),
        boxes ? new RowBoxes(readPoints(in, space, rows), longs(in, rows), priced) : null);
  }

  private static PricedBoxes pricedBoxes(Certificate certificate) {
    RowBoxes boxes = certificate.boxes();
    return boxes == null ? PricedBoxes.none(certificate.rows().space()) : boxes.priced();
  }

  private static PricedBoxes readPricedBoxes(ByteBuffer in, Space space) {
    if (in.remaining() < 2 * Long.BYTES || in.getLong(in.position()) != PRICES) {
      return PricedBoxes.none(space);
    }
    long stated = in.position(in.position() + Long.BYTES).getLong();
    if (space.axes() != 2
        || stated < 0
        || stated > in.remaining() / Long.BYTES / WORDS_PER_PRICED_BOX) {
      throw new IllegalArgumentException(
          "%s priced boxes in %s bytes".formatted(stated, in.remaining()));
    }
    int count = (int) stated;
    return new PricedBoxes(
        readPoints(in, space, count),
        readPoints(in, space, count),
        longs(in, count),
        doubles(in, count));
  }

  public static void writePoints(Points points, ByteBuffer out) {
    Arrays.stream(points.coordinates()).forEachOrdered(out::putDouble);
  }

  public static Points readPoints(ByteBuffer in, Space space, int count) {
    if (count < 0 || count > in.remaining() / Double.BYTES / space.axes()) {
      throw new IllegalArgumentException("%s points in %s bytes".formatted(count, in.remaining()));
    }
    var points = new Points(space, doubles(in, count * space.axes()));
    points
        .firstError()
        .ifPresent(objection -> {
          throw new IllegalArgumentException("in the certificate or its sites, " + objection);
        });
    return points;
  }

  private static double[] doubles(ByteBuffer in, int count) {
    var values = new double[count];
    Arrays.setAll(values, _ -> in.getDouble());
    return values;
  }

  static long[] longs(ByteBuffer in, int count) {
    var values = new long[count];
    Arrays.setAll(values, _ -> in.getLong());
    return values;
  }
}
