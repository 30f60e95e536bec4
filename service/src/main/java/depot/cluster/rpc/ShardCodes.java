package depot.cluster.rpc;

import com.fasterxml.jackson.annotation.JsonProperty;
import depot.plan.Coverage;
import depot.plan.ShardId;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.util.StdConverter;

/// Between nodes a [ShardId] is [one number][ShardId#code]. So a field that is named `partition`
/// can hold any shard, and is unchanged for shard 0.
final class ShardCodes {
  static final class Packer extends StdConverter<ShardId, Integer> {
    @Override
    public Integer convert(ShardId shard) {
      return shard.code();
    }
  }

  static final class Unpacker extends StdConverter<Integer, ShardId> {
    @Override
    public ShardId convert(Integer code) {
      return ShardId.ofCode(code);
    }
  }

  @JsonSerialize(converter = Packer.class)
  @JsonDeserialize(converter = Unpacker.class)
  private interface AsNumber {}

  private interface EntryNames {
    @JsonProperty("partition")
    ShardId shard();
  }

  private ShardCodes() {}

  static JacksonModule module() {
    return new SimpleModule()
        .setMixInAnnotation(ShardId.class, AsNumber.class)
        .setMixInAnnotation(Coverage.Entry.class, EntryNames.class);
  }
}
