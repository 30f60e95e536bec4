package depot.lab.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import depot.lab.model.ModelStep.Action;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/// A schedule that breaks the model, and the search for one.
record Counterexample(
    Weakening weakening, ModelScenario scenario, List<ModelStep> steps, String violation) {
  private static final int DRAWS_PER_RUN = 1500;
  private static final int DRAWS_BETWEEN_PARTITIONS = 60;
  private static final int TRIES_PER_DRAW = 6;

  /// A forgotten reply harms only if its holder is cut off during a start, and then returns. So the
  /// search of the [QuorumModel] also changes the links after these.
  private static final Set<Action> TURNING_POINTS =
      Set.of(Action.CRASH_TO_OLD_DISK, Action.CRASH_TO_EMPTY_DISK, Action.END_WAIT, Action.WIN);

  /// Each ends a leader's work. Where a commit needs every member, little is committed unless these
  /// are rare, so most schedules of the [QuorumModel] try them at [#CALM_SHARE] of their weight.
  private static final Set<Action> INTERRUPTIONS =
      Set.of(
          Action.CAMPAIGN,
          Action.CRASH,
          Action.CRASH_LOSING_TAIL,
          Action.CRASH_TO_OLD_DISK,
          Action.CRASH_TO_EMPTY_DISK,
          Action.LOSE_FILES,
          Action.RESTART_IN_PROCESS,
          Action.REBUILD);

  private static final double CALM_SHARE = 0.15;

  /// Takes those of the steps that are possible, and then checks that the group makes progress.
  static Optional<Counterexample> replay(
      Weakening weakening, ModelScenario scenario, List<ModelStep> steps) {
    var taken = new ArrayList<ModelStep>();
    try {
      Model model = scenario.begin(weakening);
      steps.forEach(step -> attempt(model, step, taken));
      model.checkProgress();
      return Optional.empty();
    } catch (ModelViolation e) {
      return Optional.of(new Counterexample(weakening, scenario, taken, e.what));
    }
  }

  /// One random schedule. The seed chooses the scenario, and how often each action is tried, which
  /// for some is never. Links between nodes are cut and restored at random.
  static Optional<Counterexample> search(Weakening weakening, long seed) {
    var random = new SplittableRandom(seed);
    List<ModelScenario> scenarios = ModelScenario.of(weakening.unweakened());
    ModelScenario scenario = scenarios.get(random.nextInt(scenarios.size()));
    return search(weakening, scenario, List.of(), random);
  }

  /// A random schedule of the unweakened protocol that begins like this one, and so near a loss.
  Optional<Counterexample> searchNearby(long seed) {
    var random = new SplittableRandom(seed);
    List<ModelStep> prefix = steps.subList(0, 1 + random.nextInt(steps.size()));
    return search(weakening.unweakened(), scenario, prefix, random);
  }

  private static Optional<Counterexample> search(
      Weakening weakening,
      ModelScenario scenario,
      List<ModelStep> prefix,
      SplittableRandom random) {
    List<Action> actions = drawActions(scenario, random);
    var taken = new ArrayList<ModelStep>();
    try {
      Model model = scenario.begin(weakening);
      prefix.forEach(step -> attempt(model, step, taken));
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
            if (!scenario.isOfGroupModel() && TURNING_POINTS.contains(action)) {
              cutLinks = isolating(random.nextInt(2 * scenario.nodes), random);
            }
            break;
          }
        }
      }
      model.checkProgress();
      return Optional.empty();
    } catch (ModelViolation e) {
      return Optional.of(new Counterexample(weakening, scenario, taken, e.what));
    }
  }

  /// Cuts this node off, if there is one, or else a quarter of the links.
  private static long isolating(int node, SplittableRandom random) {
    long half = random.nextLong();
    return node < NodeName.values().length
        ? (0xFFL << (Byte.SIZE * node)) | (0x0101010101010101L << node)
        : half & random.nextLong();
  }

  /// Each action appears in proportion to how often it is tried.
  private static List<Action> drawActions(ModelScenario scenario, SplittableRandom random) {
    var actions = new ArrayList<Action>();
    boolean calm = !scenario.isOfGroupModel() && random.nextInt(4) > 0;
    for (Action action : scenario.actions()) {
      boolean omitted = scenario.mayOmit(action) && random.nextInt(3) == 0;
      double copies = omitted ? 0 : 10 * action.weight * Math.exp(random.nextDouble(-1.7, 1.7));
      if (calm && INTERRUPTIONS.contains(action)) {
        copies = random.nextDouble() < copies * CALM_SHARE ? copies * CALM_SHARE : 0;
      }
      for (int copy = 0; copy < copies; copy++) {
        actions.add(action);
      }
    }
    return actions;
  }

  /// The step is noted first, since it may throw.
  private static boolean attempt(Model model, ModelStep step, List<ModelStep> taken) {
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
