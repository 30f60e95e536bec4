package depot.cluster.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.DropBinary;
import depot.geometry.Drops;
import depot.geometry.Space;
import depot.store.BatchKey;
import depot.store.Digest;
import depot.store.LoadBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/// A batch in the form that the log takes: split into blocks that each fit one entry. The blocks
/// depend on the drops and their order alone, so the digest is the same whatever form the client
/// sent.
public record Batch(BatchKey key, int drops, List<byte[]> blocks) {
  /// A mebibyte of doubles.
  private static final int BLOCK_COORDINATES = 1 << 17;

  /// A block with more bytes is halved. Only one with weights or dates can have so many.
  private static final int MAX_BLOCK_BYTES = BLOCK_COORDINATES * Double.BYTES + 64;

  /// The id under which a partition knows a batch that is of no load.
  public static Digest hashOf(String id) {
    return Digest.of(List.of(id.getBytes(UTF_8)));
  }

  /// Whether some drop has a date, or weighs other than 1.
  public boolean hasColumns() {
    return blocks.stream().map(ByteBuffer::wrap).anyMatch(DropBinary::hasColumns);
  }

  /// The same drops, under the id that follows from a position in a load.
  Batch in(LoadBatch position) {
    return under(position.batchId());
  }

  /// The same drops, for a receipt with another id.
  public Batch under(Digest id) {
    return new Batch(new BatchKey(id, key.content()), drops, blocks);
  }

  /// Encodes drops as they come, so that a large batch is never on the heap as doubles.
  public static final class Builder {
    private final Drops.Builder pending;
    private final int blockDrops;
    private final List<byte[]> blocks = new ArrayList<>();
    private int drops;

    public Builder(Space space) {
      this.pending = new Drops.Builder(space, 16);
      this.blockDrops = BLOCK_COORDINATES / space.axes();
    }

    /// Adding this many at a time saves a copy.
    public int blockDrops() {
      return blockDrops;
    }

    public int drops() {
      return drops;
    }

    /// @param more with one drop to a row
    public void add(Drops more) {
      drops += more.size();
      if (pending.size() == 0 && more.size() == blockDrops) {
        addBlock(more);
        return;
      }
      for (int from = 0; from < more.size(); ) {
        int to = Math.min(more.size(), from + blockDrops - pending.size());
        if (pending.add(more, from, to).size() == blockDrops) {
          endBlock();
        }
        from = to;
      }
    }

    public Batch build(String id) {
      if (pending.size() > 0) {
        endBlock();
      }
      var key = new BatchKey(hashOf(id), Digest.of(blocks));
      return new Batch(key, drops, List.copyOf(blocks));
    }

    private void endBlock() {
      addBlock(pending.build());
      pending.clear();
    }

    private void addBlock(Drops rows) {
      byte[] block = DropBinary.encode(rows);
      if (block.length <= MAX_BLOCK_BYTES) {
        blocks.add(block);
      } else {
        blocks.add(DropBinary.encode(rows.slice(0, rows.size() / 2)));
        blocks.add(DropBinary.encode(rows.slice(rows.size() / 2, rows.size())));
      }
    }
  }
}
