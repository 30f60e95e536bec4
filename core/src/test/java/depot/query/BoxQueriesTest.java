package depot.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.audit.BandAudit;
import depot.audit.TripAudit;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.index.Segment;
import depot.spatial.Area;
import depot.spatial.CellBoxes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BoxQueriesTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final Points BOX = Points.of(PLANE, 0, 0, 3, 3);
  private static final PartitionSnapshot ONE_DROP = snapshot(Points.of(PLANE, 1, 2));
  private static final String BOX_BYTES = "0".repeat(32) + "0000000000000840".repeat(2);
  private static final String DROP_BYTES =
      "00000000" + "e803000000000000" + "000000000000f03f0000000000000040".repeat(2);

  @Test
  void theirBytesDoNotChange() {
    assertBytes(new SplitBoxesQuery(BOX, new byte[] {2}), "011401" + "02" + BOX_BYTES, DROP_BYTES);
    assertBytes(
        new ShrinkBoxesQuery(BOX, new long[] {5}),
        "011501" + "0500000000000000" + BOX_BYTES,
        DROP_BYTES);
    assertBytes(
        new BandQuery(new BandAudit(Points.of(PLANE, 1, 0), 2, 3)),
        "011601" + "0000000000000040" + "0000000000000840" + "000000000000f03f" + "0".repeat(16),
        "00000000" + "0100000000000000" + "e803000000000000" + "0000000000000040".repeat(2));
  }

  @Test
  void theBytesForAnAssignmentDoNotChange() {
    assertBytes(new PivotCellsQuery(BOX), "011e01" + BOX_BYTES, DROP_BYTES);
    assertBytes(
        new TripQuery(new TripAudit(Points.of(PLANE, 1, 0), BOX, new int[] {0, 1}, new int[1])),
        "011f01"
            + "020000000000000001000000"
            + "0100000000000000"
            + BOX_BYTES
            + "000000000000f03f"
            + "0".repeat(16),
        "0100000000000000"
            + "0100000000000000"
            + "0".repeat(26)
            + "0000000000000040"
            + "0100000000000000"
            + "0000000000000040"
            + "000000000000f03f0000000000000040");
  }

  @Test
  void roundedPivotsGiveTheSameCellsAndPackIntoAQuarterOfTheBytes() {
    Points drops = new Points(PLANE, new SplittableRandom(1).doubles(200_000, -4, 4).toArray());
    Points all = new Points(PLANE, CellBoxes.everywhere(PLANE).corners());
    CellBoxes cells = new SplitBoxesQuery(all, new byte[] {2}).answer(snapshot(drops));
    for (int query = 0; query < 3; query++) {
      var halvings = new byte[cells.size()];
      Arrays.fill(halvings, (byte) 4);
      cells =
          new SplitBoxesQuery(new Points(PLANE, cells.corners()), halvings).answer(snapshot(drops));
    }
    var plain = new PivotCellsQuery(cells.lows());

    byte[] packed =
        new PackedQuery<>(PLANE, new PivotCellsQuery(cells.roundedOutwards().lows())).encode();

    assertThat(PartitionQuery.decode(ByteBuffer.wrap(packed)).answer(snapshot(drops)))
        .usingRecursiveComparison()
        .isEqualTo(plain.answer(snapshot(drops)));
    assertThat(packed.length).isLessThan(plain.encode().length / 4);
  }

  @Test
  void pivotsKeepEarlierCellsApartAndLoseNoLaterDrop() {
    Points drops = new Points(PLANE, new SplittableRandom(1).doubles(20_000, -1, 4).toArray());
    Points early = drops.select(IntStream.range(0, 300).toArray());
    Points late = drops.select(IntStream.range(300, drops.size()).toArray());
    CellBoxes before = new SplitBoxesQuery(BOX, new byte[] {7}).answer(snapshot(early));
    var query = new PivotCellsQuery(before.lows());

    CellBoxes all = query.answer(snapshot(drops));

    assertThat(all)
        .usingRecursiveComparison()
        .isEqualTo(query.combine(query.answer(snapshot(late)), query.answer(snapshot(early))));
    assertThat(CellBoxes.areInOrder(all.corners())).isTrue();
    assertThat(all.totalWeight()).isEqualTo(Weights.UNIT * drops.size());
    assertThat(all.size()).isBetween(before.size(), 2 * before.size());
  }

  @Test
  void cellsAreTheSameHoweverTheDropsAreDividedOrHidden() {
    Points drops = new Points(PLANE, new SplittableRandom(1).doubles(20_000, -1, 4).toArray());
    var area = new Area(PLANE, List.of(Polygon.rectangle(0.3, 0.4, 2.7, 3.5)), List.of());
    IntPredicate inside = drop -> area.contains(drops.coordinates(), drops.offset(drop));
    var query = new SplitBoxesQuery(BOX, new byte[] {3});

    CellBoxes clipped = new AreaFilter(area).around(query).answer(snapshot(drops));
    CellBoxes merged =
        query.combine(
            query.answer(snapshot(drops.select(IntStream.range(0, 77).filter(inside).toArray()))),
            query.answer(
                snapshot(
                    drops.select(IntStream.range(77, drops.size()).filter(inside).toArray()))));

    assertThat(clipped).usingRecursiveComparison().isEqualTo(merged);
    assertThat(clipped.totalWeight())
        .isEqualTo(
            Weights.UNIT
                * IntStream.range(0, drops.size())
                    .filter(inside)
                    .filter(drop -> drops.coordinate(drop, 1) <= 3)
                    .count());
  }

  @Test
  void boxesThatOverlapAreRefused() {
    assertThatThrownBy(() -> new SplitBoxesQuery(BOX.concat(BOX), new byte[2]))
        .hasMessageContaining("out of order");
  }

  private static <R> void assertBytes(PartitionQuery<R> query, String asked, String answered) {
    HexFormat hex = HexFormat.of();
    assertThat(hex.formatHex(PartitionQuery.decode(ByteBuffer.wrap(query.encode())).encode()))
        .isEqualTo(asked);
    byte[] result = query.encodeResult(query.answer(ONE_DROP));
    assertThat(hex.formatHex(query.encodeResult(query.decodeResult(ByteBuffer.wrap(result)))))
        .isEqualTo(answered);
  }

  private static PartitionSnapshot snapshot(Points drops) {
    return PartitionSnapshot.of(0, 1, List.of(Segment.of(drops)));
  }
}
