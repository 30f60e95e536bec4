package depot.index;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.spatial.ZOrder;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SegmentTest {
  @Property(seed = "1", tries = 200)
  void givesBackEveryDropBitForBit(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Points drops = Shapes.awkward(Shapes.anySpace(random), random.nextInt(3_000), random);
    Segment segment = Segment.of(drops);
    segment.check();
    assertThat(segment.drops()).isEqualTo(drops.size());
    assertThat(expand(segment)).isEqualTo(drops.select(ZOrder.of(drops)));
  }

  @Test
  void keepsTheExtremesOfRange() {
    var drops =
        Points.of(
            Space.EUCLIDEAN_2,
            -1e18,
            1e-100,
            1e18,
            -1e18,
            0,
            Math.nextUp(1e-100),
            0,
            1e-100,
            0.1,
            1e18);
    assertThat(expand(Segment.of(drops))).isEqualTo(drops.select(ZOrder.of(drops)));
  }

  @Property(seed = "2", tries = 100)
  void aMergeHasTheBytesOfTheUnion(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    Points a = Shapes.awkward(space, random.nextInt(2_000), random);
    Points b = Shapes.awkward(space, random.nextInt(2_000), random);
    Segment merged = Segment.of(space, List.of(Segment.of(a), Segment.of(b), Segment.of(a)));
    assertThat(merged.bytes().mismatch(Segment.of(b.concat(a).concat(a)).bytes())).isEqualTo(-1);
  }

  @Property(seed = "3", tries = 60)
  void pagesOfAnyNumberOfPartsAddUpToTheUnion(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    var parts = new ArrayList<Segment>();
    var union = new Points.Builder(space);
    for (int part = random.nextInt(20); part > 0; part--) {
      Points drops = Shapes.awkward(space, random.nextInt(400), random);
      for (int copy = random.nextInt(3); copy > 0; copy--) {
        parts.add(Segment.of(drops));
        union.addAll(drops);
      }
    }
    int pagePlaces = 1 + random.nextInt(300);
    var paged = new Points.Builder(space);
    Points page = expand(Segment.page(space, parts, Optional.empty(), pagePlaces));
    while (!page.isEmpty()) {
      paged.addAll(page);
      Points full = page;
      long places =
          IntStream.range(0, page.size()).mapToObj(drop -> full.select(drop)).distinct().count();
      page = expand(Segment.page(space, parts, Optional.of(page.at(page.size() - 1)), pagePlaces));
      assertThat(places).isBetween(page.isEmpty() ? 1L : pagePlaces, (long) pagePlaces);
    }
    assertThat(paged.build()).isEqualTo(expand(Segment.of(union.build())));
  }

  @Test
  void noticesAFlipInAnyByteAndAnyTruncation() {
    byte[] bytes =
        Segment.of(Shapes.awkward(Space.GEO, 400, new SplittableRandom(3)))
            .bytes()
            .toArray(JAVA_BYTE);
    for (int at = 0; at < bytes.length; at++) {
      byte[] flipped = bytes.clone();
      flipped[at] = (byte) (flipped[at] ^ (1 << (at % 8)));
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(bytes, at))) {
        assertThatThrownBy(() -> Segment.open(MemorySegment.ofArray(damaged)).check())
            .isInstanceOf(DamagedSegmentException.class);
      }
    }
  }

  private static Points expand(Segment segment) {
    var drops = new Points.Builder(segment.space());
    for (PlaceCursor places = segment.places(); places.next(); ) {
      for (long copy = 0; copy < places.count(); copy++) {
        drops.add(places.coordinates(), places.offset());
      }
    }
    return drops.build();
  }

  /// Its checksums are right, as they would be after a fault of the writer.
  @Test
  void aMergeRefusesASegmentWhosePlacesAreOutOfOrder() {
    var bytes = new ByteArrayOutputStream();
    var writer =
        new SegmentWriter(
            Space.EUCLIDEAN_2, false, (chunk, length) -> bytes.write(chunk, 0, length));
    for (double x : new double[] {1, 3, 2, 4}) {
      writer.add(new double[] {x, 1}, 0, 1, Weights.UNIT);
    }
    writer.finish();
    Segment forged = Segment.open(MemorySegment.ofArray(bytes.toByteArray()));

    assertThatThrownBy(() -> Segment.of(Space.EUCLIDEAN_2, List.of(forged)))
        .isInstanceOf(DamagedSegmentException.class)
        .hasMessageContaining("out of order");
  }
}
