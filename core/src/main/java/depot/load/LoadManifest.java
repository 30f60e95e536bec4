package depot.load;

import java.util.List;
import java.util.Optional;

/// What a load holds, declared before any of it is sent. Batch `n` of a load is always its rows
/// from `n * batchRows` on, so the same rows give the same batches from a file of any format.
///
/// @param id unique in its partition
/// @param sha256 of the rows in order, in hexadecimal; the client computes it
/// @param restore whether it brings a backup into an empty partition. Such a load stays open until
///   it is closed, and until then the partition takes nothing else
/// @param period if it states one, it has no row outside it, and no other load of its partition
///   states any of those days
/// @param parts if it joins several files, the id that each would have by default as a load of its
///   own. No such load opens while this one has rows
/// @param fingerprints if nobody chose its id: the ids that its rows would have if they were read
///   in other ways. It does not open beside a load that has one of them, as its id or a fingerprint
public record LoadManifest(
    String id,
    long rows,
    int batchRows,
    String sha256,
    boolean restore,
    Optional<LoadPeriod> period,
    List<String> parts,
    List<String> fingerprints) {
  public static final int MAX_FINGERPRINTS = 12;

  /// A fingerprint that begins so is of one partition's rows. Two files may have those in common,
  /// as with a standing order, so it counts only if they are all the rows of one of the two.
  public static final String SHARE_PREFIX = "00000000";

  /// A fingerprint that begins so, and then with a digit, is of the floats nearest to rows that
  /// have so many decimals and are no floats. Two such files with the same digit are not one
  /// rounded in two ways. With `f` for the digit, it is of the floats of one partition's rows.
  public static final String DECIMALS_PREFIX = "fffffff";

  public static final int MAX_PARTS = 10_000;
  public static final int MAX_ID_CHARS = 128;
  public static final int MAX_BATCH_ROWS = 65_536;
  public static final int MAX_BATCHES = 1 << 18;

  /// So much of the hash, from its start, depends on the places alone and not on weights or dates.
  public static final int PLACES_HEX_DIGITS = 32;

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
    if (!sha256.matches("[0-9a-f]{64}")) {
      throw new IllegalArgumentException("sha256 is 64 hexadecimal digits in lower case");
    }
    parts = List.copyOf(parts);
    if (parts.size() > MAX_PARTS) {
      throw new IllegalArgumentException(
          "a load has at most %s parts, not %s; split the export into shorter periods"
              .formatted(MAX_PARTS, parts.size()));
    }
    if (!parts.stream().allMatch(part -> period.isPresent() && isHash(part))) {
      throw new IllegalArgumentException(
          "parts need a period, and each is 32 hexadecimal digits in lower case");
    }
    fingerprints = List.copyOf(fingerprints);
    if (fingerprints.size() > MAX_FINGERPRINTS
        || !fingerprints.stream().allMatch(LoadManifest::isHash)) {
      throw new IllegalArgumentException(
          "a load has at most %s fingerprints, each of 32 hexadecimal digits in lower case"
              .formatted(MAX_FINGERPRINTS));
    }
  }

  /// A load that states no period.
  public LoadManifest(String id, long rows, int batchRows, String sha256, boolean restore) {
    this(id, rows, batchRows, sha256, restore, Optional.empty(), List.of(), List.of());
  }

  /// A load that has no fingerprints.
  public LoadManifest(
      String id,
      long rows,
      int batchRows,
      String sha256,
      boolean restore,
      Optional<LoadPeriod> period,
      List<String> parts) {
    this(id, rows, batchRows, sha256, restore, period, parts, List.of());
  }

  /// Whether this is its id, or a fingerprint of its whole file.
  public boolean isKnownAs(String hash) {
    return agree(id, hash)
        || (isOfWholeFile(hash) && fingerprints.stream().anyMatch(own -> agree(own, hash)));
  }

  boolean hasPart(String hash) {
    return parts.stream().anyMatch(part -> agree(part, hash));
  }

  private static boolean agree(String one, String other) {
    if (!one.startsWith(DECIMALS_PREFIX) && !other.startsWith(DECIMALS_PREFIX)) {
      return one.equals(other);
    }
    int tag = DECIMALS_PREFIX.length() + 1;
    return !one.equals(other) && one.regionMatches(tag, other, tag, PLACES_HEX_DIGITS - tag);
  }

  boolean isOfWholeFile(String fingerprint) {
    return !fingerprint.startsWith(SHARE_PREFIX) || isNamedByHash();
  }

  public LoadManifest withFingerprints(List<String> others) {
    return new LoadManifest(id, rows, batchRows, sha256, restore, period, parts, others);
  }

  /// As it is listed to a caller that may not learn its rows.
  public LoadManifest withoutHashes(String shownId) {
    return new LoadManifest(shownId, rows, batchRows, WITHHELD_HASH, restore, period, List.of());
  }

  public LoadManifest withoutParts() {
    return new LoadManifest(id, rows, batchRows, sha256, restore, period, List.of(), fingerprints);
  }

  public boolean lacksHashes() {
    return sha256.equals(WITHHELD_HASH);
  }

  /// Whether it has a default id and nothing else to be known by, as release 0.2.0 opened loads.
  public boolean lacksFingerprints() {
    return isHash(id) && fingerprints.stream().allMatch(id::equals);
  }

  /// Whether a text has the form of a default id, as parts and fingerprints do.
  public static boolean isHash(String text) {
    return text.matches("[0-9a-f]{32}");
  }

  /// Whether its id is the default for rows that all go to one partition.
  public boolean isNamedByHash() {
    return id.length() == PLACES_HEX_DIGITS && hasPlacesOf(id);
  }

  /// @throws IllegalArgumentException if the text cannot be the id of a load
  public static String requireValidId(String id) {
    if (id.length() > MAX_ID_CHARS || id.matches("\\.{0,2}") || !id.matches("\\P{Cc}+")) {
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
