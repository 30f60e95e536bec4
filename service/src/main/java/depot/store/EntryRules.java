package depot.store;

/// The rules by which a log entry changes a partition. An entry keeps its rules for ever, so that a
/// log gives the same state whichever version of depot replays it.
public enum EntryRules {
  /// Those of format levels 1 and 2.
  ORIGINAL,
  /// Those of format level 3; see docs/operate/upgrades.md.
  STRICT,
  /// Those of format level 6: the strict ones, and a removal puts its place in the history into the
  /// digest.
  ORDERED;

  boolean areStrict() {
    return this != ORIGINAL;
  }
}
