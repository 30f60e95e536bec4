package depot.cluster.catalog;

import java.util.Collection;
import java.util.Optional;

/// The format levels that a version of depot reads and can write, both ends included.
///
/// The catalog holds the cluster's level, and raises it once every member supports the next. Nobody
/// writes a log entry or a file of a higher level than the cluster's. See docs/operate/upgrades.md.
public record FormatLevels(int oldest, int newest) {
  public static final int FIRST = 1;

  /// Adds retractions, erasures and purges.
  public static final int REMOVALS = 2;

  /// Adds entries that are checked more strictly. docs/operate/upgrades.md lists them.
  public static final int STRICT_ENTRIES = 3;

  /// Adds records that the replicated state lacked. docs/operate/upgrades.md lists them.
  public static final int FULLER_RECORDS = 4;

  /// Adds the entries, files and messages of release 0.2.0. docs/operate/upgrades.md lists them.
  public static final int RELEASE_0_2 = 5;

  /// Adds the entries, files and messages of release 0.3.0. docs/operate/upgrades.md lists them.
  public static final int RELEASE_0_3 = 6;

  /// Adds the entries, files and messages of release 0.4.0. docs/operate/upgrades.md lists them.
  public static final int RELEASE_0_4 = 7;

  /// Adds the entries, files and messages of release 0.5.0. docs/operate/upgrades.md lists them.
  public static final int RELEASE_0_5 = 8;

  /// A cluster at a lower level is opened and raised, and takes no request for its data until then.
  public static final int OLDEST_SERVED = RELEASE_0_3;

  public FormatLevels {
    if (oldest < FIRST || newest < oldest) {
      throw new IllegalArgumentException("format levels %s to %s".formatted(oldest, newest));
    }
  }

  /// The levels whose data this program opens. A version that adds a level must still serve at the
  /// one before it.
  public static FormatLevels supported() {
    return new FormatLevels(FIRST, RELEASE_0_5);
  }

  /// The highest level that is not too new for any of these nodes.
  public static int newestCommonTo(Collection<Member> nodes) {
    return nodes.stream().mapToInt(node -> node.formatLevels().newest()).min().orElse(FIRST);
  }

  /// Why a node with these levels must not serve in a cluster at that level, if it must not.
  public Optional<String> objection(int clusterLevel, String node) {
    if (oldest <= clusterLevel && clusterLevel <= newest) {
      return Optional.empty();
    }
    return Optional.of(
        ("%s runs a version of depot that is too %s: it supports format levels %s to %s, and the"
                + " data needs level %s. Start it with a version that supports that level")
            .formatted(node, newest < clusterLevel ? "old" : "new", oldest, newest, clusterLevel));
  }

  /// @throws IllegalArgumentException with the [#objection], if there is one
  public void require(int clusterLevel, String node) {
    Optional<String> objection = objection(clusterLevel, node);
    if (objection.isPresent()) {
      throw new IllegalArgumentException(objection.get());
    }
  }

  /// Why a cluster at that level does not serve yet, if it does not.
  public static Optional<String> notServed(int clusterLevel) {
    return clusterLevel >= OLDEST_SERVED
        ? Optional.empty()
        : Optional.of(
            ("the cluster is at format level %s, and serves once that has been raised. Start every"
                    + " node with this version, or use 'depot admin lost' for one that cannot start")
                .formatted(clusterLevel));
  }

  /// Why something that needs a higher level than the cluster's is refused.
  public static String notReached(int needed, int clusterLevel) {
    return ("this needs format level %s, and the cluster is at level %s. Upgrade or remove the"
            + " nodes that 'depot status' shows at a lower level")
        .formatted(needed, clusterLevel);
  }
}
