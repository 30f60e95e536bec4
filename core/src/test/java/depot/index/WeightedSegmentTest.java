package depot.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.KCenter;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.Plan;
import depot.plan.Question;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WeightedSegmentTest {
  private static final Points PLACE = Points.of(Space.GEO, 1, 2);

  @ParameterizedTest
  @EnumSource(Space.class)
  void mergesAndDifferencesKeepEachPlacesCountAndWeight(Space space) {
    var random = new Random(space.ordinal());
    List<Drops> parts =
        List.of(
            rows(space, random, 0),
            rows(space, random, 1),
            rows(space, random, 1_000),
            rows(space, random, 1_000_000_007));
    Segment all = Segment.of(space, parts.stream().map(Segment::of).toList());
    all.check();
    assertThat(totals(List.of(all.toDrops()))).isEqualTo(totals(parts));
    assertThat(all.weight()).isEqualTo(parts.stream().mapToLong(Drops::weight).sum());

    Segment left = less(all, parts.subList(1, 4));
    assertThat(left.toDrops()).isEqualTo(Segment.of(parts.getFirst()).toDrops());
    assertThat(
            Segment.page(space, List.of(left), Optional.empty(), 1 << 16)
                .bytes()
                .mismatch(Segment.of(parts.getFirst()).bytes()))
        .as("a page with no weights is of the format that had none")
        .isEqualTo(-1);
  }

  /// Disks hold these bytes, so they must never change.
  @Test
  void theBytesOfAWeightedSegmentAreFixed() {
    Drops drops = Drops.weighted(Points.of(Space.GEO, 1, 2, 3, 4), 2.5, 40);

    assertThat(HexFormat.of().formatHex(Segment.of(drops).bytes().toArray(ValueLayout.JAVA_BYTE)))
        .isEqualTo(
            "000000005a620200000068899901323b0b94f176000203020000000000000058f18893ffffffff000000000000f03f00000000000000400000000000000840000000000000104004a60000000000000902537cd492445345470210");
  }

  @Test
  void aDifferenceRefusesToLeaveAWeightWithoutDrops() {
    assertThatThrownBy(
            () -> less(Segment.of(Drops.weighted(PLACE, 5)), List.of(Drops.weighted(PLACE, 4))))
        .hasMessageContaining("0 drops are left at a place, with a weight of 1");
  }

  @Test
  void theDropsOfARowShareItsWeight() {
    var rows = new Drops(PLACE.concat(PLACE), new long[] {3, 200_000}, new long[] {1_000, 200_001});
    var single = new ArrayList<Drops>();
    rows.singly().forEach(single::add);

    assertThat(single.getFirst().slice(0, 5).thousandths()).containsExactly(334, 333, 333, 2, 1);
    assertThat(single).hasSize(4).allMatch(part -> part.counts() == null);
    assertThat(totals(single)).isEqualTo(totals(List.of(rows)));
  }

  @Test
  void theLibraryPlansAndVerifiesWeights() {
    var random = new Random(1);
    List<Drops> drops =
        List.of(rows(Space.EUCLIDEAN_2, random, 7), rows(Space.EUCLIDEAN_2, random, 0));
    Plan plan = KCenter.of(drops).solve(Question.sites(7).within(Duration.ZERO));

    assertThat(plan.weight())
        .contains(Weights.decimal(drops.get(0).weight() + drops.get(1).weight()));
    assertThat(KCenter.verify(plan, drops)).isEmpty();
    var unweighted = new Drops(drops.getFirst().places(), drops.getFirst().counts(), null);
    assertThat(KCenter.verify(plan, List.of(unweighted, drops.get(1))))
        .singleElement()
        .asString()
        .contains("weigh");
  }

  private static Segment less(Segment all, List<Drops> taken) {
    var bytes = new ByteArrayOutputStream();
    Segment.difference(
        all.space(),
        List.of(all),
        taken.stream().map(Segment::of).toList(),
        (chunk, length) -> bytes.write(chunk, 0, length));
    return Segment.open(MemorySegment.ofArray(bytes.toByteArray()));
  }

  /// @param step of the weights; 0 for none
  private static Drops rows(Space space, Random random, long step) {
    var rows = new Drops.Builder(space, 16);
    for (int row = 0; row < 3_000; row++) {
      double[] place = random.ints(space.axes(), 1, 40).asDoubleStream().toArray();
      long count = random.nextInt(1, 4);
      rows.add(place, 0, count, step == 0 ? count * Weights.UNIT : step * random.nextInt(3, 900));
    }
    return rows.build();
  }

  private static Map<Points, List<Long>> totals(List<Drops> parts) {
    var totals = new HashMap<Points, List<Long>>();
    for (Drops part : parts) {
      for (int row = 0; row < part.size(); row++) {
        totals.merge(
            part.places().select(row),
            List.of(part.count(row), part.weight(row)),
            (a, b) -> List.of(a.get(0) + b.get(0), a.get(1) + b.get(1)));
      }
    }
    return totals;
  }
}
