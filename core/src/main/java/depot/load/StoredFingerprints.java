package depot.load;

import java.util.List;

/// The hashes by which releases before 0.4.0 recognized a load's rows. No new load has any. They
/// stay with the old ones only because the entries of an old log are compared with them.
///
/// @param parts the default ids of the files that the load joins
/// @param readings the ids that its rows would have if they were read in other ways
public record StoredFingerprints(List<String> parts, List<String> readings) {
  public static final StoredFingerprints NONE = new StoredFingerprints(List.of(), List.of());

  public StoredFingerprints {
    parts = List.copyOf(parts);
    readings = List.copyOf(readings);
  }
}
