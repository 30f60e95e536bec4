package depot.cluster.partition;

import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.shard.CutRules;
import depot.shard.ShardState;
import depot.store.ShardStateFormat;
import java.io.ByteArrayOutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/// The seals and lineages of some shards. One that has neither is not listed, so this has no bytes
/// until a partition splits. Each is encoded as `shard:4 state`.
public record ShardStates(SortedMap<ShardId, ShardState> byShard) {
  public static final ShardStates NONE = new ShardStates(new TreeMap<>());

  public ShardStates {
    var copy = new TreeMap<ShardId, ShardState>();
    copy.putAll(byShard);
    copy.values().removeIf(state -> !state.isSealed() && state.lineage().isEmpty());
    byShard = Collections.unmodifiableSortedMap(copy);
  }

  public static ShardStates of(ShardId shard, ShardState state) {
    return new ShardStates(new TreeMap<>(Map.of(shard, state)));
  }

  /// Reads the rest of the buffer.
  public static ShardStates decode(ByteBuffer source) {
    var states = new TreeMap<ShardId, ShardState>();
    try {
      for (ByteBuffer bytes = source.slice(); bytes.hasRemaining(); ) {
        states.put(ShardId.ofCode(bytes.getInt()), ShardStateFormat.read(bytes));
      }
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("the states of shards are cut short", e);
    }
    return new ShardStates(states);
  }

  public byte[] encode() {
    var bytes = new ByteArrayOutputStream();
    byShard.forEach((shard, state) -> {
      var code = new byte[Integer.BYTES];
      ByteBuffer.wrap(code).putInt(shard.code());
      bytes.writeBytes(code);
      bytes.writeBytes(ShardStateFormat.encode(state));
    });
    return bytes.toByteArray();
  }

  public ShardState get(ShardId shard) {
    return byShard.getOrDefault(shard, ShardState.OPENED);
  }

  /// A copy in which the shards of a coverage have their states from `others`.
  public ShardStates with(ShardStates others, Coverage covered) {
    var all = new TreeMap<>(byShard);
    covered.entries().forEach(entry -> all.put(entry.shard(), others.get(entry.shard())));
    return new ShardStates(all);
  }

  /// A [mark of a loss][Marks.Mark#ofLoss] for each shard of a cut whose ancestors have been sealed
  /// again since its first batch.
  public Marks brokenLineages(Coverage cut) {
    var broken = new ArrayList<Marks.Mark>();
    for (int partition : cut.partitions()) {
      CutRules.brokenLineages(pinsOf(partition, cut))
          .forEach((shard, lineage) ->
              broken.add(Marks.Mark.ofLoss(new ShardId(partition, shard), 0, lineage)));
    }
    return new Marks(broken);
  }

  /// One for each child of a sealed shard, which is lost if the catalog does not have it.
  public Marks childrenOfSeals() {
    var children = new ArrayList<Marks.Mark>();
    byShard.forEach((shard, state) ->
        state
            .seal()
            .ifPresent(seal ->
                shard
                    .children()
                    .forEach(child -> children.add(Marks.Mark.ofLoss(child, 0, seal.split())))));
    return new Marks(children);
  }

  /// A partition of a cut, as the [CutRules] see it.
  public SortedMap<Integer, CutRules.Pin> pinsOf(int partition, Coverage cut) {
    var pins = new TreeMap<Integer, CutRules.Pin>();
    for (Coverage.Entry entry : cut.entriesOf(partition)) {
      pins.put(entry.shard().number(), new CutRules.Pin(entry.version(), get(entry.shard())));
    }
    return pins;
  }
}
