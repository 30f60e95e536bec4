package depot.index;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import depot.audit.AuditRequest;
import depot.audit.DropLookup;
import depot.coreset.NetExtractor;
import depot.coreset.ZOrderRange;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.lab.fuzz.FuzzSeeds;
import depot.lab.fuzz.FuzzTarget;
import depot.plan.ShardId;
import depot.query.DensityQuery;
import depot.query.PartitionSnapshot;
import depot.spatial.NestedGrid;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Fuzzing of segments, and of the walks over them, with every checksum recomputed.
public final class SegmentTargets {
  private SegmentTargets() {}

  public static List<FuzzTarget> all() {
    return List.of(
        over("segment", SegmentTargets::merge),
        over("segment-net", SegmentTargets::nets),
        over("segment-audit", SegmentTargets::audits),
        over("segment-area", SegmentTargets::areas),
        DatedSegmentTarget.create());
  }

  /// Makes the checksums of the segment in `[from, to)` right, whatever it holds.
  public static void reseal(byte[] bytes, int from, int to) {
    byte[] segment = Arrays.copyOfRange(bytes, from, to);
    int trailer = segment.length - SegmentFormat.TRAILER_BYTES;
    if (trailer >= 0) {
      seal(segment, trailer, segment.length);
      Space space = FuzzSeeds.space(new byte[] {(byte) (segment[segment.length - 1] & 0xF)});
      boolean weighted = segment[segment.length - 2] == 2;
      resealSubtree(segment, 0, trailer, new SegmentFormat.Layout(space, weighted));
      System.arraycopy(segment, 0, bytes, from, segment.length);
    }
  }

  private static FuzzTarget over(String name, Consumer<Segment> walk) {
    return new FuzzTarget(
        name,
        DamagedSegmentException.class,
        input -> {
          reseal(input, 0, input.length);
          walk.accept(Segment.open(MemorySegment.ofArray(input)));
        },
        SegmentTargets::seeds);
  }

  private static List<byte[]> seeds() {
    Stream<Points> large =
        Stream.of(FuzzSeeds.drops(Space.GEO, 170), FuzzSeeds.drops(Space.EUCLIDEAN_3, 340));
    Points few = FuzzSeeds.drops(Space.GEO, 9);
    Drops weighted =
        Drops.weighted(
            few, IntStream.rangeClosed(1, few.size()).mapToDouble(it -> it / 4.0).toArray());
    return Stream.concat(
            Stream.concat(FuzzSeeds.ofEverySpace().stream(), large).map(Drops::of),
            Stream.of(weighted))
        .map(drops -> Segment.of(drops).bytes().toArray(JAVA_BYTE))
        .toList();
  }

  private static void merge(Segment segment) {
    Points others = FuzzSeeds.drops(segment.space(), 5);
    List<Segment> parts = List.of(segment, Segment.of(others));
    Segment.page(segment.space(), parts, Optional.of(others.at(0)), 4);
    Segment merged = Segment.of(segment.space(), parts);
    segment.check();
    FuzzTarget.require(
        merged.drops() == segment.drops() + others.size(), "a merge keeps every drop");
  }

  private static void nets(Segment segment) {
    Points ends = FuzzSeeds.drops(segment.space(), 2);
    NetExtractor.of(segment, NestedGrid.FINEST, 1000);
    NetExtractor.of(segment, 64 * segment.space().axes(), 4);
    NetExtractor.of(
        segment, NestedGrid.FINEST, 20, new ZOrderRange(ends.select(0), ends.select(1)));
  }

  private static void audits(Segment segment) {
    Points sites = FuzzSeeds.drops(segment.space(), 6);
    AuditRequest.counting(sites).run(ShardId.root(0), List.of(segment));
    AuditRequest.beyond(sites, 0.1).run(ShardId.root(0), List.of(segment));
    DropLookup.of(sites, List.of(segment));
  }

  private static void areas(Segment segment) {
    new DensityQuery(segment.space(), 0.25, 16)
        .answer(PartitionSnapshot.of(0, 1, List.of(segment)));
    audits(segment.clippedTo(FuzzSeeds.area(segment.space())));
  }

  private static void resealSubtree(
      byte[] segment, int start, int end, SegmentFormat.Layout layout) {
    int recordBytes = layout.recordBytes();
    int offset = end - recordBytes;
    if (offset < start) {
      return;
    }
    seal(segment, offset, end);
    var record = new byte[recordBytes];
    SegmentNode node =
        SegmentFormat.readRecord(
            MemorySegment.ofArray(segment), start, end, layout.space().axes(), record);
    if (node.isLeaf()) {
      long checksum = SegmentFormat.checksum(segment, start, offset);
      SegmentFormat.writeRecord(
          new SegmentNode(
              start,
              offset,
              node.splitLevel(),
              node.places(),
              node.decimalAxes(),
              node.drops(),
              node.weight(),
              node.weightCoding(),
              checksum,
              node.box()),
          record);
      System.arraycopy(record, 0, segment, offset, recordBytes);
    } else if (node.link() >= start && node.link() < offset - recordBytes) {
      int middle = (int) node.link() + recordBytes;
      resealSubtree(segment, start, middle, layout);
      resealSubtree(segment, middle, offset, layout);
    }
  }

  static void seal(byte[] segment, int from, int to) {
    int checksum = SegmentFormat.checksum(segment, from + Integer.BYTES, to) + from;
    ByteBuffer.wrap(segment).order(LITTLE_ENDIAN).putInt(from, checksum);
  }
}
