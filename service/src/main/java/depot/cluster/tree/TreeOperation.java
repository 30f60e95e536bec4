package depot.cluster.tree;

import depot.plan.ShardId;
import com.fasterxml.jackson.annotation.JsonProperty;
import depot.cluster.partition.Marks;
import depot.cluster.partition.PartitionAccess;
import depot.cluster.rpc.Timeouts;
import depot.plan.Coverage;
import depot.query.CoveredResult;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import java.util.stream.Stream;

/// What each partition is asked to do. Pins and queries travel the same tree in the same way.
sealed interface TreeOperation<R> {
  /// Names the operation in a request.
  enum Kind {
    @JsonProperty("pin")
    PIN,
    @JsonProperty("keep-alive")
    KEEP_ALIVE,
    @JsonProperty("query")
    QUERY,
    @JsonProperty("compare-pinned")
    COMPARE_PINNED,
    @JsonProperty("compare-leaders")
    COMPARE_LEADERS,
    @JsonProperty("padded-pin")
    PADDED_PIN
  }

  /// What an operation may use on the node that runs it.
  ///
  /// @param yieldPoint see [QueryExecutor]
  record Context(
      PartitionAccess partitions, QueryResultCache cache, Deadline deadline, Runnable yieldPoint) {}

  static TreeOperation<?> of(Kind kind, byte[] encodedQuery) {
    return switch (kind) {
      case PIN, PADDED_PIN -> new Pin(kind);
      case KEEP_ALIVE -> new KeepAlive();
      case COMPARE_PINNED, COMPARE_LEADERS -> new Compare(kind, Marks.decode(encodedQuery));
      case QUERY -> new Query<>(PartitionQuery.decode(ByteBuffer.wrap(encodedQuery)), encodedQuery);
    };
  }

  Kind kind();

  byte[] encodedQuery();

  /// Empty if this node cannot answer, though another replica may.
  Optional<CoveredResult<R>> run(Coverage.Entry entry, Context context);

  /// Whether a partition that was asked about `asked` may answer for `answered`.
  boolean accepts(Coverage.Entry asked, Coverage.Entry answered);

  CoveredResult<R> none();

  CoveredResult<R> merge(CoveredResult<R> left, CoveredResult<R> right);

  /// See [PartitionQuery#restrictedTo].
  default TreeOperation<R> restrictedTo(Set<ShardId> shards) {
    return this;
  }

  byte[] encodeResult(R result);

  R decodeResult(ByteBuffer bytes);

  /// An operation with no query and no result: its coverage is its whole answer.
  sealed interface CoverageOnly extends TreeOperation<CoverageOnly> {
    @Override
    default byte[] encodedQuery() {
      return new byte[0];
    }

    @Override
    default boolean accepts(Coverage.Entry asked, Coverage.Entry answered) {
      return asked.shard().equals(answered.shard());
    }

    @Override
    default CoveredResult<CoverageOnly> none() {
      return new CoveredResult<>(Coverage.NONE, this);
    }

    @Override
    default CoveredResult<CoverageOnly> merge(
        CoveredResult<CoverageOnly> left, CoveredResult<CoverageOnly> right) {
      return new CoveredResult<>(left.coverage().disjointUnion(right.coverage()), this);
    }

    @Override
    default byte[] encodeResult(CoverageOnly result) {
      return new byte[0];
    }

    @Override
    default CoverageOnly decodeResult(ByteBuffer bytes) {
      return this;
    }
  }

  /// Asks for the current version.
  ///
  /// @param kind a padded pin is a probe, whose versions mean nothing. It fails where a query
  ///   would, on a path that loses only full packets. A replica that has a leader answers it
  ///   without writing: probes are sent when pins are slow, and would keep slow disks busy. It
  ///   needs format level 5
  record Pin(Kind kind) implements CoverageOnly {
    /// More than a jumbo frame.
    private static final int PADDING_BYTES = 10_000;

    Pin() {
      this(Kind.PIN);
    }

    @Override
    public byte[] encodedQuery() {
      return new byte[kind == Kind.PADDED_PIN ? PADDING_BYTES : 0];
    }

    @Override
    public byte[] encodeResult(CoverageOnly result) {
      return encodedQuery();
    }

    @Override
    public Optional<CoveredResult<CoverageOnly>> run(Coverage.Entry entry, Context context) {
      if (kind == Kind.PADDED_PIN && context.partitions().isLed(entry.shard())) {
        return Optional.of(new CoveredResult<>(Coverage.of(entry), this));
      }
      return context
          .partitions()
          .pin(entry.shard(), Timeouts.within(context.deadline(), Timeouts.CALL))
          .map(pinned -> new CoveredResult<>(pinned, this));
    }
  }

  /// Asks nothing. It uses the connections that a plan would, and so keeps them open.
  record KeepAlive() implements CoverageOnly {
    @Override
    public Kind kind() {
      return Kind.KEEP_ALIVE;
    }

    @Override
    public Optional<CoveredResult<CoverageOnly>> run(Coverage.Entry entry, Context context) {
      return Optional.of(new CoveredResult<>(Coverage.of(entry), this));
    }
  }

  /// Asks which marks a partition's history lacks: see [PartitionAccess#compare]. It needs format
  /// level 5.
  ///
  /// @param kind says whether each task's entry is a pinned version
  record Compare(Kind kind, Marks marks) implements TreeOperation<Marks> {
    @Override
    public byte[] encodedQuery() {
      return marks.encode();
    }

    @Override
    public Optional<CoveredResult<Marks>> run(Coverage.Entry entry, Context context) {
      return context
          .partitions()
          .compare(
              entry.shard(),
              Optional.of(Marks.Mark.of(entry)).filter(_ -> kind == Kind.COMPARE_PINNED),
              marks.restrictedToShards(Set.of(entry.shard())),
              Timeouts.within(context.deadline(), Timeouts.CALL));
    }

    @Override
    public TreeOperation<Marks> restrictedTo(Set<ShardId> shards) {
      return new Compare(kind, marks.restrictedToShards(shards));
    }

    @Override
    public boolean accepts(Coverage.Entry asked, Coverage.Entry answered) {
      return asked.shard().equals(answered.shard());
    }

    @Override
    public CoveredResult<Marks> none() {
      return new CoveredResult<>(Coverage.NONE, Marks.NONE);
    }

    @Override
    public CoveredResult<Marks> merge(CoveredResult<Marks> left, CoveredResult<Marks> right) {
      return new CoveredResult<>(
          left.coverage().disjointUnion(right.coverage()),
          new Marks(
              Stream.concat(left.result().list().stream(), right.result().list().stream())
                  .toList()));
    }

    @Override
    public byte[] encodeResult(Marks lacking) {
      return lacking.encode();
    }

    @Override
    public Marks decodeResult(ByteBuffer bytes) {
      var encoded = new byte[bytes.remaining()];
      bytes.get(encoded);
      return Marks.decode(encoded);
    }
  }

  /// Runs a query, which is encoded once however many nodes pass it on.
  record Query<R>(PartitionQuery<R> query, byte[] encodedQuery) implements TreeOperation<R> {
    @Override
    public Kind kind() {
      return Kind.QUERY;
    }

    @Override
    public Optional<CoveredResult<R>> run(Coverage.Entry entry, Context context) {
      // The cancellation is caught here, so that the store does not take it for a failed read.
      Function<PartitionSnapshot, Optional<CoveredResult<R>>> reader =
          snapshot -> {
            try {
              return Optional.of(runOn(snapshot, context));
            } catch (CancellationException _) {
              return Optional.empty();
            }
          };
      return context
          .partitions()
          .read(entry.shard(), entry.version(), context.yieldPoint(), reader)
          .flatMap(found -> found);
    }

    private CoveredResult<R> runOn(PartitionSnapshot snapshot, Context context) {
      Runnable yieldPoint = context.yieldPoint();
      return Optional.of(snapshot)
          .filter(_ -> query.returnsSummary())
          .map(whole -> QueryResultCache.yielding(whole, yieldPoint))
          .flatMap(view -> context.partitions().answerFromSummary(query, view))
          .map(result -> new CoveredResult<>(Coverage.of(snapshot.entry()), result))
          .orElseGet(() -> context.cache().run(query, encodedQuery, snapshot, yieldPoint));
    }

    @Override
    public TreeOperation<R> restrictedTo(Set<ShardId> shards) {
      PartitionQuery<R> narrower = query.restrictedTo(shards);
      return narrower.equals(query) ? this : new Query<>(narrower, narrower.encode());
    }

    @Override
    public boolean accepts(Coverage.Entry asked, Coverage.Entry answered) {
      return asked.equals(answered);
    }

    @Override
    public CoveredResult<R> none() {
      return query.emptyCoveredResult();
    }

    @Override
    public CoveredResult<R> merge(CoveredResult<R> left, CoveredResult<R> right) {
      return query.merge(left, right);
    }

    @Override
    public byte[] encodeResult(R result) {
      return query.encodeResult(result);
    }

    @Override
    public R decodeResult(ByteBuffer bytes) {
      return query.decodeResult(bytes);
    }
  }
}
