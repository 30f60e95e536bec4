package depot.cluster.tree;

import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.survey.Covered;
import depot.plan.survey.Holding;
import depot.plan.survey.Survey;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/// Remembers what a slow survey found in a partition's large segments, so that putting it to a
/// later version costs only the rest. Without this, a plan whose tally takes over five seconds
/// could never be published while drops arrive.
///
/// Segments never change, so a result is right for as long as the very same ones are in the
/// holding.
final class Recall {
  private static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MOST_BYTES = 32 << 20;

  /// A segment with a smaller part of the drops is quick to read, and likely to be merged soon.
  private static final int SMALL_PART = 64;

  /// @param segments only compared, since their files may have been unmapped
  private record Memo(byte[] survey, List<Segment> segments, byte[] result) {
    long bytes() {
      return (long) survey.length + result.length;
    }
  }

  private final LongSupplier nanoClock;
  private final SequencedMap<Integer, Memo> byPartition = new LinkedHashMap<>();

  Recall(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /// The same as [Survey#run], with a yield point in every segment.
  <R> Covered<R> run(Survey<R> survey, byte[] encoded, Holding holding, Runnable yieldPoint) {
    if (!survey.recurs()) {
      return survey.run(yielding(holding, yieldPoint));
    }
    Optional<Memo> memo = find(encoded, holding);
    List<Segment> bulk = memo.map(Memo::segments).orElseGet(() -> largeSegments(holding));
    R ofBulk =
        memo.isPresent()
            ? survey.decodeResult(ByteBuffer.wrap(memo.get().result()))
            : answerAndKeep(survey, encoded, partOf(holding, bulk), yieldPoint);
    var rest = new ArrayList<>(holding.segments());
    bulk.forEach(rest::remove);
    R result =
        rest.isEmpty()
            ? ofBulk
            : survey.combine(ofBulk, survey.answer(yielding(partOf(holding, rest), yieldPoint)));
    return new Covered<>(Coverage.of(holding.entry()), result);
  }

  private <R> R answerAndKeep(Survey<R> survey, byte[] encoded, Holding bulk, Runnable yieldPoint) {
    long startNanos = nanoClock.getAsLong();
    R result = survey.answer(yielding(bulk, yieldPoint));
    if (nanoClock.getAsLong() - startNanos >= SLOW_NANOS) {
      keep(bulk.partition(), new Memo(encoded, bulk.segments(), survey.encodeResult(result)));
    }
    return result;
  }

  private synchronized Optional<Memo> find(byte[] encoded, Holding holding) {
    return Optional.ofNullable(byPartition.get(holding.partition()))
        .filter(memo -> Arrays.equals(memo.survey(), encoded))
        .filter(memo -> holding.segments().containsAll(memo.segments()));
  }

  private synchronized void keep(int partition, Memo memo) {
    byPartition.putLast(partition, memo);
    while (byPartition.values().stream().mapToLong(Memo::bytes).sum() > MOST_BYTES) {
      byPartition.pollFirstEntry();
    }
  }

  private static List<Segment> largeSegments(Holding holding) {
    long least = holding.entry().drops() / SMALL_PART;
    return holding.segments().stream().filter(segment -> segment.drops() >= least).toList();
  }

  private static Holding yielding(Holding holding, Runnable yieldPoint) {
    return holding.mapSegments(segment -> segment.withYieldPoint(yieldPoint));
  }

  private static Holding partOf(Holding holding, List<Segment> segments) {
    return Holding.of(holding.partition(), holding.version(), segments);
  }
}
