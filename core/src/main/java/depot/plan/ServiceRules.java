package depot.plan;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// What it means to serve a question's drops: rules that all hold at once. Which drops those are is
/// for the [Scope] to say.
///
/// @param all those that define the radius and then the others, each by name
public record ServiceRules(List<ServiceRule> all) {
  /// [NearestSite] alone.
  public static final ServiceRules DEFAULT = new ServiceRules(List.of(new NearestSite()));

  /// Sorts the rules, and refuses a pair that has not been built.
  public ServiceRules {
    all =
        all.stream()
            .sorted(
                Comparator.comparing((ServiceRule rule) -> !rule.definesRadius())
                    .thenComparing(ServiceRule::name))
            .toList();
    Arguments.refuse(
        all.isEmpty() || !all.getFirst().definesRadius(), "one rule must define the radius");
    for (int i = 0; i < all.size(); i++) {
      ServiceRule rule = all.get(i);
      for (ServiceRule other : all.subList(i + 1, all.size())) {
        Arguments.refuse(
            rule.getClass() == other.getClass()
                || !(rule.combinesWith(other) || other.combinesWith(rule)),
            "%s cannot be combined with %s".formatted(rule.name(), other.name()));
      }
    }
  }

  /// These rules with one more. It replaces one of its own type, and [NearestSite] if it defines
  /// the radius.
  public ServiceRules with(ServiceRule added) {
    Stream<ServiceRule> kept =
        all.stream()
            .filter(rule -> rule.getClass() != added.getClass())
            .filter(rule -> !(added.definesRadius() && rule instanceof NearestSite));
    return new ServiceRules(Stream.concat(kept, Stream.of(added)).toList());
  }

  /// The rule of this type, if there is one.
  public <R extends ServiceRule> Optional<R> find(Class<R> type) {
    return all.stream().filter(type::isInstance).map(type::cast).findAny();
  }

  /// The length of a straight line that is comparable with a radius under these rules.
  public double straightLength(double radius) {
    return find(ByRoad.class).isPresent() ? ByRoad.STRAIGHT_METRES_PER_SECOND * radius : radius;
  }

  /// Whether they leave some drops of the scope out, which a plan then counts as it does the
  /// others.
  public boolean mayLeaveDropsOut() {
    return find(ByRoad.class).filter(ByRoad::skipsOffMap).isPresent();
  }

  int formatLevel() {
    return all.stream().mapToInt(ServiceRule::formatLevel).max().orElseThrow();
  }
}
