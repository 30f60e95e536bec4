package depot.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.RequestIntegrity;
import depot.geometry.Drops;
import depot.plan.FormatLevel;
import java.io.IOException;
import java.nio.ByteBuffer;

/// The requests of one stream, and what their answers mean. Safe for any number of threads.
final class StreamBatches {
  /// As many as the tree of shards has levels. Part of the ids, so it can never change.
  private static final int PATH_BITS = 13;

  sealed interface Answer {
    /// These very rows are saved, by this request or an earlier one.
    record Saved() implements Answer {}

    /// A saved batch accounts for these offsets, some of which the request named too.
    ///
    /// @param forgotten whether they are just the request's, and a purge has left nothing to
    ///   compare
    record Span(long first, long last, int rows, boolean forgotten) implements Answer {}

    /// The id has a batch that named no offsets.
    record Link(int rows, boolean forgotten) implements Answer {}

    /// The id has batches that named their offsets, and the request did not.
    record NeedsOffsets() implements Answer {}

    /// Only to [#lookUp].
    record Absent() implements Answer {}
  }

  final int partition;

  private final PartitionClient client;
  private final String name;
  private volatile boolean takesOffsets;

  StreamBatches(PartitionClient client, int partition, String name) {
    this.client = client;
    this.partition = partition;
    this.name = name;
  }

  /// Whether the cluster has reached the format level at which batches name their offsets.
  synchronized boolean takesOffsets() throws IOException {
    if (!takesOffsets && client.formatLevel() >= FormatLevel.RELEASE_0_5) {
      takesOffsets = true;
    }
    return takesOffsets;
  }

  Answer saveSpan(String id, long first, long last, Drops rows) throws IOException {
    return send(id, "?firstOffset=%s&lastOffset=%s".formatted(first, last), rows);
  }

  Answer saveLink(String id, Drops rows) throws IOException {
    return send(id, "", rows);
  }

  /// What an id has at one offset. The row is not saved.
  Answer lookUp(String id, long offset, Drops row) throws IOException {
    try {
      return send(
          id, "?firstOffset=%s&lastOffset=%s&onlyIfSaved=true".formatted(offset, offset), row);
    } catch (ClusterException refusal) {
      if (refusal.status() != 404) {
        throw refusal;
      }
      return new Answer.Absent();
    }
  }

  private Answer send(String id, String query, Drops rows) throws IOException {
    try {
      client.save(partition, id, query, rows);
      return new Answer.Saved();
    } catch (ClusterException refusal) {
      boolean forgotten = refusal.status() == 410;
      long saved = PartitionClient.wholeNumber(refusal.problem(), "drops");
      long first = PartitionClient.wholeNumber(refusal.problem(), "firstOffset");
      long last = PartitionClient.wholeNumber(refusal.problem(), "lastOffset");
      if (refusal.status() == 409 && query.isEmpty() && refusal.problem().has("needsOffsets")) {
        takesOffsets = true;
        return new Answer.NeedsOffsets();
      } else if (saved < 1 || (refusal.status() != 409 && !forgotten)) {
        throw refusal;
      }
      return first < 0
          ? new Answer.Link(Math.toIntExact(saved), forgotten)
          : new Answer.Span(first, last, Math.toIntExact(saved), forgotten);
    }
  }

  String idOf(long firstOffset, int links) {
    return idOf(name, firstOffset, links);
  }

  /// The id that follows so many links of a range. Its last number is the least that takes it down
  /// the same path of shards as the range's first id, so that no backup has it without those.
  static String idOf(String name, long firstOffset, int links) {
    String range = "stream:" + name + ":" + firstOffset + ":";
    long path = pathOf(range + "0:0");
    for (int salt = 0; ; salt++) {
      String id = range + links + ":" + salt;
      if (pathOf(id) == path) {
        return id;
      }
    }
  }

  private static long pathOf(String id) {
    long hash = ByteBuffer.wrap(RequestIntegrity.sha256(id.getBytes(UTF_8))).getLong();
    return hash >>> (Long.SIZE - PATH_BITS);
  }
}
