package depot.store;

import static depot.load.LoadManifest.PLACES_HEX_DIGITS;

import depot.load.Load;
import depot.load.LoadManifest;
import java.util.List;

/// The openings that releases before 0.4.0 refused for their [StoredFingerprints]. A log must
/// replay as it was first applied, so this may never change.
final class FingerprintRule {
  /// Of one partition's rows of a file. It counts only if those are all the file's rows.
  private static final String SHARE_PREFIX = "00000000";

  /// With one more digit, a tag. A tagged hash agrees with one that differs only in its tag.
  private static final String TAG_PREFIX = "fffffff";

  private FingerprintRule() {}

  /// @param load another load of the partition, which is open or has rows
  static boolean refuses(LoadManifest opening, Load load) {
    LoadManifest saved = load.manifest();
    List<String> readings = opening.fingerprints().readings();
    if (hasPart(saved, opening.id())
        || readings.stream().anyMatch(it -> isOfWholeFile(opening, it) && hasPart(saved, it))) {
      return true;
    }
    return !readings.isEmpty()
        && (isKnownAs(saved, opening.id())
            || readings.stream().anyMatch(it -> isKnownAs(saved, it))
            || saved.fingerprints().readings().stream().anyMatch(it -> isKnownAs(opening, it))
            || (saved.hasSamePlacesAs(opening)
                && (isShareOfAnotherFile(opening, saved) || isUnfinishedAndNamed(opening, load))));
  }

  private static boolean isShareOfAnotherFile(LoadManifest opening, LoadManifest saved) {
    return opening.rows() > 1
        && LoadManifest.isHash(saved.id())
        && (opening.isNamedByHash() || saved.isNamedByHash());
  }

  private static boolean isUnfinishedAndNamed(LoadManifest opening, Load load) {
    return load.manifest().fingerprints().readings().isEmpty()
        && !load.hasAllRows()
        && !load.isRetracted()
        && opening.isNamedByHash();
  }

  private static boolean isKnownAs(LoadManifest manifest, String hash) {
    return agree(manifest.id(), hash)
        || (isOfWholeFile(manifest, hash)
            && manifest.fingerprints().readings().stream().anyMatch(own -> agree(own, hash)));
  }

  private static boolean hasPart(LoadManifest manifest, String hash) {
    return manifest.fingerprints().parts().stream().anyMatch(part -> agree(part, hash));
  }

  private static boolean isOfWholeFile(LoadManifest manifest, String hash) {
    return !hash.startsWith(SHARE_PREFIX) || manifest.isNamedByHash();
  }

  private static boolean agree(String one, String other) {
    if (!one.startsWith(TAG_PREFIX) && !other.startsWith(TAG_PREFIX)) {
      return one.equals(other);
    }
    int tag = TAG_PREFIX.length() + 1;
    return !one.equals(other) && one.regionMatches(tag, other, tag, PLACES_HEX_DIGITS - tag);
  }
}
