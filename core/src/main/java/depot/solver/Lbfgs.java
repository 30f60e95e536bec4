package depot.solver;

import java.util.ArrayList;
import java.util.List;

/// Nocedal's limited-memory BFGS, for the few steps that settle the sites of a [Patch].
///
/// It descends a root of the cost, which is nearly quadratic however steep the penalty is, and
/// starts from Newton's step for each site alone.
final class Lbfgs {
  private static final int MEMORY = (int) Tune.of("memory", 5);

  private final Patch patch;
  private final Penalty penalty;
  private final List<Secant> secants = new ArrayList<>();

  record State(double[] position, double cost, double[] gradient, double[] stiffness) {}

  private record Secant(double[] step, double[] change, double curvature) {}

  private Lbfgs(Patch patch, Penalty penalty) {
    this.patch = patch;
    this.penalty = penalty;
  }

  static double cost(Patch patch, Penalty penalty, double[] position) {
    return new Lbfgs(patch, penalty).evaluate(position).cost();
  }

  /// The best position found with so many evaluations of the cost.
  ///
  /// @param stride no component moves farther than this in one step
  static State descend(
      Patch patch, Penalty penalty, double[] start, int evaluations, double stride) {
    return new Lbfgs(patch, penalty).descend(start, evaluations, stride);
  }

  private State descend(double[] start, int evaluations, double stride) {
    State state = evaluate(start);
    double length = 1;
    for (int i = 1; i < evaluations && state.cost() > 0; i++) {
      double[] direction = direction(state);
      double longest = Double.MIN_NORMAL;
      for (double component : direction) {
        longest = Math.max(longest, Math.abs(component));
      }
      length = Math.min(length, stride / longest);
      State next = evaluate(Arrows.plus(state.position(), -length, direction));
      if (next.cost() < state.cost()) {
        remember(state, next);
        state = next;
        length = 1;
      } else {
        length *= 0.3;
      }
    }
    return state;
  }

  private State evaluate(double[] position) {
    var gradient = new double[position.length];
    var stiffness = new double[position.length / 4];
    double cost = patch.cost(position, penalty, gradient, stiffness);
    double slope = Math.pow(cost, 1.0 / (penalty.steepness() + 1) - 1);
    double floor = penalty.scale() * penalty.scale() * FLOOR + cost * FLOOR2;
    for (int i = 0; i < gradient.length; i++) {
      gradient[i] *= slope;
    }
    for (int site = 0; site < stiffness.length; site++) {
      stiffness[site] = (stiffness[site] + floor) * slope;
    }
    return new State(position, cost, gradient, stiffness);
  }

  private static final double FLOOR = Tune.of("floor", 4), FLOOR2 = Tune.of("floor2", 0);

  private void remember(State from, State to) {
    double[] step = Arrows.plus(to.position(), -1, from.position());
    double[] change = Arrows.plus(to.gradient(), -1, from.gradient());
    double curvature = Arrows.dot(step, change);
    if (curvature > 0) {
      secants.add(new Secant(step, change, curvature));
      if (secants.size() > MEMORY) {
        secants.removeFirst();
      }
    }
  }

  /// The two-loop recursion.
  private double[] direction(State state) {
    double[] direction = state.gradient().clone();
    var shares = new double[secants.size()];
    for (int i = secants.size() - 1; i >= 0; i--) {
      shares[i] = Arrows.dot(secants.get(i).step(), direction) / secants.get(i).curvature();
      add(direction, -shares[i], secants.get(i).change());
    }
    double scale = 1;
    if (!secants.isEmpty()) {
      double[] change = secants.getLast().change();
      double expected = 0;
      for (int i = 0; i < change.length; i++) {
        expected += change[i] * change[i] / state.stiffness()[i / 4];
      }
      scale = secants.getLast().curvature() / expected;
    }
    for (int i = 0; i < direction.length; i++) {
      direction[i] *= scale / state.stiffness()[i / 4];
    }
    for (int i = 0; i < secants.size(); i++) {
      double share = Arrows.dot(secants.get(i).change(), direction) / secants.get(i).curvature();
      add(direction, shares[i] - share, secants.get(i).step());
    }
    return direction;
  }

  private static void add(double[] sum, double times, double[] more) {
    for (int i = 0; i < sum.length; i++) {
      sum[i] += times * more[i];
    }
  }
}
