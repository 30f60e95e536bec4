package depot.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import depot.load.Load;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// The id of the load that restores a partition. It is a hash of the backup's files of drops and of
/// receipts, so it declares from the start which receipts are due.
public final class RestoreId {
  private static final Pattern FORM = Pattern.compile("restore-[0-9a-f]{32}");

  private RestoreId() {}

  /// Both hashes are in hexadecimal.
  public static String of(String dropsSha256, String receiptsSha256) {
    return "restore-" + Digest.of(List.of((dropsSha256 + receiptsSha256).getBytes(US_ASCII)));
  }

  /// Checks that a partition has exactly the receipts that its restore has declared, beside those
  /// of the restore's own batches.
  ///
  /// @param pages of its receipts, after an id
  /// @throws RefusedException if it has not
  static void requireReceipts(Load restore, Function<Optional<Digest>, List<BackupReceipt>> pages) {
    Set<Digest> own =
        IntStream.range(0, restore.manifest().batches())
            .mapToObj(index -> LoadBatch.batchId(restore.id(), index))
            .collect(Collectors.toSet());
    MessageDigest sha256 = Digest.sha256();
    Optional<Digest> after = Optional.empty();
    do {
      List<BackupReceipt> page = pages.apply(after);
      sha256.update(
          BackupReceipt.encode(
              page.stream().filter(it -> !own.contains(it.batch().id())).toList()));
      after = page.isEmpty() ? Optional.empty() : Optional.of(page.getLast().batch().id());
    } while (after.isPresent());
    String receiptsSha256 = HexFormat.of().formatHex(sha256.digest());
    if (!restore.id().equals(of(restore.manifest().sha256(), receiptsSha256))) {
      throw new RefusedException(
          "partition %s does not have exactly the batch ids of the backup, so its restore cannot end. Run 'depot restore --resume'; if that fails too, restore into a new cluster"
              .formatted(restore.partition()));
    }
  }

  /// Whether an id is of the form that is kept for restores.
  public static boolean matches(String id) {
    return FORM.matcher(id).matches();
  }
}
