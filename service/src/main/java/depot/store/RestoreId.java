package depot.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.regex.Pattern;

/// The id of the load that restores a partition. It is a hash of the backup's files of drops and of
/// receipts, so only the same backup can resume it.
public final class RestoreId {
  private static final Pattern FORM = Pattern.compile("restore-[0-9a-f]{32}");

  private RestoreId() {}

  /// Both hashes are in hexadecimal.
  public static String of(String dropsSha256, String receiptsSha256) {
    return "restore-" + Digest.of(List.of((dropsSha256 + receiptsSha256).getBytes(US_ASCII)));
  }

  /// Whether an id is of the form that is kept for restores.
  public static boolean matches(String id) {
    return FORM.matcher(id).matches();
  }
}
