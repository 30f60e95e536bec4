package depot.cluster.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.DropBinary;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.store.BatchKey;
import depot.store.Digest;
import depot.store.LoadBatch;
import java.util.ArrayList;
import java.util.List;

/// A batch in the form that the log takes: split into blocks that each fit one entry. The blocks
/// depend on the drops and their order alone, so the digest is the same whatever form the client
/// sent.
public record Batch(BatchKey key, int drops, List<byte[]> blocks) {
  /// A mebibyte of doubles.
  private static final int BLOCK_COORDINATES = 1 << 17;

  /// The same drops, under the id that follows from a position in a load.
  Batch in(LoadBatch position) {
    return new Batch(new BatchKey(position.batchId(), key.content()), drops, blocks);
  }

  /// Encodes drops as they come, so that a large batch is never on the heap as doubles.
  public static final class Builder {
    private final Points.Builder pending;
    private final int blockDrops;
    private final List<byte[]> blocks = new ArrayList<>();
    private int drops;

    public Builder(Space space) {
      this.pending = new Points.Builder(space);
      this.blockDrops = BLOCK_COORDINATES / space.axes();
    }

    /// Adding this many at a time saves a copy.
    public int blockDrops() {
      return blockDrops;
    }

    public int drops() {
      return drops;
    }

    public void add(Points more) {
      drops += more.size();
      if (pending.size() == 0 && more.size() == blockDrops) {
        blocks.add(DropBinary.encode(more));
        return;
      }
      for (int drop = 0, size = more.size(); drop < size; drop++) {
        pending.add(more, drop);
        if (pending.size() == blockDrops) {
          endBlock();
        }
      }
    }

    public Batch build(String id) {
      if (pending.size() > 0) {
        endBlock();
      }
      var key = new BatchKey(Digest.of(List.of(id.getBytes(UTF_8))), Digest.of(blocks));
      return new Batch(key, drops, List.copyOf(blocks));
    }

    private void endBlock() {
      blocks.add(DropBinary.encode(pending.build()));
      pending.clear();
    }
  }
}
