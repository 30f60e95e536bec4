package depot.plan;

import static depot.plan.Arguments.require;

import depot.geometry.Space;
import java.util.List;

/// What a question is to find.
public sealed interface Goal {
  /// The name of this kind of goal in a stored plan.
  Question.Kind kind();

  /// The smallest radius that k new sites reach.
  ///
  /// @param k how many new sites
  /// @param smallerKs more values of k to plan for on the same drops, ascending and all below `k`
  record MinRadius(int k, List<Integer> smallerKs) implements Goal {
    /// Checks each value of k.
    public MinRadius {
      require(k >= 1 && k <= Question.MAX_SITES, "k", k, "from 1 to " + Question.MAX_SITES);
      smallerKs = List.copyOf(smallerKs);
      require(
          smallerKs.size() < Question.MAX_VALUES_OF_K,
          "the values of k",
          smallerKs.size() + 1,
          "at most " + Question.MAX_VALUES_OF_K);
      for (int i = 0; i < smallerKs.size(); i++) {
        int next = i + 1 < smallerKs.size() ? smallerKs.get(i + 1) : k;
        require(
            smallerKs.get(i) >= 1 && smallerKs.get(i) < next,
            "each k",
            smallerKs.get(i),
            "at least 1, and below the next");
      }
    }

    /// For one or more values of k, in any order.
    public static MinRadius of(List<Integer> ks) {
      Arguments.refuse(ks.isEmpty(), "give at least one k");
      List<Integer> ascending = ks.stream().distinct().sorted().toList();
      return new MinRadius(ascending.getLast(), ascending.subList(0, ascending.size() - 1));
    }

    @Override
    public Question.Kind kind() {
      return Question.Kind.PLAN;
    }
  }

  /// The fewest new sites that reach a radius.
  ///
  /// @param radius in metres for [Space#GEO], and otherwise in the unit of the coordinates
  record MinSites(double radius) implements Goal {
    /// Checks the radius.
    public MinSites {
      require(
          radius > 0 && radius <= Space.MAX_MAGNITUDE,
          "radius",
          radius,
          "above 0 and at most 1e18");
    }

    @Override
    public Question.Kind kind() {
      return Question.Kind.FEWEST;
    }
  }

  /// The radius that the fixed depots reach by themselves.
  record Score() implements Goal {
    @Override
    public Question.Kind kind() {
      return Question.Kind.SCORE;
    }
  }
}
