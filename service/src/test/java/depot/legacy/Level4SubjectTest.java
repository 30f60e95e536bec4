package depot.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.Siting;
import java.util.List;
import org.junit.jupiter.api.Test;

/// The expected strings were printed by release 0.1.0. Its catalogs hold them, so they never
/// change.
class Level4SubjectTest {
  @Test
  void isWhatTheReleaseStored() {
    assertThat(questions().stream().map(Level4Subject::of))
        .containsExactly(
            "20 Anywhere[] 7840",
            "20 Anywhere[] 7840",
            "2000 AtDrops[] 7840",
            "20 Among[3 candidates] 92668b8a",
            "20 Anywhere[] e7f871b3",
            "20 Anywhere[] fb928fc1",
            "20 Anywhere[] f07e1",
            "20 Anywhere[] f07e1",
            "20 Anywhere[] 27d967e1",
            "20 Anywhere[] 639c3d41",
            "20 Among[3 candidates] ddfad4e3",
            "20 Anywhere[] 7840",
            "0 Anywhere[] e7f871b3",
            "0 Anywhere[] e7f871b3");
  }

  private static List<Question> questions() {
    Points depots = Points.of(Space.GEO, 40.71, -74.01, -33.87, 151.21);
    Points towns = Points.of(Space.GEO, 51.5, -0.12, 48.85, 2.35, 0, 0);
    Points shell = Points.of(Space.EUCLIDEAN_2, 0, 0, 9, 0, 9, 9, 0, 9, 0, 0);
    Points hole = Points.of(Space.EUCLIDEAN_2, 1, 1, 2, 1, 2, 2.5, 1, 1);
    var square = new Polygon(List.of(shell));
    var holed = new Polygon(List.of(shell, hole));
    Question plain = Question.sites(20);
    return List.of(
        plain,
        plain.withName("nightly").withSeconds(3).withMaxMoved(2),
        Question.sites(2_000).withSiting(Siting.AT_DROPS),
        plain.withCandidates(towns),
        plain.withFixed(depots),
        plain.withFixed(Points.of(Space.EUCLIDEAN_3, 1, -2, 3.5)),
        plain.withScope(new Scope(List.of(1, 2), List.of(), List.of())),
        plain.withScope(new Scope(List.of(0, 33), List.of(), List.of())),
        plain.withScope(new Scope(List.of(), List.of(holed), List.of())),
        plain.withScope(new Scope(List.of(), List.of(), List.of(square, holed))),
        plain
            .withCandidates(towns)
            .withFixed(depots)
            .withScope(new Scope(List.of(7), List.of(square), List.of(holed))),
        Question.sites(List.of(5, 20)),
        Question.fewestSites(5_000).withFixed(depots),
        Question.score(depots));
  }
}
