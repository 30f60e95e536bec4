package depot.lab.splits;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/// Looks for a schedule that breaks a promise.
final class ScheduleSearch {
  private static final int MAX_STEPS = 400;

  /// @param states how many were visited
  /// @param violation the broken promise, and the steps that led there
  record Result(long states, Optional<String> violation) {}

  private record Path(Optional<Path> before, World.Step step) {
    Path then(World.Step next) {
      return new Path(Optional.of(this), next);
    }

    World world() {
      return step.after();
    }

    Optional<String> violation() {
      return world().violation.map(broken -> broken + ": " + names());
    }

    private String names() {
      return before.map(it -> it.names() + "; ").orElse("") + step.name();
    }
  }

  private ScheduleSearch() {}

  /// Breadth first, so the schedule is a shortest one.
  static Result exhaustive(World first) {
    var seen = new HashSet<Object>();
    var queue = new ArrayDeque<>(List.of(start(first)));
    while (!queue.isEmpty()) {
      Path path = queue.remove();
      for (int actor = 0; actor < first.actors.size(); actor++) {
        for (World.Step step : path.world().stepsOf(actor)) {
          if (step.after().violation.isPresent()) {
            return new Result(seen.size(), path.then(step).violation());
          } else if (seen.add(step.after().key())) {
            queue.add(path.then(step));
          }
        }
      }
    }
    return new Result(seen.size(), Optional.empty());
  }

  /// One schedule for each seed. Each actor has a pace of its own, so that some are very late.
  static Result random(World first, long seeds) {
    long states = 0;
    for (long seed = 0; seed < seeds; seed++) {
      var random = new SplittableRandom(seed);
      double[] paces = random.doubles(first.actors.size()).map(it -> Math.pow(100, it)).toArray();
      Path path = start(first);
      for (int steps = 0; steps < MAX_STEPS && path.world().violation.isEmpty(); steps++) {
        Optional<World.Step> step = draw(path.world(), _ -> true, paces, random);
        if (step.isEmpty()) {
          break;
        }
        path = path.then(step.get());
        states++;
      }
      if (path.world().violation.isEmpty()) {
        path = recover(path, paces, random);
      }
      if (path.world().violation.isPresent()) {
        return new Result(states, Optional.of("seed " + seed + ": " + path.violation().get()));
      }
    }
    return new Result(states, Optional.empty());
  }

  /// Once the faults have ended, sealing and accepting the losses must make a cut possible again.
  private static Path recover(Path from, double[] paces, SplittableRandom random) {
    Predicate<Actor> repairs =
        actor ->
            actor instanceof Splitter || actor.getClass().getNestHost() == LossAcceptance.class;
    Path path = from;
    for (int steps = 0; steps < MAX_STEPS && path.world().violation.isEmpty(); steps++) {
      Optional<World.Step> step = draw(path.world(), repairs, paces, random);
      if (step.isEmpty()) {
        break;
      }
      path = path.then(step.get());
    }
    World end = path.world();
    end.require(
        end.tree.restoring()
            || end.cuts
                .shardsToPinAgain(PendingCut.pinsOf(end.heads()), Map.of(), end.tree)
                .isEmpty(),
        "the partition stays missing");
    return path;
  }

  /// The first to move, if each actor waits for an exponential time at its pace.
  private static Optional<World.Step> draw(
      World world, Predicate<Actor> moves, double[] paces, SplittableRandom random) {
    var waits = new double[paces.length];
    var order = new ArrayList<Integer>();
    for (int actor = 0; actor < paces.length; actor++) {
      waits[actor] = random.nextExponential() / paces[actor];
      if (moves.test(world.actors.get(actor))) {
        order.add(actor);
      }
    }
    order.sort((one, other) -> Double.compare(waits[one], waits[other]));
    for (int actor : order) {
      List<World.Step> steps = world.stepsOf(actor);
      if (!steps.isEmpty()) {
        return Optional.of(steps.get(random.nextInt(steps.size())));
      }
    }
    return Optional.empty();
  }

  private static Path start(World first) {
    return new Path(Optional.empty(), new World.Step("begin", first));
  }
}
