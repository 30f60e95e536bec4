package depot.cluster.tree;

import com.fasterxml.jackson.annotation.JsonProperty;
import depot.cluster.partition.Marks;
import depot.cluster.partition.PartitionAccess;
import depot.cluster.partition.ShardStates;
import depot.cluster.rpc.Timeouts;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.CoveredResult;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Function;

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
  default boolean accepts(Coverage.Entry asked, Coverage.Entry answered) {
    return asked.shard().equals(answered.shard());
  }

  CoveredResult<R> none();

  CoveredResult<R> merge(CoveredResult<R> left, CoveredResult<R> right);

  /// See [PartitionQuery#restrictedTo].
  default TreeOperation<R> restrictedTo(Set<ShardId> shards) {
    return this;
  }

  byte[] encodeResult(R result);

  R decodeResult(ByteBuffer bytes);

  /// Asks for the current version, with its seal and lineage.
  ///
  /// @param kind a padded pin is a probe, whose versions mean nothing. It fails where a query
  ///   would, on a path that loses only full packets. A replica that has a leader answers it
  ///   without writing: probes are sent when pins are slow, and would keep slow disks busy. It
  ///   needs format level 5
  record Pin(Kind kind) implements TreeOperation<ShardStates> {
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
    public Optional<CoveredResult<ShardStates>> run(Coverage.Entry entry, Context context) {
      if (kind == Kind.PADDED_PIN && context.partitions().isLed(entry.shard())) {
        return Optional.of(new CoveredResult<>(Coverage.of(entry), ShardStates.NONE));
      }
      return context
          .partitions()
          .pinWithState(entry.shard(), Timeouts.within(context.deadline(), Timeouts.CALL))
          .map(it -> kind == Kind.PIN ? it : new CoveredResult<>(it.coverage(), ShardStates.NONE));
    }

    @Override
    public CoveredResult<ShardStates> none() {
      return new CoveredResult<>(Coverage.NONE, ShardStates.NONE);
    }

    /// A hedged response may have states beyond the part of its coverage that is used.
    @Override
    public CoveredResult<ShardStates> merge(
        CoveredResult<ShardStates> left, CoveredResult<ShardStates> right) {
      return new CoveredResult<>(
          left.coverage().disjointUnion(right.coverage()),
          left.result().with(right.result(), right.coverage()));
    }

    @Override
    public byte[] encodeResult(ShardStates states) {
      return kind == Kind.PIN ? states.encode() : encodedQuery();
    }

    @Override
    public ShardStates decodeResult(ByteBuffer bytes) {
      return kind == Kind.PIN ? ShardStates.decode(bytes) : ShardStates.NONE;
    }
  }

  /// Asks nothing. It uses the connections that a plan would, and so keeps them open.
  record KeepAlive() implements TreeOperation<KeepAlive> {
    @Override
    public Kind kind() {
      return Kind.KEEP_ALIVE;
    }

    @Override
    public byte[] encodedQuery() {
      return new byte[0];
    }

    @Override
    public Optional<CoveredResult<KeepAlive>> run(Coverage.Entry entry, Context context) {
      return Optional.of(new CoveredResult<>(Coverage.of(entry), this));
    }

    @Override
    public CoveredResult<KeepAlive> none() {
      return new CoveredResult<>(Coverage.NONE, this);
    }

    @Override
    public CoveredResult<KeepAlive> merge(
        CoveredResult<KeepAlive> left, CoveredResult<KeepAlive> right) {
      return new CoveredResult<>(left.coverage().disjointUnion(right.coverage()), this);
    }

    @Override
    public byte[] encodeResult(KeepAlive result) {
      return new byte[0];
    }

    @Override
    public KeepAlive decodeResult(ByteBuffer bytes) {
      return this;
    }
  }

  /// Asks which marks a partition's history lacks: see [PartitionAccess#compare]. It needs format
  /// level 5.
  ///
  /// @param kind says whether each task's entry is a pinned version
  record Compare(Kind kind, Marks marks) implements TreeOperation<Findings> {
    @Override
    public byte[] encodedQuery() {
      return marks.encode();
    }

    @Override
    public Optional<CoveredResult<Findings>> run(Coverage.Entry entry, Context context) {
      return context
          .partitions()
          .compare(
              entry.shard(),
              Optional.of(Marks.Mark.of(entry)).filter(_ -> kind == Kind.COMPARE_PINNED),
              marks.restrictedToShards(Set.of(entry.shard())),
              Timeouts.within(context.deadline(), Timeouts.CALL))
          .map(found ->
              new CoveredResult<>(
                  found.coverage(),
                  new Findings(
                      found.result(),
                      kind == Kind.COMPARE_LEADERS
                          ? context.partitions().localState(entry.shard())
                          : ShardStates.NONE)));
    }

    @Override
    public TreeOperation<Findings> restrictedTo(Set<ShardId> shards) {
      return new Compare(kind, marks.restrictedToShards(shards));
    }

    @Override
    public CoveredResult<Findings> none() {
      return new CoveredResult<>(Coverage.NONE, new Findings(Marks.NONE, ShardStates.NONE));
    }

    @Override
    public CoveredResult<Findings> merge(
        CoveredResult<Findings> left, CoveredResult<Findings> right) {
      return new CoveredResult<>(
          left.coverage().disjointUnion(right.coverage()),
          new Findings(
              left.result().lacking().plus(right.result().lacking()),
              left.result().states().with(right.result().states(), right.coverage())));
    }

    @Override
    public byte[] encodeResult(Findings found) {
      return found.encode();
    }

    @Override
    public Findings decodeResult(ByteBuffer bytes) {
      return Findings.decode(bytes);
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
