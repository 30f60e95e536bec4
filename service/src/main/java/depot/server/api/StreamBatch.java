package depot.server.api;

import depot.cluster.partition.Batch;
import depot.cluster.partition.PartitionReply;
import depot.server.http.HttpCall;
import depot.server.http.ProblemException;
import depot.store.Digest;
import depot.store.OffsetSpan;
import java.util.Optional;

/// What the query of a stream's batch says, and the refusals that tell its sender what is saved.
///
/// @param hash of the id in its path
/// @param onlyIfSaved whether it only asks what is saved at those offsets
record StreamBatch(Digest hash, OffsetSpan span, boolean onlyIfSaved) {
  static final String FIRST_OFFSET = "firstOffset";
  static final String LAST_OFFSET = "lastOffset";
  static final String ONLY_IF_SAVED = "onlyIfSaved";

  /// Empty for a batch that names no offsets.
  static Optional<StreamBatch> of(HttpCall call, Digest hash) {
    Optional<String> onlyIfSaved = call.query(ONLY_IF_SAVED);
    if (call.query(FIRST_OFFSET).isEmpty()
        && call.query(LAST_OFFSET).isEmpty()
        && onlyIfSaved.isEmpty()) {
      return Optional.empty();
    } else if (!onlyIfSaved.orElse("true").equals("true")) {
      throw malformed(ONLY_IF_SAVED + " can only be true");
    }
    try {
      var span = new OffsetSpan(offset(call, FIRST_OFFSET), offset(call, LAST_OFFSET));
      return Optional.of(new StreamBatch(hash, span, onlyIfSaved.isPresent()));
    } catch (NumberFormatException _) {
      throw malformed("%s and %s must both be whole numbers".formatted(FIRST_OFFSET, LAST_OFFSET));
    } catch (IllegalArgumentException bad) {
      throw malformed(String.valueOf(bad.getMessage()));
    }
  }

  private static long offset(HttpCall call, String name) {
    return Long.parseLong(call.query(name).orElse(""));
  }

  private static ProblemException malformed(String reason) {
    return new ProblemException(400, reason + "; nothing of this batch was saved");
  }

  Digest receiptId() {
    return span.receiptId(hash);
  }

  /// The rows, under the id of their receipt.
  Batch of(Batch rows) {
    if (rows.drops() > span.size()) {
      throw malformed(
          "the offsets %s to %s are too few for %s rows"
              .formatted(span.first(), span.last(), rows.drops()));
    }
    return rows.under(receiptId());
  }

  /// @param outcome a conflict, or a batch that a purge has forgotten
  ProblemException refusal(String name, int partition, PartitionReply outcome) {
    Digest savedId = outcome.savedId(receiptId());
    if (savedId.equals(hash)) {
      return withSaved(
          outcome,
          new ProblemException(
              409,
              "%s of partition %s was saved without offsets, so nothing was added"
                  .formatted(name, partition)));
    }
    OffsetSpan saved = span.ofReceipt(savedId);
    boolean forgotten = outcome.kind() == PartitionReply.Kind.FORGOTTEN;
    String finding =
        saved.equals(span)
            ? (forgotten ? "with rows that a purge has since forgotten" : "with other rows")
            : "which overlap these";
    return withSaved(
            outcome,
            new ProblemException(
                forgotten ? 410 : 409,
                "%s of partition %s has saved the offsets %s to %s, %s. Nothing was added"
                    .formatted(name, partition, saved.first(), saved.last(), finding)))
        .with("partition", partition)
        .with(FIRST_OFFSET, saved.first())
        .with(LAST_OFFSET, saved.last());
  }

  /// For a batch that names no offsets. It gives no count, by which a sender would match rows.
  static ProblemException refusalWithoutOffsets(String name, int partition) {
    return new ProblemException(
            409,
            "%s of partition %s has been saved by offsets, and this request names none, so nothing was added. Go on with a stream sender of depot 0.5 or later"
                .formatted(name, partition))
        .with("needsOffsets", true);
  }

  private static ProblemException withSaved(PartitionReply outcome, ProblemException problem) {
    return PartitionRoutes.withShard(
        outcome, problem.with("version", outcome.version()).with("drops", outcome.drops()));
  }
}
