package depot.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.Siting;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlanSeriesTest {
  private static final Question PLAIN = Question.sites(20);
  private static final Points SHELL = Points.of(Space.EUCLIDEAN_2, 0, 0, 9, 0, 9, 9, 0, 0);
  private static final Points HOLE = Points.of(Space.EUCLIDEAN_2, 5, 1, 6, 1, 6, 2, 5, 1);

  /// Catalogs hold these names. They were computed with Python's `hmac`, from the encoding alone.
  @Test
  void namesNeverChange() {
    Question full =
        PLAIN
            .withCandidates(SHELL)
            .withFixed(HOLE)
            .withScope(new Scope(List.of(1, 2), polygon(SHELL, HOLE), polygon(HOLE)));

    assertThat(nameOf(PLAIN)).isEqualTo("series 9dee766f20a4042b12a3f5a18af579a3");
    assertThat(nameOf(PLAIN.withSiting(Siting.AT_DROPS)))
        .isEqualTo("series 7ea4bcca1d09e1c01cb7cf3e03169e31");
    assertThat(nameOf(full)).isEqualTo("series 7c43cbae0c189eb426c316a6e3de53d4");
  }

  @Test
  void eachConstraintAndEachKeyGivesAnotherName() {
    var twoPolygons = List.of(new Polygon(List.of(SHELL)), new Polygon(List.of(HOLE)));
    Stream<Question> scoped =
        Stream.of(
                new Scope(List.of(1, 2), List.of(), List.of()),
                new Scope(List.of(0, 33), List.of(), List.of()),
                new Scope(List.of(), polygon(SHELL, HOLE), List.of()),
                new Scope(List.of(), twoPolygons, List.of()),
                new Scope(List.of(), List.of(), twoPolygons),
                new Scope(List.of(), polygon(SHELL), polygon(HOLE)))
            .map(PLAIN::withScope);
    Stream<Question> others =
        Stream.of(PLAIN, Question.sites(21), PLAIN.withFixed(SHELL), PLAIN.withCandidates(SHELL));

    assertThat(Stream.concat(scoped, others).map(PlanSeriesTest::nameOf)).doesNotHaveDuplicates();
    assertThat(PlanSeries.nameOf(PLAIN, "another")).isNotEqualTo(nameOf(PLAIN));
    assertThat(nameOf(PLAIN.withName("nightly").withSeconds(3).withMaxMoved(2)))
        .isEqualTo(nameOf(PLAIN));
  }

  @Test
  void idsAfterARestoreAreLargeAndExactWhateverTheClockSays() {
    assertThat(Stream.of("1970", "2027", "2060", "9999"))
        .map(year ->
            IdCeilings.draw(Instant.parse(year + "-06-01T00:00:00Z"), 0, new SplittableRandom(1)))
        .allSatisfy(ids -> {
          assertThat(ids.plan()).isBetween(10_000_000_000_000L, 1L << 53);
          assertThat(ids.site()).isBetween(100_000_000_000_000L, 990_000_000_000_000L);
        });
  }

  private static List<Polygon> polygon(Points... rings) {
    return List.of(new Polygon(List.of(rings)));
  }

  private static String nameOf(Question question) {
    return PlanSeries.nameOf(question, "key");
  }
}
