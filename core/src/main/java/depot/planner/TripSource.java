package depot.planner;

import depot.geometry.Points;
import depot.search.schedule.ParallelLoop;
import depot.solver.table.TripTable;
import java.util.List;
import java.util.function.DoubleToIntFunction;

/// Makes tables of the trips to one cut's drops, by some measure.
interface TripSource {
  /// How far a table can be trusted.
  enum Accuracy {
    /// Each client is one place, and every allowed place that matters is a column.
    COMPLETE,
    /// Sites that serve enough in it do so on the cut.
    SAFE,
    /// Its lengths are estimates.
    ROUGH
  }

  /// @param start the sites from which a search starts
  /// @param others more sets of sites that must be columns
  /// @param radius the one to be searched at
  /// @param isServed whether the start serves enough within that
  /// @param maxTrips about the most that the table may hold
  record Request(
      Points start, List<Points> others, double radius, boolean isServed, long maxTrips) {
    /// A rough table reaches this much farther, since its radius for the same sites may be longer.
    static final double ROUGH_REACH = 1.15;

    /// A table may be this many times too large, if it then has all the candidates.
    static final int EXCESS_FOR_ALL = 2;
  }

  /// @param length turns a distance into one of the table
  /// @param reach the longest trip that it lists
  record Table(
      TripTable trips,
      TableColumns columns,
      DoubleToIntFunction length,
      int reach,
      Accuracy accuracy) {}

  Table table(Request request, ParallelLoop loop);

  /// Makes later tables finer where some sites have done worse than a table said.
  default void learn(Points sites, double radius, ParallelLoop loop) {}
}
