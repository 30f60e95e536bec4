package depot.cluster.archive;

import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.ShardId;
import depot.store.UnknownFormatException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tools.jackson.databind.util.StdConverter;

/// The form of a [Coverage] in the catalog's log, which is half as long without the field names.
///
/// @param entries for each shard: its code, version, drops and digest
record PackedCut(long[] entries, List<OpenLoad> openLoads) {
  private static final int FIELDS = 4;

  static final class Packer extends StdConverter<Coverage, PackedCut> {
    @Override
    public PackedCut convert(Coverage cut) {
      long[] entries =
          cut.entries().stream()
              .flatMapToLong(
                  it -> LongStream.of(it.shard().code(), it.version(), it.drops(), it.digest()))
              .toArray();
      return new PackedCut(entries, cut.openLoads());
    }
  }

  static final class Unpacker extends StdConverter<PackedCut, Coverage> {
    @Override
    public Coverage convert(PackedCut packed) {
      long[] fields = packed.entries();
      try {
        return new Coverage(
            IntStream.iterate(0, at -> at < fields.length, at -> at + FIELDS)
                .mapToObj(at ->
                    new Coverage.Entry(
                        ShardId.ofCode(Math.toIntExact(fields[at])),
                        fields[at + 1],
                        fields[at + 2],
                        fields[at + 3]))
                .toList(),
            packed.openLoads());
      } catch (RuntimeException invalid) {
        throw new UnknownFormatException("not a cut", invalid);
      }
    }
  }
}
