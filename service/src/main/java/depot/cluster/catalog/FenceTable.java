package depot.cluster.catalog;

import depot.cluster.rpc.JsonCodec;
import depot.legacy.OldLevels;
import depot.raft.FenceCommand;
import depot.raft.FenceRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// Each partition's [FenceRecord]. They are kept apart from the map, so that neither a start nor
/// the loss of a zone causes any gossip.
public final class FenceTable implements CatalogTable {
  public static final String NAME = "fences";

  /// @param partition the number of a shard's group
  record Item(int partition, FenceCommand command) {}

  /// An entry of the log: what one node has to say about any of its partitions.
  record Commands(List<Item> items) {}

  /// The record after each item, in the same order.
  record Reply(List<FenceRecord> records) {}

  record Saved(Map<Integer, FenceRecord> byPartition) {}

  private final Map<Integer, FenceRecord> records = new TreeMap<>();

  @Override
  public int validate(byte[] command) {
    List<Item> items = JsonCodec.decodeStored(command, Commands.class).items();
    return items.stream()
        .map(Item::command)
        .mapToInt(OldLevels::levelOf)
        .max()
        .orElse(FormatLevels.FIRST);
  }

  @Override
  public byte[] apply(byte[] command, LeaderTime time) {
    var results = new ArrayList<FenceRecord>();
    for (Item item : JsonCodec.decodeStored(command, Commands.class).items()) {
      FenceRecord before = records.getOrDefault(item.partition(), FenceRecord.FIRST);
      FenceRecord after = item.command().applyTo(before);
      if (!after.equals(before)) {
        records.put(item.partition(), after);
      }
      results.add(after);
    }
    return JsonCodec.encode(new Reply(results));
  }

  @Override
  public byte[] save() {
    return JsonCodec.encodeChecked(new Saved(records));
  }

  @Override
  public void restore(byte[] saved) {
    records.clear();
    records.putAll(JsonCodec.decodeStored(saved, Saved.class).byPartition());
  }
}
