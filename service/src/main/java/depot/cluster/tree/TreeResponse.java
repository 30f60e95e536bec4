package depot.cluster.tree;

import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.query.CoveredResult;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/// The message that travels up the tree: a result, and exactly what went into it.
///
/// ```
/// bytes moved i64 | entries i32 | entry... | loads i32 | open load... | the result, to the end
/// entry: partition i32 | version i64 | drops i64 | node UTF
/// open load: partition i32 | id UTF | rows i64 | saved rows i64
/// ```
///
/// @param servedBy the node that answered for each covered partition
/// @param bytesMoved over the network, below the node that reports
record TreeResponse<R>(CoveredResult<R> covered, Map<Integer, String> servedBy, long bytesMoved) {
  TreeResponse {
    if (!servedBy.keySet().equals(covered.coverage().partitions())) {
      throw new IllegalArgumentException(
          "%s served, but %s covered".formatted(servedBy, covered.coverage()));
    }
  }

  static <R> TreeResponse<R> nothing(TreeOperation<R> errand) {
    return new TreeResponse<>(errand.none(), Map.of(), 0);
  }

  Set<Integer> partitions() {
    return servedBy.keySet();
  }

  TreeResponse<R> withBytesMoved(long bytes) {
    return new TreeResponse<>(covered, servedBy, bytes);
  }

  byte[] encode(TreeOperation<R> errand) throws IOException {
    byte[] result = errand.encodeResult(covered.result());
    var head = new ByteArrayOutputStream();
    var out = new DataOutputStream(head);
    out.writeLong(bytesMoved);
    out.writeInt(servedBy.size());
    for (Coverage.Entry entry : covered.coverage().entries()) {
      TreeRequest.writeEntry(out, entry);
      out.writeUTF(servedBy.getOrDefault(entry.partition(), ""));
    }
    out.writeInt(covered.coverage().openLoads().size());
    for (OpenLoad load : covered.coverage().openLoads()) {
      out.writeInt(load.partition());
      out.writeUTF(load.id());
      out.writeLong(load.rows());
      out.writeLong(load.savedRows());
    }
    return ByteBuffer.allocate(head.size() + result.length)
        .put(head.toByteArray())
        .put(result)
        .array();
  }

  /// @throws IOException if the bytes are not a report on this errand
  static <R> TreeResponse<R> decode(TreeOperation<R> errand, byte[] bytes) throws IOException {
    try {
      return read(errand, bytes);
    } catch (IllegalArgumentException e) {
      throw new IOException("a malformed report: " + e.getMessage(), e);
    }
  }

  private static <R> TreeResponse<R> read(TreeOperation<R> errand, byte[] bytes)
      throws IOException {
    var in = new DataInputStream(new ByteArrayInputStream(bytes));
    long bytesMoved = in.readLong();
    var entries = new ArrayList<Coverage.Entry>();
    var servedBy = new HashMap<Integer, String>();
    for (int left = in.readInt(); left > 0; left--) {
      entries.add(TreeRequest.readEntry(in));
      servedBy.put(entries.getLast().partition(), in.readUTF());
    }
    var openLoads = new ArrayList<OpenLoad>();
    for (int left = in.readInt(); left > 0; left--) {
      openLoads.add(new OpenLoad(in.readInt(), in.readUTF(), in.readLong(), in.readLong()));
    }
    int rest = in.available();
    R result = errand.decodeResult(ByteBuffer.wrap(bytes, bytes.length - rest, rest).slice());
    return new TreeResponse<>(
        new CoveredResult<>(new Coverage(entries, openLoads), result), servedBy, bytesMoved);
  }
}
