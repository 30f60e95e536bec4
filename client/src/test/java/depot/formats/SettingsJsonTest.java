package depot.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Question;
import depot.plan.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

class SettingsJsonTest {
  private static final Question FULL =
      Question.of(3, 2)
          .withFixed(Points.of(Space.GEO, 1, 2))
          .withFrom(Points.of(Space.GEO, 3, 4))
          .withMaxMoved(0)
          .withName("a")
          .withThreads(2)
          .withAllowPartial(true);

  @Test
  void aQuestionHasTheBytesThatRequestIdsHash() {
    assertThat(new String(QuestionJson.write(FULL), UTF_8))
        .isEqualTo(
            """
            {"k":3,"seconds":2.0,"factor":1.0,"epsilon":0.1,"sites":"anywhere","allowPartial":true,\
            "fresh":false,"oneRound":false,"threads":2,"name":"a","maxMoved":0,"space":"geo",\
            "from":[[3.0,4.0]],"fixed":[[1.0,2.0]]}\
            """);
    assertThat(QuestionJson.read(QuestionJson.write(FULL))).isEqualTo(FULL);
  }

  @Test
  void aDefaultIsTheSameAsNoValue() {
    assertThat(Question.sites(3).withMaxMoved(Question.MAX_SITES).withSeconds(10))
        .isEqualTo(Question.sites(3));
    assertThat(SettingsJson.text(FULL.settings().ofSeries())).isEmpty();
  }

  @Test
  void placesAreListedForAPurgeAndNotForALog() {
    assertThat(FULL.settings().places()).containsExactly(Points.of(Space.GEO, 3, 4));
    assertThat(FULL.settings().toString()).contains("from=1 sites").doesNotContain("4.0");
  }

  @Test
  void theSchemaHasEachSettingWithItsLimits() {
    ObjectNode properties = JsonValue.JSON.createObjectNode();
    SettingsJson.describe(properties);

    assertThat(properties).hasSameSizeAs(Settings.declared());
    assertThat(properties).allMatch(it -> !it.get("description").asString().isEmpty());
    assertThat(properties.get("epsilon").toString())
        .startsWith("{\"type\":\"number\",\"minimum\":0.0001,\"maximum\":100,\"default\":0.1,");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "epsilon": 0    | epsilon must be from 0.0001 to 100, not 0.0
          "factor": 0.5   | factor must be at least 1, not 0.5
          "maxMoved": -1  | maxMoved must be from 0 to 100000, not -1
          "name": "a b"   | name must be 1 to 64 letters, digits, dots, dashes and underscores, not a b
          """)
  void aValueOutOfRangeIsRefused(String field, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> QuestionJson.read("{\"k\": 1, %s}".formatted(field).getBytes(UTF_8)))
        .withMessage(message);
  }
}
