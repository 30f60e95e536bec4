package depot.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.geometry.Space;
import depot.plan.Question;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A question that no planner could read, or whose plan could not be stored, is refused at once.
class QuestionSizeTest {
  private static final String POINT = "[40,-100]";

  @Test
  void theNameOfAColumnCountsOnceForEachSite() {
    String column = "{\"%s\":%s}".formatted("n".repeat(45_000), array("\"x\"", 50_000));
    String points = array(POINT, 50_000);
    assertRefused("{\"score\":%s,\"columns\":{\"fixed\":%s}}".formatted(points, column), "56 MiB");
    assertRefused(
        "{\"k\":9000,\"sites\":%s,\"columns\":{\"sites\":%s}}".formatted(points, column), "56 MiB");
  }

  @Test
  void theDepotsCountOnceForEachValueOfK() {
    String depots = array(POINT, Question.MAX_SITES);
    assertRefused("{\"k\":[1,2,3,4,5],\"fixed\":%s}".formatted(depots), "56 MiB");
    assertThat(parse("{\"k\":100000,\"fixed\":%s}".formatted(depots)).k()).isEqualTo(100_000);
  }

  @Test
  void aTableThatIsTooLargeOnceItIsFilledInIsRefused() {
    String depots =
        IntStream.range(0, 100_000)
            .mapToObj(i -> "{\"lat\":40,\"lon\":-100,\"c%s\":\"x\"}".formatted(i % 9))
            .collect(joining(","));
    assertRefused("{\"score\":[" + depots + "]}", "1200000 JSON tokens");
  }

  private static void assertRefused(String question, String limit) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parse(question))
        .withMessageContaining(limit);
  }

  private static Question parse(String question) {
    return RequestRoutes.parse(question.getBytes(UTF_8), Space.GEO);
  }

  private static String array(String value, int count) {
    return "[" + String.join(",", Collections.nCopies(count, value)) + "]";
  }
}
