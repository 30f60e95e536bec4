package depot.roadsearch;

import depot.search.schedule.ParallelLoop;
import java.util.ArrayList;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/// Loops whose threads each make their own state. States that one thread makes lie side by side in
/// memory, and the counters in them would share cache lines.
final class ThreadStates {
  private ThreadStates() {}

  static <S> void forEach(
      ParallelLoop loop, int count, Supplier<S> newState, ObjIntConsumer<S> task) {
    loop.forEach(
        count,
        () -> new ArrayList<S>(1),
        (own, index) -> {
          if (own.isEmpty()) {
            own.add(newState.get());
          }
          task.accept(own.getFirst(), index);
        });
  }
}
