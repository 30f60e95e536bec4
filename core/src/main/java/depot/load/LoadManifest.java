package depot.load;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.regex.Pattern;

/// What a load holds, declared before any of it is sent. Batch `n` of a load is always its rows
/// from `n * batchRows` on, so the same rows give the same batches from a file of any format.
///
/// @param id unique in its partition
/// @param sha256 of the rows in order, in hexadecimal; the client computes it
/// @param restore whether it brings a backup into an empty partition. Such a load stays open until
///   it is closed, and until then the partition takes nothing else
/// @param period the days that it owns: no other load of its partition has any of them in its own.
///   It has no row outside them, unless it is `late`
/// @param late whether it may also have rows from before its period
/// @param onlyIfFirst whether a partition that has another load refuses to begin it. Only an
///   opening in the log has this
public record LoadManifest(
    String id,
    long rows,
    int batchRows,
    String sha256,
    boolean restore,
    Optional<LoadPeriod> period,
    boolean late,
    boolean onlyIfFirst,
    StoredFingerprints fingerprints) {
  /// The id of a load that was given none. Only a partition's first load may have it.
  public static final String UNNAMED = "unnamed";

  /// Why no load begins under that id below format level 7.
  public static final String UNNAMED_AWAITS_UPGRADE =
      "until every node has release 0.4.0, a partition's first load needs a name too. If these rows are in none of its loads, give an id with --load";

  public static final int MAX_ID_CHARS = 128;
  public static final int MAX_BATCH_ROWS = 65_536;
  public static final int MAX_BATCHES = 1 << 18;

  /// So much of the hash, from its start, depends on the places alone and not on weights or dates.
  public static final int PLACES_HEX_DIGITS = 32;

  private static final Pattern SHA256 = Pattern.compile("[0-9a-f]{64}");
  private static final Pattern ID = Pattern.compile("(?!\\.{1,2}\\z)\\P{Cc}+");
  private static final String WITHHELD_HASH = "0".repeat(64);

  public LoadManifest {
    requireValidId(id);
    if (batchRows < 1 || batchRows > MAX_BATCH_ROWS) {
      throw new IllegalArgumentException(
          "batchRows is from 1 to %s, not %s".formatted(MAX_BATCH_ROWS, batchRows));
    }
    // After removals, a backup may have batch ids and no drop.
    if (rows < (restore ? 0 : 1) || rows > (long) batchRows * MAX_BATCHES) {
      throw new IllegalArgumentException(
          "a load has from 1 row to %s batches, not %s rows in batches of %s"
              .formatted(MAX_BATCHES, rows, batchRows));
    }
    if (!SHA256.matcher(sha256).matches()) {
      throw new IllegalArgumentException("sha256 is 64 hexadecimal digits in lower case");
    }
    if (late && period.isEmpty()) {
      throw new IllegalArgumentException("late needs a period; a load with none owns no days");
    }
  }

  /// A load that owns no days. [LoadTerms#manifest] makes one that owns those of its rows.
  public LoadManifest(String id, long rows, int batchRows, String sha256, boolean restore) {
    this(id, rows, batchRows, sha256, restore, Optional.empty(), false);
  }

  public LoadManifest(
      String id,
      long rows,
      int batchRows,
      String sha256,
      boolean restore,
      Optional<LoadPeriod> period,
      boolean late) {
    this(id, rows, batchRows, sha256, restore, period, late, false, StoredFingerprints.NONE);
  }

  public LoadManifest withId(String other) {
    return new LoadManifest(
        other, rows, batchRows, sha256, restore, period, late, onlyIfFirst, fingerprints);
  }

  public LoadManifest withOnlyIfFirst(boolean only) {
    return new LoadManifest(id, rows, batchRows, sha256, restore, period, late, only, fingerprints);
  }

  public LoadManifest withoutPeriod() {
    return new LoadManifest(id, rows, batchRows, sha256, restore);
  }

  public LoadManifest withoutFingerprints() {
    return new LoadManifest(id, rows, batchRows, sha256, restore, period, late);
  }

  /// As it is listed to a caller that may not learn its rows.
  public LoadManifest withoutHashes(String shownId) {
    return new LoadManifest(shownId, rows, batchRows, WITHHELD_HASH, restore, period, late);
  }

  LoadManifest withHash(String other) {
    return new LoadManifest(id, rows, batchRows, other, restore, period, late);
  }

  /// Whether it may have a row of this [day][depot.geometry.Days].
  public boolean allows(int day) {
    return period.isEmpty() || period.get().allows(day) || (late && day < period.get().first());
  }

  public boolean lacksHashes() {
    return sha256.equals(WITHHELD_HASH);
  }

  /// Whether a text has the form of the ids that releases before 0.4.0 gave by default.
  public static boolean isHash(String text) {
    return text.matches("[0-9a-f]{32}");
  }

  /// Whether its id is only the start of its hash, and so no name.
  public boolean isNamedByHash() {
    return id.length() == PLACES_HEX_DIGITS && hasPlacesOf(id);
  }

  /// The bytes by whose hash a partition knows a load's batch. No UTF-8 text begins as they do,
  /// which keeps them apart from the ids that clients choose.
  public static byte[] receiptIdOf(String loadId, int index) {
    byte[] name = loadId.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(1 + Integer.BYTES + name.length)
        .put((byte) 0xFF)
        .putInt(index)
        .put(name)
        .array();
  }

  /// @throws IllegalArgumentException if the text cannot be the id of a load
  public static String requireValidId(String id) {
    if (id.length() > MAX_ID_CHARS || !ID.matcher(id).matches()) {
      throw new IllegalArgumentException(
          "a load id has 1 to %s characters, no control character, and is not '.' or '..'"
              .formatted(MAX_ID_CHARS));
    }
    return id;
  }

  public int batches() {
    return (int) Math.ceilDiv(rows, batchRows);
  }

  /// 0 if there is no such batch.
  public int rowsOfBatch(int index) {
    return index < 0 ? 0 : Math.clamp(rows - (long) index * batchRows, 0, batchRows);
  }

  /// Whether a hash is of these rows, with any weights and dates.
  public boolean hasPlacesOf(String hash) {
    return sha256.regionMatches(0, hash, 0, PLACES_HEX_DIGITS);
  }

  /// Whether the rows are the same, or differ only in their weights or dates.
  public boolean hasSamePlacesAs(LoadManifest other) {
    return rows == other.rows && hasPlacesOf(other.sha256) && restore == other.restore;
  }

  public boolean hasSameRowsAs(LoadManifest other) {
    return rows == other.rows && sha256.equals(other.sha256) && restore == other.restore;
  }
}
