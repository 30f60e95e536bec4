package depot.cluster.partition;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonValue;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.store.UnknownFormatException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Versions that shards are known to have had, in order of shard and version.
///
/// Each is encoded as `shard:4 version:8 digest:8`, big-endian, and JSON has those bytes in base
/// 64. So those of the most partitions fit an entry of the catalog's log.
public record Marks(List<Mark> list) {
  public static final Marks NONE = new Marks(List.of());

  private static final int MARK_BYTES = Integer.BYTES + 2 * Long.BYTES;

  /// A point in a shard's history. A replica *descends* from it if it has reached the version, and
  /// has that digest there.
  ///
  /// @param digest [#ANY_DIGEST] if only the version is known
  @JsonPropertyOrder({"partition", "version", "digest"})
  public record Mark(@JsonIgnore ShardId shard, long version, long digest) {
    public static final long ANY_DIGEST = 0;

    /// A mark of a partition's first shard.
    public Mark(int partition, long version, long digest) {
      this(ShardId.root(partition), version, digest);
    }

    @JsonCreator
    private static Mark read(
        @JsonProperty("partition") int code,
        @JsonProperty("version") long version,
        @JsonProperty("digest") long digest) {
      return new Mark(ShardId.ofCode(code), version, digest);
    }

    @JsonProperty("partition")
    int code() {
      return shard.code();
    }

    public static Mark of(Coverage.Entry entry) {
      return new Mark(entry.shard(), entry.version(), entry.digest());
    }

    /// Stands for lost changes whose versions are not known. Nothing descends from it, since the
    /// digest of version 0 is 0.
    ///
    /// @param term with `index`, a position in the log that tells this loss from another
    public static Mark ofLoss(ShardId shard, long term, long index) {
      return new Mark(shard, 0, Long.MIN_VALUE | (Long.rotateLeft(term, Integer.SIZE) ^ index));
    }

    /// Stands for what an abandoned restore did not bring back. It is no mark of [#ofLoss].
    public static Mark ofAbandonedRestore(int partition) {
      return new Mark(partition, 0, 1);
    }

    public int partition() {
      return shard.partition();
    }

    public boolean standsForLoss() {
      return version == 0 && digest != ANY_DIGEST;
    }
  }

  public Marks {
    list =
        list.stream()
            .sorted(Comparator.comparing(Mark::shard).thenComparingLong(Mark::version))
            .toList();
  }

  public static Marks of(Coverage cut) {
    return new Marks(cut.entries().stream().map(Mark::of).toList());
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Marks decode(byte[] encoded) {
    if (encoded.length % MARK_BYTES != 0) {
      throw new UnknownFormatException("%s bytes are no list of marks".formatted(encoded.length));
    }
    var marks = new ArrayList<Mark>();
    for (var bytes = ByteBuffer.wrap(encoded); bytes.hasRemaining(); ) {
      marks.add(new Mark(ShardId.ofCode(bytes.getInt()), bytes.getLong(), bytes.getLong()));
    }
    return new Marks(marks);
  }

  @JsonValue
  public byte[] encode() {
    var encoded = new byte[list.size() * MARK_BYTES];
    var bytes = ByteBuffer.wrap(encoded);
    list.forEach(it -> bytes.putInt(it.shard().code()).putLong(it.version()).putLong(it.digest()));
    return encoded;
  }

  public SortedSet<Integer> partitions() {
    return list.stream().map(Mark::partition).collect(Collectors.toCollection(TreeSet::new));
  }

  public Marks plus(Marks others) {
    return new Marks(Stream.concat(list.stream(), others.list.stream()).toList());
  }

  public SortedSet<ShardId> shards() {
    return list.stream().map(Mark::shard).collect(Collectors.toCollection(TreeSet::new));
  }

  public Marks outside(Set<ShardId> shards) {
    return new Marks(list.stream().filter(it -> !shards.contains(it.shard())).toList());
  }

  public Marks restrictedToShards(Set<ShardId> shards) {
    return new Marks(list.stream().filter(it -> shards.contains(it.shard())).toList());
  }

  public Marks restrictedTo(Set<Integer> partitions) {
    return new Marks(list.stream().filter(it -> partitions.contains(it.partition())).toList());
  }
}
