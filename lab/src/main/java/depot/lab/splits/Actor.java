package depot.lab.splits;

import java.util.function.Consumer;

/// A client, a node or a source of faults. It is a value, and part of the [World].
interface Actor {
  void addSteps(World world, Steps steps);

  /// What is left of it in the new cluster of a restore, which no message of the old one reaches.
  default Actor afterRestore() {
    return this;
  }

  interface Steps {
    /// @param next the actor after the step
    /// @param effect changes a copy of the world
    void add(String name, Actor next, Consumer<World> effect);

    default void add(String name, Actor next) {
      add(name, next, _ -> {});
    }
  }

  record Ended() implements Actor {
    @Override
    public void addSteps(World world, Steps steps) {}
  }
}
