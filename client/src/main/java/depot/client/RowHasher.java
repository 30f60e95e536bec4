package depot.client;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Weights;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The SHA-256 of a load's rows: every coordinate in order, as a big-endian IEEE double, with -0.0
/// as 0.0. Nothing else of the file counts. Not thread-safe.
///
/// If any drop weighs other than 1 or has a date, the hash's second half is instead the first half
/// of another SHA-256: that of each such drop's number, from 0, and its thousandths or its day
/// negated, as big-endian longs. A drop with both gives two such pairs, the weight's first. So the
/// first half always says whether two loads have the same places.
public final class RowHasher {
  private static final int BUFFER_BYTES = 4096;

  private final MessageDigest sha256 = newSha256();
  private @Nullable MessageDigest columns;
  private long rows;
  private int firstDay = Integer.MAX_VALUE;
  private int lastDay = Days.NONE;

  /// The hashes of some rows, in hexadecimal.
  ///
  /// @param ofPlaces what `whole` would be if every drop weighed 1 and had no date
  public record Hashes(String whole, String ofPlaces) {}

  private static MessageDigest newSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }

  public void add(Points drops) {
    add(Drops.of(drops));
  }

  /// Adds each drop as a row of its own, as [Drops#singly] gives them.
  public void add(Drops drops) {
    for (Drops single : drops.singly()) {
      addColumns(single, single.size());
      addPlaces(single.places(), single.size());
      rows += single.size();
    }
  }

  private void addColumns(Drops drops, int count) {
    var pairs = ByteBuffer.allocate(BUFFER_BYTES);
    for (int row = 0; (drops.isWeighted() || drops.isDated()) && row < count; row++) {
      if (drops.weight(row) != Weights.UNIT) {
        pairs.putLong(rows + row).putLong(drops.weight(row));
      }
      if (drops.day(row) != Days.NONE) {
        pairs.putLong(rows + row).putLong(-drops.day(row));
        firstDay = Math.min(firstDay, drops.day(row));
        lastDay = Math.max(lastDay, drops.day(row));
      }
      if (pairs.position() > 0 && (pairs.remaining() < 4 * Long.BYTES || row == count - 1)) {
        columns = columns == null ? newSha256() : columns;
        columns.update(pairs.flip());
        pairs.clear();
      }
    }
  }

  private void addPlaces(Points drops, int count) {
    double[] coordinates = drops.coordinates();
    var buffer = ByteBuffer.allocate(BUFFER_BYTES);
    for (int i = 0, end = drops.offset(count); i < end; i++) {
      if (!buffer.putDouble(coordinates[i] + 0.0).hasRemaining()) {
        sha256.update(buffer.flip());
        buffer.clear();
      }
    }
    sha256.update(buffer.flip());
  }

  public long rows() {
    return rows;
  }

  /// From the first to the last, if any row has a date.
  public Optional<LoadPeriod> days() {
    return lastDay == Days.NONE ? Optional.empty() : Optional.of(new LoadPeriod(firstDay, lastDay));
  }

  /// The hash in hexadecimal. Call it once, after the last row.
  public String finish() {
    return finishBoth().whole();
  }

  /// In place of [#finish].
  public Hashes finishBoth() {
    String places = HexFormat.of().formatHex(sha256.digest());
    int half = LoadManifest.PLACES_HEX_DIGITS;
    return new Hashes(
        columns == null
            ? places
            : places.substring(0, half)
                + HexFormat.of().formatHex(columns.digest()).substring(0, half),
        places);
  }
}
