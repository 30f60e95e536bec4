package depot.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.audit.AuditRequest;
import depot.coreset.ZOrderRange;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.FormatLevel;
import depot.spatial.Area;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/// Nodes of release 0.1.0 send and read these very bytes during a rolling upgrade.
class QueryTypeTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final Points POINT = Points.of(PLANE, 1, 2);
  private static final Coverage KNOWN = Coverage.of(new Coverage.Entry(3, 4, 5, 6));
  private static final Area AREA =
      new Area(PLANE, List.of(), List.of(Polygon.rectangle(0, 0, 2, 4)));

  private static final List<PartitionQuery<?>> QUERIES =
      List.of(
          new NetQuery(PLANE, 7, 9, KNOWN, new ZOrderRange(POINT, Points.of(PLANE))),
          new AuditQuery(new AuditRequest(POINT, 0.5, 3)),
          new DropLookupQuery(POINT),
          new CountQuery(Space.GEO),
          new AreaFilter(AREA).around(new CountQuery(PLANE)),
          new AncestryQuery(PLANE, List.of(KNOWN, Coverage.NONE)),
          new NearestDropsQuery(POINT, 0.25),
          new DensityQuery(PLANE, 2, 256),
          new OccupancyQuery(PLANE, 20, List.of(8L), KNOWN),
          new HullQuery(PLANE, -3, 0xff, KNOWN),
          new OutermostDropsQuery(POINT, 11, new byte[] {1, -1}));

  private static final List<String> RELEASED_BYTES =
      List.of(
          "010101070000000900000001000000000000f03f0000000000000040000300000004000000000000"
              + "0005000000000000000600000000000000",
          "010201000000000000e03f0300000000000000000000000000f03f0000000000000040",
          "010301000000000000f03f0000000000000040",
          "010400",
          "01050100000000010000000100000050000000000000000000000000000000000000000000000000"
              + "00004000000000000000000000000000000040000000000000104000000000000000000000000000"
              + "00104000000000000000000000000000000000010401",
          "010601010000000300000004000000000000000500000000000000060000000000000000000000",
          "010701000000000000d03f000000000000f03f0000000000000040",
          "010901000000000000004000010000",
          "010c0114000000010000000800000000000000030000000400000000000000050000000000000006"
              + "00000000000000",
          "010d01fdffffffff0000000000000003000000040000000000000005000000000000000600000000"
              + "000000",
          "010e010b000000000000000000f03f000000000000004001ff");

  @Test
  void releasedQueriesKeepTheirBytes() {
    assertThat(QUERIES.stream().map(QueryTypeTest::hex)).isEqualTo(RELEASED_BYTES);
    for (int i = 0; i < QUERIES.size(); i++) {
      PartitionQuery<?> read = decode(HexFormat.of().parseHex(RELEASED_BYTES.get(i)));
      assertThat(read.type()).isEqualTo(QUERIES.get(i).type());
      assertThat(hex(read)).isEqualTo(RELEASED_BYTES.get(i));
    }
  }

  @Test
  void onlyReleasedQueriesMayBeSentToReleasedNodes() {
    assertThat(
            Arrays.stream(QueryType.values())
                .filter(type -> type.formatLevel() < FormatLevel.RELEASE_0_2))
        .containsExactlyElementsOf(QUERIES.stream().map(PartitionQuery::type).toList());
  }

  @Test
  void noTwoTypesShareATag() {
    for (QueryType type : QueryType.values()) {
      assertThat(QueryType.Header.read(type.header(PLANE, 0).flip()).type()).isEqualTo(type);
    }
  }

  @Test
  void aFilterHoldsNeitherItsOwnTypeNorAnotherSpace() {
    var filter = new AreaFilter(AREA);
    for (PartitionQuery<?> inner :
        List.of(filter.around(new CountQuery(PLANE)), new CountQuery(Space.GEO))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> decode(filter.around(inner).encode()))
          .withMessageContaining("a filter of type AREA holds");
    }
  }

  private static PartitionQuery<?> decode(byte[] bytes) {
    return PartitionQuery.decode(ByteBuffer.wrap(bytes));
  }

  private static String hex(PartitionQuery<?> query) {
    return HexFormat.of().formatHex(query.encode());
  }
}
