package depot.plan.survey;

import static depot.plan.survey.SurveyBytes.ENTRY_BYTES;
import static depot.plan.survey.SurveyBytes.allocate;
import static depot.plan.survey.SurveyBytes.coverage;
import static depot.plan.survey.SurveyBytes.encodeCoverage;
import static depot.plan.survey.SurveyBytes.endWith;
import static depot.plan.survey.SurveyBytes.points;
import static depot.plan.survey.SurveyBytes.read;
import static depot.plan.survey.SurveyBytes.require;
import static depot.plan.survey.SurveyBytes.size;

import depot.audit.Audit;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.summary.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The bytes of surveys, little-endian, with the fields of [SurveyBytes].
///
/// ```
/// survey   = version:1 kind:1 space:1 (net | density | audit | nearest | rollCall | census |
///            ancestry | area)
/// net      = level:4 budget:4 from to entry*
///   from, to = count:1 point?
/// density  = side:8 budget:4
/// audit    = beyond:8 points
/// nearest  = within:8 points
/// rollCall = points
/// census   = nothing
/// ancestry = (count:4 entry*)*
/// ```
///
/// An area is in the [AreaFormat], and results are in the [ResultFormat].
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
final class SurveyFormat {
  private static final byte VERSION = 1;
  private static final byte NET = 1;
  private static final byte AUDIT = 2;
  private static final byte ROLL_CALL = 3;
  private static final byte CENSUS = 4;
  static final byte AREA = 5;
  private static final byte ANCESTRY = 6;
  private static final byte NEAREST = 7;
  private static final byte DENSITY = 9;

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
    return bytes.put(encodeCoverage(survey.known())).array();
  }

  static byte[] encode(CensusSurvey survey) {
    return header(CENSUS, survey.space(), 0).array();
  }

  static byte[] encode(AncestrySurvey survey) {
    int length =
        survey.earlier().stream().mapToInt(cut -> 4 + ENTRY_BYTES * cut.entries().size()).sum();
    ByteBuffer bytes = header(ANCESTRY, survey.space(), length);
    survey.earlier().forEach(cut -> bytes.putInt(cut.entries().size()).put(encodeCoverage(cut)));
    return bytes.array();
  }

  static byte[] encode(Audit audit) {
    Points sites = audit.sites();
    return endWith(header(AUDIT, sites.space(), 8 + size(sites)).putDouble(audit.beyond()), sites);
  }

  static byte[] encode(NearestSurvey survey) {
    Points points = survey.sites();
    return endWith(
        header(NEAREST, points.space(), 8 + size(points)).putDouble(survey.within()), points);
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
            case NEAREST -> {
              double within = bytes.getDouble();
              yield new NearestSurvey(points(bytes, space, bytes.remaining()), within);
            }
            case ROLL_CALL -> new RollCallSurvey(points(bytes, space, bytes.remaining()));
            case CENSUS -> new CensusSurvey(space);
            case ANCESTRY -> ancestrySurvey(bytes, space);
            case AREA -> AreaFormat.decode(bytes, space);
            default -> throw new IllegalArgumentException("no survey is of kind " + kind);
          };
        });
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

  static ByteBuffer header(byte kind, Space space, int more) {
    return allocate(3 + more).put(VERSION).put(kind).put((byte) space.ordinal());
  }
}
