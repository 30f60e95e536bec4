package depot.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.files.PolygonValidator;
import depot.formats.GeoJsonPolygons;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.util.List;
import org.junit.jupiter.api.Test;

class PolygonsOverHttpTest {
  private static final Polygon NOISY = Polygon.rectangle(179, -17, 180.00000000000006, -16);
  private static final Polygon ON_MERIDIAN = Polygon.rectangle(179, -17, 180, -16);

  @Test
  void aQuestionsBorderARoundingErrorBeyondTheMeridianIsOnIt() {
    Polygon beyond = Polygon.rectangle(179, -17, 180.001, -16);

    assertThat(within(NOISY, Space.GEO)).containsExactly(ON_MERIDIAN);
    assertThat(within(NOISY, Space.EUCLIDEAN_2)).containsExactly(NOISY);
    assertThat(within(beyond, Space.GEO)).containsExactly(beyond);
  }

  @Test
  void soIsThatOfAnErasure() {
    byte[] body = GeoJsonPolygons.write(List.of(NOISY));

    assertThat(GeoJsonPolygons.read("the body", body, new PolygonValidator(Space.GEO)))
        .containsExactly(ON_MERIDIAN);
  }

  private static List<Polygon> within(Polygon area, Space space) {
    String question = "{\"k\": 1, \"within\": %s}".formatted(GeoJsonPolygons.toTree(List.of(area)));
    return RequestRoutes.parse(question.getBytes(UTF_8), space).scope().within();
  }
}
