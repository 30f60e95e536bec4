package depot.plan;

import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// Measures by drive time on a road map. A drop's time is the drive between its stop and that of
/// the nearest site, plus the [legs][depot.geometry.RoadGraph] of both. Of equally near sites, the
/// first serves it. New sites stand at stops, unless there are candidates.
///
/// The radius, the lower bound and the distances are then in seconds, exact to the millisecond.
/// They are exact for the map: one way, without traffic or turn bans.
///
/// @param hash that of the map. A question for a cluster may have the map's name there instead
/// @param direction which way the vans drive
/// @param skipsOffMap whether drops and candidates that snap to no stop are left out. Otherwise one
///   of them refuses the question
/// @param map null where only its name is known, as in a plan that was read. It does not count for
///   equality
@SuppressWarnings("exports") // Users need not have the nullness annotations.
public record ByRoad(String hash, Direction direction, boolean skipsOffMap, @Nullable RoadMap map)
    implements ServiceRule {
  /// Where a radius must be compared with a straight line, as for a site's move, a second counts as
  /// this many metres: 36 km/h.
  public static final double STRAIGHT_METRES_PER_SECOND = 10;

  /// Which way a trip runs.
  public enum Direction {
    /// From the site to the drop.
    FROM,
    /// From the drop to the site.
    TO;

    /// Reads `from` or `to`.
    public static Direction parse(String text) {
      Arguments.require(text.equals("from") || text.equals("to"), "direction", text, "from or to");
      return text.equals("from") ? FROM : TO;
    }

    /// The name under which it is stored.
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /// What a plan says of its map.
  ///
  /// @param hash as in the question
  /// @param direction likewise
  /// @param offMap how many of the drops in scope were left out, since they snap to no stop
  /// @param credit that of the map
  public record MapUse(String hash, String direction, long offMap, String credit)
      implements ServiceRule.Details {}

  /// Checks the hash, and that any map has it.
  public ByRoad {
    requireReference(hash);
    if (map != null && !map.hash().equals(hash)) {
      throw new IllegalArgumentException(
          "the plan was made on the road map %s, but this map is %s".formatted(hash, map.hash()));
    }
  }

  /// From the sites to the drops, all of which must be on the map.
  public static ByRoad on(RoadMap map) {
    return new ByRoad(map.hash(), Direction.FROM, false, map);
  }

  /// The same on a map that a cluster holds, under this name or hash.
  public static ByRoad named(String reference) {
    return new ByRoad(reference, Direction.FROM, false, null);
  }

  /// Checks that a text can be the name or the hash of a map.
  public static void requireReference(String text) {
    Arguments.refuse(
        !text.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}"),
        "a road map is named by up to 64 letters, digits, dots, hyphens and underscores, the first a letter or a digit");
  }

  /// The same in another direction.
  public ByRoad withDirection(Direction way) {
    return new ByRoad(hash, way, skipsOffMap, map);
  }

  /// The same, leaving out what is off the map or not.
  public ByRoad withOffMapSkipped(boolean skipped) {
    return new ByRoad(hash, direction, skipped, map);
  }

  /// Reads what to do with drops that are off the map, and says whether that is to skip them.
  public static boolean parseOffMap(String text) {
    Arguments.require(
        text.equals("skip") || text.equals("refuse"), "offMap", text, "skip or refuse");
    return text.equals("skip");
  }

  /// Gives a plan that was read the map that it names, so that it can be verified.
  ///
  /// @throws IllegalArgumentException if it was made on another map, or on none
  public static Plan attach(Plan plan, RoadMap map) {
    Question asked = plan.question();
    ByRoad rule =
        asked
            .rules()
            .find(ByRoad.class)
            .orElseThrow(() -> new IllegalArgumentException("the plan was not made on a road map"));
    return new Plan(
        asked.withRoads(new ByRoad(rule.hash, rule.direction, rule.skipsOffMap, map)),
        plan.publication(),
        plan.covered(),
        plan.layout(),
        plan.proof(),
        plan.history(),
        plan.smallerPlans().stream().map(smaller -> attach(smaller, map)).toList());
  }

  /// The map itself.
  ///
  /// @throws IllegalArgumentException if only its name is known
  public RoadMap requireMap() {
    if (map == null) {
      throw new IllegalArgumentException(
          "this is measured by road, and needs the map %s. Give its file with --roads"
              .formatted(hash));
    }
    return map;
  }

  @Override
  public String name() {
    return "roads";
  }

  @Override
  public int formatLevel() {
    return FormatLevel.RELEASE_0_2;
  }

  @Override
  public boolean definesRadius() {
    return true;
  }

  @Override
  public void requireBuiltFor(Question question) {
    Arguments.refuse(question.oneRound(), "roads cannot be combined with one round");
    Arguments.refuse(
        question.siting() instanceof Siting.AtDrops,
        "roads cannot be combined with sites at drops; sites stand on the roads, or at candidates");
    Arguments.refuse(
        question.maxMoved() < Question.MAX_SITES, "roads cannot be combined with a limit on moves");
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ByRoad that
        && hash.equals(that.hash)
        && direction == that.direction
        && skipsOffMap == that.skipsOffMap;
  }

  @Override
  public int hashCode() {
    return Objects.hash(hash, direction, skipsOffMap);
  }
}
