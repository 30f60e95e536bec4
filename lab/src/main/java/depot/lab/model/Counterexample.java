package depot.lab.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import depot.lab.model.ModelStep.Action;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/// A schedule that breaks the model, and the search for one.
record Counterexample(
    Weakening weakening, ModelScenario scenario, List<ModelStep> steps, String violation) {
  private static final int DRAWS_PER_RUN = 1500;
  private static final int DRAWS_BETWEEN_PARTITIONS = 60;
  private static final int TRIES_PER_DRAW = 6;

  /// Takes those of the steps that are possible, and then checks that the group makes progress.
  static Optional<Counterexample> replay(
      Weakening weakening, ModelScenario scenario, List<ModelStep> steps) {
    var taken = new ArrayList<ModelStep>();
    try {
      GroupModel model = scenario.begin(weakening);
      steps.forEach(step -> attempt(model, step, taken));
      ProgressCheck.run(model);
      return Optional.empty();
    } catch (ModelViolation e) {
      return Optional.of(new Counterexample(weakening, scenario, taken, e.what));
    }
  }

  /// One random schedule. The seed chooses the scenario, and how often each action is tried, which
  /// for some is never. Links between nodes are cut and restored at random.
  static Optional<Counterexample> search(Weakening weakening, long seed) {
    var random = new SplittableRandom(seed);
    ModelScenario scenario = ModelScenario.values()[random.nextInt(ModelScenario.values().length)];
    List<Action> actions = drawActions(random);
    var taken = new ArrayList<ModelStep>();
    try {
      GroupModel model = scenario.begin(weakening);
      long cutLinks = 0;
      for (int draw = 0; draw < DRAWS_PER_RUN; draw++) {
        if (random.nextInt(DRAWS_BETWEEN_PARTITIONS) == 0) {
          cutLinks = random.nextLong() & (random.nextBoolean() ? -1 : random.nextLong());
        }
        Action action = actions.get(random.nextInt(actions.size()));
        for (int tries = 0; tries < TRIES_PER_DRAW; tries++) {
          int node = random.nextInt(scenario.nodes);
          int peer = random.nextInt(scenario.nodes);
          var step = new ModelStep(action, NodeName.values()[node], NodeName.values()[peer]);
          boolean cut = node != peer && (cutLinks >> (Byte.SIZE * node + peer) & 1) != 0;
          if (!cut && attempt(model, step, taken)) {
            break;
          }
        }
      }
      ProgressCheck.run(model);
      return Optional.empty();
    } catch (ModelViolation e) {
      return Optional.of(new Counterexample(weakening, scenario, taken, e.what));
    }
  }

  /// Each action appears in proportion to how often it is tried.
  private static List<Action> drawActions(SplittableRandom random) {
    var actions = new ArrayList<Action>();
    for (Action action : Action.values()) {
      boolean omitted = action.weight <= 1 && random.nextInt(3) == 0;
      double copies = omitted ? 0 : 10 * action.weight * Math.exp(random.nextDouble(-1.7, 1.7));
      for (int copy = 0; copy < copies; copy++) {
        actions.add(action);
      }
    }
    return actions;
  }

  /// The step is noted first, since it may throw.
  private static boolean attempt(GroupModel model, ModelStep step, List<ModelStep> taken) {
    taken.add(step);
    boolean possible = model.take(step);
    if (!possible) {
      taken.removeLast();
    }
    return possible;
  }

  /// Drops steps for as long as the same violation remains.
  Counterexample shortened() {
    for (int width = Integer.highestOneBit(steps.size()); width > 0; width /= 2) {
      for (int from = steps.size() - width; from >= 0; from -= Math.max(1, width / 2)) {
        var fewer = new ArrayList<>(steps);
        fewer.subList(from, from + width).clear();
        Optional<Counterexample> still = with(fewer);
        if (still.isPresent()) {
          return still.get().shortened();
        }
      }
    }
    Counterexample plainest = this;
    for (int i = 0; i < steps.size(); i++) {
      var plainer = new ArrayList<>(plainest.steps);
      plainer.set(
          i, new ModelStep(steps.get(i).action(), steps.get(i).node(), steps.get(i).node()));
      plainest = with(plainer).filter(it -> it.steps.equals(plainer)).orElse(plainest);
    }
    return plainest;
  }

  /// Present if these steps lead to the same violation.
  Optional<Counterexample> with(List<ModelStep> others) {
    return replay(weakening, scenario, others).filter(it -> it.violation.equals(violation));
  }

  /// One for each weakening, in the form that [#toString] prints.
  static List<Counterexample> recorded() throws IOException {
    try (InputStream in = Counterexample.class.getResourceAsStream("counterexamples.txt")) {
      return new String(requireNonNull(in).readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> line.split("\\s*\\|\\s*", -1))
          .map(fields ->
              new Counterexample(
                  Weakening.valueOf(fields[0]),
                  ModelScenario.valueOf(fields[1]),
                  ModelStep.parse(fields[3]),
                  fields[2]))
          .toList();
    }
  }

  @Override
  public String toString() {
    String schedule = steps.stream().map(ModelStep::toString).collect(Collectors.joining(", "));
    return "%s | %s | %s | %s".formatted(weakening, scenario, violation, schedule);
  }
}
