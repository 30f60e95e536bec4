package depot.lab.splits;

import java.util.Optional;
import java.util.TreeMap;

/// Pins one cut, raises it to the earlier plans', and publishes it.
record Planner(Optional<PendingCut> cut) implements Actor {
  Planner() {
    this(Optional.empty());
  }

  @Override
  public void addSteps(World world, Steps steps) {
    if (cut.isEmpty()) {
      if (!world.tree.restoring()) {
        steps.add("begin a plan", new Planner(Optional.of(PendingCut.begin(world))));
      }
    } else if (cut.get().addSteps(world, world.floors, steps, it -> new Planner(Optional.of(it)))) {
      steps.add("publish", new Ended(), after -> publish(after, cut.get()));
    }
  }

  private static void publish(World world, PendingCut cut) {
    cut.checkFinal(world);
    long before = world.floors.values().stream().mapToLong(Long::longValue).sum();
    long version = cut.images().values().stream().mapToLong(ShardImage::version).sum();
    world.require(version >= before, "a partition's version falls");
    var floors = new TreeMap<>(world.floors);
    cut.images().forEach((shard, image) -> floors.put(shard, image.version()));
    world.floors = floors;
  }

  @Override
  public Actor afterRestore() {
    return new Planner();
  }
}
