package depot.solver.hull;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.schedule.Scheduler;
import depot.search.schedule.TimedTasks;
import depot.search.schedule.TimedTasks.Task;
import depot.search.schedule.WorkerTask;
import depot.solver.hull.MetropolisWalk.Conditions;
import depot.spatial.CellHullsCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/// Has workers take the [MetropolisWalk]s of some patches. A patch whose reply is lost or late
/// stays as it was. Sites are only proposals: an audit gives their radius.
///
/// ```
/// set-up  = kind:1 geo:1 exponent:4 hulls
/// round   = seconds:8 count:4 (vector:24)* radius:8 band:8 conditions:36 weights patch
/// reply   = count:4 site* count:4 (slot:4 weight:4)*
/// ```
///
/// The vectors are the required points that the worker does not have yet.
public final class RemotePatches implements AutoCloseable {
  private static final int SETTINGS_BYTES = 64;

  private final Surface surface;
  private final TimedTasks tasks;
  private final List<Frame> required = new ArrayList<>();
  private final Map<Task, Integer> requiredSent = new HashMap<>();

  public RemotePatches(HullRegion region, Scheduler scheduler) {
    surface = region.surface();
    tasks = new TimedTasks(scheduler, () -> setUpMessage(region));
  }

  private static ByteBuffer setUpMessage(HullRegion region) {
    byte[] hulls = CellHullsCodec.encode(region.summary().hulls());
    return WorkerTask.allocate(SETTINGS_BYTES + hulls.length)
        .put(PatchTask.KIND)
        .put((byte) (region.surface().space() == Space.GEO ? 1 : 0))
        .putInt(region.summary().exponent())
        .put(hulls);
  }

  /// Adds points that the workers' sites must cover from now on.
  public void require(Points points) {
    required.addAll(surface.framesOf(points));
  }

  /// See [TimedTasks#idle].
  public List<Task> idle() {
    return tasks.idle();
  }

  /// Starts a walk on a worker. The result waits for its reply, and applies that to the patch and
  /// to the weights.
  ///
  /// @param spareSites how many sites the patch may gain
  Runnable start(
      Task task,
      Patch patch,
      Objective objective,
      Conditions conditions,
      int spareSites,
      Scheduler slice) {
    List<Frame> unsent = required.subList(requiredSent.getOrDefault(task, 0), required.size());
    requiredSent.put(task, required.size());
    ByteBuffer weights = objective.weights().encoded();
    ByteBuffer message =
        WorkerTask.allocate(
            SETTINGS_BYTES
                + Patch.VECTOR_BYTES * unsent.size()
                + weights.remaining()
                + patch.maxBytes());
    message.putInt(unsent.size());
    unsent.forEach(point -> Patch.writeVector(point.vector(), message));
    message.putDouble(objective.radius()).putDouble(objective.band());
    message.putDouble(conditions.temperature()).putDouble(conditions.price());
    message.putDouble(conditions.priceGrowth()).putDouble(conditions.weightGrowth());
    patch.write(message.putInt(spareSites).put(weights));
    Supplier<Optional<ByteBuffer>> reply = task.start(message, slice);
    return () ->
        reply
            .get()
            .ifPresent(bytes -> {
              patch.readOwn(bytes, surface);
              objective.weights().readChanges(bytes);
            });
  }

  @Override
  public void close() {
    tasks.close();
  }
}
