package depot.solver.hull;

import static java.util.Objects.requireNonNull;

import depot.geometry.Space;
import depot.search.HullSource.HullSummary;
import depot.search.schedule.Scheduler;
import depot.search.schedule.TimedTasks;
import depot.search.schedule.WorkerTask;
import depot.spatial.CellHullsCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A worker's end of [RemotePatches], whose comment has the layout of the messages.
public final class PatchTask implements WorkerTask {
  /// The first byte of its first message. That of a shard of the bound is 0 or 1.
  public static final byte KIND = 2;

  private final LongSupplier nanoClock;
  private final MovePrice noMoves = MovePrice.from(List.of());
  private @Nullable HullRegion region;
  private @Nullable RimPoints rim;

  public PatchTask(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  @Override
  public ByteBuffer answer(boolean first, ByteBuffer message, Runnable checkpoint) {
    checkpoint.run();
    if (!first) {
      return walk(message, requireNonNull(region));
    }
    Space space =
        message.position(message.position() + 1).get() != 0 ? Space.GEO : Space.EUCLIDEAN_2;
    int exponent = message.getInt();
    region =
        new HullRegion(
            space, new HullSummary(exponent, CellHullsCodec.decode(message, Integer.MAX_VALUE)));
    rim = region.rim();
    return WorkerTask.allocate(0);
  }

  private ByteBuffer walk(ByteBuffer message, HullRegion known) {
    Scheduler slice = TimedTasks.readSpan(message, nanoClock);
    int requiredCount = message.getInt();
    rim =
        requireNonNull(rim)
            .with(
                Stream.generate(() -> known.surface().frameAt(Patch.readVector(message)))
                    .limit(requiredCount)
                    .toList());
    double radius = message.getDouble();
    double band = message.getDouble();
    var conditions =
        new MetropolisWalk.Conditions(
            message.getDouble(),
            message.getDouble(),
            message.getDouble(),
            message.getDouble(),
            new AtomicInteger(message.getInt()),
            new AtomicInteger());
    PenaltyWeights weights = PenaltyWeights.read(message);
    Patch patch = Patch.read(message, known.surface(), radius);
    var objective = new Objective(known, rim, weights, noMoves, radius, band);
    patch.findNeighbours();
    new MetropolisWalk(new Relaxer(patch, objective), objective, conditions).run(slice);
    ByteBuffer raised = weights.encodeRaised();
    ByteBuffer reply = WorkerTask.allocate(patch.maxBytes() + raised.remaining());
    patch.writeOwn(reply);
    return reply.put(raised);
  }
}
