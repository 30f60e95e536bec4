package depot.plan.survey;

import depot.audit.Audit;
import depot.audit.Verdict;
import depot.geometry.Grid;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.DamagedSegmentException;
import depot.index.Places;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.summary.Net;
import depot.summary.Slice;
import java.lang.foreign.MemorySegment;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/// The bytes of surveys and their results, little-endian.
///
/// ```
/// survey   = version:1 kind:1 space:1 (net | audit | rollCall | census | ancestry | area)
/// net      = level:4 budget:4 from to entry*
///   from, to = count:1 point?
///   result = level:4 exhaustive:1 segment
/// density  = side:8 budget:4
/// audit    = beyond:8 points
///   result = (site:4 sector:1 partition:4 distance:8 drops:8 point)*
/// rollCall = points
///   result = one bit for each point
/// census   = nothing
///   result = entry*
/// ancestry = (count:4 entry*)*
///   result = one bit for each list
/// entry    = partition:4 version:8 drops:8 digest:8
/// ```
///
/// An area is in the [AreaFormat], and its result is that of the survey inside it.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
final class SurveyFormat {
  private static final byte VERSION = 1;
  private static final byte NET = 1;
  private static final byte AUDIT = 2;
  private static final byte ROLL_CALL = 3;
  private static final byte CENSUS = 4;
  static final byte AREA = 5;
  private static final byte ANCESTRY = 6;
  private static final byte DENSITY = 9;
  private static final int ENTRY_BYTES = 28;
  private static final int FINDING_BYTES = 25;

  private SurveyFormat() {}

  static byte[] encode(NetSurvey survey) {
    List<Coverage.Entry> known = survey.known().entries();
    Slice slice = survey.slice();
    ByteBuffer bytes =
        header(
                NET,
                survey.space(),
                10 + size(slice.from()) + size(slice.to()) + ENTRY_BYTES * known.size())
            .putInt(survey.level())
            .putInt(survey.budget());
    for (Points end : List.of(slice.from(), slice.to())) {
      bytes.put((byte) end.size());
      Arrays.stream(end.coordinates()).forEach(bytes::putDouble);
    }
    return bytes.put(encode(survey.known())).array();
  }

  static byte[] encode(CensusSurvey survey) {
    return header(CENSUS, survey.space(), 0).array();
  }

  static byte[] encode(AncestrySurvey survey) {
    int length =
        survey.earlier().stream().mapToInt(cut -> 4 + ENTRY_BYTES * cut.entries().size()).sum();
    ByteBuffer bytes = header(ANCESTRY, survey.space(), length);
    survey.earlier().forEach(cut -> bytes.putInt(cut.entries().size()).put(encode(cut)));
    return bytes.array();
  }

  static byte[] encode(Coverage coverage) {
    ByteBuffer bytes = allocate(ENTRY_BYTES * coverage.entries().size());
    for (Coverage.Entry entry : coverage.entries()) {
      bytes
          .putInt(entry.partition())
          .putLong(entry.version())
          .putLong(entry.drops())
          .putLong(entry.digest());
    }
    return bytes.array();
  }

  static Coverage decodeCoverage(ByteBuffer source) {
    return read(source, SurveyFormat::coverage);
  }

  static byte[] encode(Audit audit) {
    Points sites = audit.sites();
    return endWith(header(AUDIT, sites.space(), 8 + size(sites)).putDouble(audit.beyond()), sites);
  }

  static byte[] encode(RollCallSurvey survey) {
    return endWith(
        header(ROLL_CALL, survey.points().space(), size(survey.points())), survey.points());
  }

  static byte[] encode(DensitySurvey survey) {
    return header(DENSITY, survey.space(), 12)
        .putDouble(survey.side())
        .putInt(survey.budget())
        .array();
  }

  static Survey<?> decode(ByteBuffer source) {
    return read(
        source,
        bytes -> {
          byte version = bytes.get();
          byte kind = bytes.get();
          int spaceCode = Byte.toUnsignedInt(bytes.get());
          require(
              version == VERSION && spaceCode < Space.values().length,
              "format %s in space %s",
              version,
              spaceCode);
          Space space = Space.values()[spaceCode];
          return switch (kind) {
            case NET -> netSurvey(bytes, space);
            case DENSITY -> new DensitySurvey(space, bytes.getDouble(), bytes.getInt());
            case AUDIT -> {
              double beyond = bytes.getDouble();
              yield new AuditSurvey(new Audit(points(bytes, space, bytes.remaining()), beyond));
            }
            case ROLL_CALL -> new RollCallSurvey(points(bytes, space, bytes.remaining()));
            case CENSUS -> new CensusSurvey(space);
            case ANCESTRY -> ancestrySurvey(bytes, space);
            case AREA -> AreaFormat.decode(bytes, space);
            default -> throw new IllegalArgumentException("no survey is of kind " + kind);
          };
        });
  }

  /// A segment packs a drop on a map into about six bytes, and brings its own checksums.
  static byte[] encode(Net net) {
    ByteBuffer segment = Segment.of(net.points()).bytes().asByteBuffer();
    return allocate(5 + segment.remaining())
        .putInt(net.level())
        .put((byte) (net.exhaustive() ? 1 : 0))
        .put(segment)
        .array();
  }

  static Net decodeNet(ByteBuffer source, NetSurvey survey) {
    return read(
        source,
        bytes -> {
          int level = bytes.getInt();
          boolean exhaustive = bytes.get() == 1;
          Segment segment = Segment.open(MemorySegment.ofBuffer(bytes));
          bytes.position(bytes.limit());
          boolean asked = segment.space() == survey.space() && segment.drops() <= survey.budget();
          require(asked, "a net of %s points in %s", segment.drops(), segment.space());
          return new Net(level, placesInOrder(segment), exhaustive);
        });
  }

  /// The count that a segment claims gets no more room than its bytes could fill.
  private static Points placesInOrder(Segment segment) {
    int axes = segment.space().axes();
    var points =
        new Points.Builder(
            segment.space(), (int) Math.min(segment.drops(), segment.bytes().byteSize()));
    for (Places places = segment.places(); places.next(); ) {
      points.add(places.coordinates(), places.offset());
    }
    Points all = points.build();
    require(all.size() == segment.drops(), "%s points in a net of %s", all.size(), segment.drops());
    double[] coordinates = all.coordinates();
    for (int at = axes; at < coordinates.length; at += axes) {
      if (Grid.compare(coordinates, at - axes, coordinates, at, axes) >= 0) {
        throw new IllegalArgumentException(
            "point %s of a net is out of order".formatted(at / axes));
      }
    }
    return all;
  }

  static byte[] encode(Verdict verdict, Space space) {
    ByteBuffer bytes =
        allocate(verdict.findings().size() * (FINDING_BYTES + space.axes() * Double.BYTES));
    for (Verdict.Finding finding : verdict.findings()) {
      bytes.putInt(finding.site()).put((byte) finding.sector()).putInt(finding.partition());
      bytes.putDouble(finding.distance()).putLong(finding.drops());
      for (double coordinate : finding.drop()) {
        bytes.putDouble(coordinate);
      }
    }
    return bytes.array();
  }

  static Verdict decodeVerdict(ByteBuffer source, Points sites) {
    return read(
        source,
        bytes -> {
          var findings = new ArrayList<Verdict.Finding>();
          while (bytes.hasRemaining()) {
            int site = bytes.getInt();
            int sector = Byte.toUnsignedInt(bytes.get());
            int partition = bytes.getInt();
            double distance = bytes.getDouble();
            long drops = bytes.getLong();
            double[] drop =
                points(bytes, sites.space(), sites.space().axes() * Double.BYTES).coordinates();
            var finding = new Verdict.Finding(site, sector, distance, drop, partition, drops);
            boolean inOrder = findings.isEmpty() || findings.getLast().slot() < finding.slot();
            require(
                inOrder && site >= 0 && site < sites.size() && distance >= 0 && drops >= 0,
                "a finding of site %s at distance %s",
                site,
                distance);
            findings.add(finding);
          }
          return new Verdict(findings);
        });
  }

  private static Coverage coverage(ByteBuffer bytes) {
    return coverage(bytes, bytes.remaining() / ENTRY_BYTES);
  }

  private static Coverage coverage(ByteBuffer bytes, int count) {
    var entries = new ArrayList<Coverage.Entry>();
    while (entries.size() < count) {
      entries.add(
          new Coverage.Entry(bytes.getInt(), bytes.getLong(), bytes.getLong(), bytes.getLong()));
    }
    return new Coverage(entries);
  }

  private static AncestrySurvey ancestrySurvey(ByteBuffer bytes, Space space) {
    var earlier = new ArrayList<Coverage>();
    while (bytes.hasRemaining()) {
      earlier.add(coverage(bytes, bytes.getInt()));
    }
    return new AncestrySurvey(space, earlier);
  }

  private static NetSurvey netSurvey(ByteBuffer bytes, Space space) {
    int level = bytes.getInt();
    int budget = bytes.getInt();
    int pointBytes = space.axes() * Double.BYTES;
    Points from = points(bytes, space, Byte.toUnsignedInt(bytes.get()) * pointBytes);
    Points to = points(bytes, space, Byte.toUnsignedInt(bytes.get()) * pointBytes);
    return new NetSurvey(space, level, budget, coverage(bytes), new Slice(from, to));
  }

  static Points points(ByteBuffer bytes, Space space, int length) {
    var coordinates = new double[length / Double.BYTES];
    for (int i = 0; i < coordinates.length; i++) {
      coordinates[i] = bytes.getDouble();
      if (!space.allows(i % space.axes(), coordinates[i])) {
        throw new IllegalArgumentException(
            space.objection(i % space.axes(), coordinates[i]).orElseThrow());
      }
    }
    return new Points(space, coordinates);
  }

  private static <T> T read(ByteBuffer source, Function<ByteBuffer, T> reader) {
    ByteBuffer bytes = source.slice().order(ByteOrder.LITTLE_ENDIAN);
    source.position(source.limit());
    try {
      T value = reader.apply(bytes);
      require(!bytes.hasRemaining(), "%s bytes left over of %s", bytes.remaining(), bytes.limit());
      return value;
    } catch (BufferUnderflowException | DamagedSegmentException e) {
      throw new IllegalArgumentException(
          "a survey's %s bytes are cut short or damaged".formatted(bytes.limit()), e);
    }
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void require(boolean holds, String found, Object first, Object second) {
    if (!holds) {
      throw new IllegalArgumentException(
          "not the bytes of a survey: " + found.formatted(first, second));
    }
  }

  static ByteBuffer header(byte kind, Space space, int more) {
    return allocate(3 + more).put(VERSION).put(kind).put((byte) space.ordinal());
  }

  private static ByteBuffer allocate(int length) {
    return ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static int size(Points points) {
    return points.coordinates().length * Double.BYTES;
  }

  private static byte[] endWith(ByteBuffer bytes, Points points) {
    bytes.asDoubleBuffer().put(points.coordinates());
    return bytes.array();
  }
}
