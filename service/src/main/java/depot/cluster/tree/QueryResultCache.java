package depot.cluster.tree;

import depot.index.Segment;
import depot.plan.Coverage;
import depot.query.CoveredResult;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/// Remembers what a slow survey found in a partition's large segments, so that putting it to a
/// later version costs only the rest. Without this, a plan whose tally takes over five seconds
/// could never be published while drops arrive.
///
/// Segments never change, so a result is right for as long as the very same ones are in the
/// holding.
final class QueryResultCache {
  private static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MAX_BYTES = 32 << 20;
  private static final int MAX_SURVEYS = 64;

  /// A segment with a smaller part of the drops is quick to read, and likely to be merged soon.
  private static final int SMALL_PART = 64;

  /// @param segments only compared, since their files may have been unmapped
  private record Memo(List<Segment> segments, byte[] result) {}

  /// What this node has done for one survey.
  private static final class SurveyMemos {
    final Map<Integer, Memo> byPartition = new HashMap<>();
    long spentNanos;

    /// Of the results.
    long bytes;
  }

  private final LongSupplier nanoClock;

  /// By the encoded survey, the one that was used longest ago first.
  private final SequencedMap<ByteBuffer, SurveyMemos> surveys =
      new LinkedHashMap<>(16, 0.75f, true);

  QueryResultCache(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /// The same as [PartitionQuery#run], with a yield point in every segment.
  <R> CoveredResult<R> run(
      PartitionQuery<R> survey, byte[] encoded, PartitionSnapshot holding, Runnable yieldPoint) {
    if (!survey.mayRepeat()) {
      return survey.run(yielding(holding, yieldPoint));
    }
    SurveyMemos memos = memosOf(encoded);
    Optional<Memo> memo = find(memos, holding);
    List<Segment> bulk = memo.map(Memo::segments).orElseGet(() -> largeSegments(holding));
    R ofBulk =
        memo.isPresent()
            ? survey.decodeResult(ByteBuffer.wrap(memo.get().result()))
            : answerAndKeep(survey, memos, partOf(holding, bulk), yieldPoint);
    var rest = new ArrayList<>(holding.segments());
    bulk.forEach(rest::remove);
    // Even with no segments the rest is asked after a memo, which may name another version.
    R result =
        rest.isEmpty() && memo.isEmpty()
            ? ofBulk
            : survey.combine(ofBulk, survey.answer(yielding(partOf(holding, rest), yieldPoint)));
    return new CoveredResult<>(Coverage.of(holding.entry()), result);
  }

  private <R> R answerAndKeep(
      PartitionQuery<R> survey, SurveyMemos memos, PartitionSnapshot bulk, Runnable yieldPoint) {
    long startNanos = nanoClock.getAsLong();
    R result = survey.answer(yielding(bulk, yieldPoint));
    if (isSlowAfter(memos, nanoClock.getAsLong() - startNanos)) {
      keep(memos, bulk.partition(), new Memo(bulk.segments(), survey.encodeResult(result)));
    }
    return result;
  }

  private synchronized SurveyMemos memosOf(byte[] encoded) {
    SurveyMemos memos = surveys.computeIfAbsent(ByteBuffer.wrap(encoded), _ -> new SurveyMemos());
    evict();
    return memos;
  }

  private synchronized Optional<Memo> find(SurveyMemos memos, PartitionSnapshot holding) {
    return Optional.ofNullable(memos.byPartition.get(holding.partition()))
        .filter(memo -> holding.segments().containsAll(memo.segments()));
  }

  /// The time counts over all partitions, since a node may hold many that are each quick.
  private synchronized boolean isSlowAfter(SurveyMemos memos, long nanos) {
    memos.spentNanos += nanos;
    return memos.spentNanos >= SLOW_NANOS;
  }

  /// A survey whose results do not all fit keeps the first ones.
  private synchronized void keep(SurveyMemos memos, int partition, Memo memo) {
    Memo replaced = memos.byPartition.remove(partition);
    memos.bytes -= replaced == null ? 0 : replaced.result().length;
    if (memos.bytes + memo.result().length <= MAX_BYTES) {
      memos.byPartition.put(partition, memo);
      memos.bytes += memo.result().length;
      evict();
    }
  }

  /// The newest survey always stays.
  private void evict() {
    while (surveys.size() > 1 && (surveys.size() > MAX_SURVEYS || bytesHeld() > MAX_BYTES)) {
      surveys.pollFirstEntry();
    }
  }

  private long bytesHeld() {
    return surveys.entrySet().stream()
        .mapToLong(entry -> entry.getKey().capacity() + entry.getValue().bytes)
        .sum();
  }

  private static List<Segment> largeSegments(PartitionSnapshot holding) {
    long least = holding.entry().drops() / SMALL_PART;
    return holding.segments().stream().filter(segment -> segment.drops() >= least).toList();
  }

  private static PartitionSnapshot yielding(PartitionSnapshot holding, Runnable yieldPoint) {
    return holding.mapSegments(segment -> segment.withYieldPoint(yieldPoint));
  }

  private static PartitionSnapshot partOf(PartitionSnapshot holding, List<Segment> segments) {
    List<PartitionSnapshot.Layer> layers =
        holding.layers().stream().filter(layer -> segments.contains(layer.segment())).toList();
    return new PartitionSnapshot(holding.partition(), holding.version(), layers, holding.digests());
  }
}
