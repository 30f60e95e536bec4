package depot.cluster.tree;

import depot.cluster.partition.PartitionAccess;
import depot.plan.Coverage;
import depot.query.CoveredResult;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Function;

/// What each partition is asked to do. Pins and surveys travel the same tree in the same way.
sealed interface TreeOperation<R> {
  /// Empty if this node cannot answer, though another replica may.
  ///
  /// @param yieldPoint see [QueryExecutor]
  Optional<CoveredResult<R>> run(
      PartitionAccess partitions,
      QueryResultCache recall,
      Coverage.Entry entry,
      Runnable yieldPoint);

  /// Whether a partition that was asked about `asked` may answer for `answered`.
  boolean accepts(Coverage.Entry asked, Coverage.Entry answered);

  /// How long past its patience the root waits for nodes that are alive and still at work. To give
  /// up on a heavy survey would only start it again, behind the one abandoned.
  double overtimeSeconds();

  CoveredResult<R> none();

  CoveredResult<R> merge(CoveredResult<R> left, CoveredResult<R> right);

  byte[] encoded();

  /// See [PartitionQuery#restrictedTo].
  default TreeOperation<R> about(Set<Integer> partitions) {
    return this;
  }

  byte[] encodeResult(R result);

  R decodeResult(ByteBuffer bytes);

  /// Every survey's encoding is longer than a roll's.
  static TreeOperation<?> decode(byte[] encoded) {
    return switch (encoded.length) {
      case 0 -> new Pin();
      case 1 -> new Wake();
      default -> new Ask<>(PartitionQuery.decode(ByteBuffer.wrap(encoded)), encoded);
    };
  }

  /// An errand whose coverage is its whole answer.
  sealed interface Roll extends TreeOperation<Roll> {
    @Override
    default boolean accepts(Coverage.Entry asked, Coverage.Entry answered) {
      return asked.partition() == answered.partition();
    }

    @Override
    default double overtimeSeconds() {
      return 0;
    }

    @Override
    default CoveredResult<Roll> none() {
      return new CoveredResult<>(Coverage.NONE, this);
    }

    @Override
    default CoveredResult<Roll> merge(CoveredResult<Roll> left, CoveredResult<Roll> right) {
      return new CoveredResult<>(left.coverage().disjointUnion(right.coverage()), this);
    }

    @Override
    default byte[] encodeResult(Roll result) {
      return new byte[0];
    }

    @Override
    default Roll decodeResult(ByteBuffer bytes) {
      return this;
    }
  }

  /// Asks for the current version.
  record Pin() implements Roll {
    private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(2);

    @Override
    public Optional<CoveredResult<Roll>> run(
        PartitionAccess partitions,
        QueryResultCache recall,
        Coverage.Entry entry,
        Runnable yieldPoint) {
      return partitions
          .pin(entry.partition(), COMMIT_TIMEOUT)
          .map(pinned -> new CoveredResult<>(pinned, this));
    }

    @Override
    public byte[] encoded() {
      return new byte[0];
    }
  }

  /// Asks nothing. It travels the links that a plan would, and so keeps them open.
  record Wake() implements Roll {
    @Override
    public Optional<CoveredResult<Roll>> run(
        PartitionAccess partitions,
        QueryResultCache recall,
        Coverage.Entry entry,
        Runnable yieldPoint) {
      return Optional.of(new CoveredResult<>(Coverage.of(entry), this));
    }

    @Override
    public byte[] encoded() {
      return new byte[1];
    }
  }

  /// Puts a survey, which is encoded once however many nodes pass it on.
  record Ask<R>(PartitionQuery<R> survey, byte[] encoded) implements TreeOperation<R> {
    @Override
    public Optional<CoveredResult<R>> run(
        PartitionAccess partitions,
        QueryResultCache recall,
        Coverage.Entry entry,
        Runnable yieldPoint) {
      // The cancellation is caught here, so that the store does not take it for a failed read.
      Function<PartitionSnapshot, Optional<CoveredResult<R>>> reader =
          holding -> {
            try {
              return Optional.of(recall.run(survey, encoded, holding, yieldPoint));
            } catch (CancellationException _) {
              return Optional.empty();
            }
          };
      return partitions.read(entry.partition(), entry.version(), reader).flatMap(found -> found);
    }

    @Override
    public TreeOperation<R> about(Set<Integer> partitions) {
      PartitionQuery<R> narrower = survey.restrictedTo(partitions);
      return narrower.equals(survey) ? this : new Ask<>(narrower, narrower.encode());
    }

    @Override
    public boolean accepts(Coverage.Entry asked, Coverage.Entry answered) {
      return asked.equals(answered);
    }

    @Override
    public double overtimeSeconds() {
      return 120;
    }

    @Override
    public CoveredResult<R> none() {
      return survey.emptyCoveredResult();
    }

    @Override
    public CoveredResult<R> merge(CoveredResult<R> left, CoveredResult<R> right) {
      return survey.merge(left, right);
    }

    @Override
    public byte[] encodeResult(R result) {
      return survey.encodeResult(result);
    }

    @Override
    public R decodeResult(ByteBuffer bytes) {
      return survey.decodeResult(bytes);
    }
  }
}
