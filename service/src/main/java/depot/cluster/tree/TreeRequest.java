package depot.cluster.tree;

import depot.plan.Coverage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/// The message that travels down the tree.
///
/// ```
/// format u8 | depth u8 | seconds f64 | owner i64 | scheduled u8 | tasks i32 | task... | the errand, to the end
/// task: partition i32 | version i64 | drops i64 | digest i64 | nodes u8 | node UTF...
/// ```
///
/// @param depth of the node that receives it; the root is at 0
/// @param seconds how long that node has
record TreeRequest<R>(
    TreeOperation<R> errand,
    QueryOwner owner,
    List<PartitionTask> tasks,
    int depth,
    double seconds) {
  private static final int FORMAT = 3;

  /// Every level takes its own tasks out, so the descent ends; no real tree comes near this.
  private static final int DEEPEST = 32;

  TreeRequest {
    if (depth < 1 || depth > DEEPEST || !(seconds >= 0 && seconds < 1e9)) {
      throw new IllegalArgumentException("an order at depth %s for %s s".formatted(depth, seconds));
    }
  }

  byte[] encode() throws IOException {
    var bytes = new ByteArrayOutputStream(errand.encoded().length + 64 * (tasks.size() + 1));
    var out = new DataOutputStream(bytes);
    out.writeByte(FORMAT);
    out.writeByte(depth);
    out.writeDouble(seconds);
    out.writeLong(owner.id());
    out.writeBoolean(owner.priority() == AggregationTree.Priority.SCHEDULED);
    out.writeInt(tasks.size());
    for (PartitionTask task : tasks) {
      writeEntry(out, task.entry());
      out.writeByte(task.nodes().size());
      for (String node : task.nodes()) {
        out.writeUTF(node);
      }
    }
    out.write(errand.encoded());
    return bytes.toByteArray();
  }

  /// @throws IOException if the bytes are not an order
  static TreeRequest<?> decode(byte[] bytes) throws IOException {
    try {
      return read(bytes);
    } catch (IllegalArgumentException e) {
      throw new IOException("a malformed order: " + e.getMessage(), e);
    }
  }

  private static TreeRequest<?> read(byte[] bytes) throws IOException {
    var in = new DataInputStream(new ByteArrayInputStream(bytes));
    int format = in.readUnsignedByte();
    if (format != FORMAT) {
      throw new IOException("an order in format %s, not %s".formatted(format, FORMAT));
    }
    int depth = in.readUnsignedByte();
    double seconds = in.readDouble();
    var owner =
        new QueryOwner(
            in.readLong(),
            in.readBoolean()
                ? AggregationTree.Priority.SCHEDULED
                : AggregationTree.Priority.NORMAL);
    var tasks = new ArrayList<PartitionTask>();
    for (int left = in.readInt(); left > 0; left--) {
      Coverage.Entry entry = readEntry(in);
      var nodes = new ArrayList<String>();
      for (int count = in.readUnsignedByte(); count > 0; count--) {
        nodes.add(in.readUTF());
      }
      if (nodes.isEmpty()) {
        throw new IOException("an order names no node for partition " + entry.partition());
      }
      tasks.add(new PartitionTask(entry, nodes));
    }
    return new TreeRequest<>(TreeOperation.decode(in.readAllBytes()), owner, tasks, depth, seconds);
  }

  static void writeEntry(DataOutput out, Coverage.Entry entry) throws IOException {
    out.writeInt(entry.partition());
    out.writeLong(entry.version());
    out.writeLong(entry.drops());
    out.writeLong(entry.digest());
  }

  static Coverage.Entry readEntry(DataInput in) throws IOException {
    return new Coverage.Entry(in.readInt(), in.readLong(), in.readLong(), in.readLong());
  }
}
