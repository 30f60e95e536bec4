package depot.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.management.ThreadMXBean;
import depot.formats.QuestionJson;
import depot.geometry.Space;
import depot.plan.Question;
import java.lang.management.ManagementFactory;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A question is read, or refused, in bounded memory and time.
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostileQuestionsTest {
  private static final int VERTICES = 100_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 490})
  void nestingDoesNotMultiplyTheMemoryOfALongArray(int depth) {
    String polygon =
        "{\"type\":\"Feature\",\"geometry\":".repeat(depth)
            + polygon("[" + "0,".repeat(200_000) + "0]")
            + "}".repeat(depth);
    long before = allocatedBytes();
    assertThatIllegalArgumentException().isThrownBy(() -> read(polygon));
    assertThat(allocatedBytes() - before).isLessThan(60 << 20);
  }

  @Test
  void aPolygonThatWouldTakeMinutesToValidateIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(polygon(star(VERTICES))))
        .withMessageContainingAll("within.coordinates", "simplify");
  }

  @Test
  void theLimitOnValidationIsForAllPolygonsTogether() {
    String star = "[" + star(5_000) + "]";
    assertThat(read(polygon(star(5_000))).scope().within()).hasSize(1);
    String stars = IntStream.range(0, 20).mapToObj(_ -> star).collect(joining(","));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read("{\"type\":\"MultiPolygon\",\"coordinates\":[" + stars + "]}"))
        .withMessageContaining("simplify");
  }

  @Test
  void holesWithinEachOthersBoxesCountTowardsTheLimit() {
    assertThat(read(polygon(circle(100) + holes(1_000))).scope().within()).hasSize(1);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(polygon(circle(100) + holes(14_000))))
        .withMessageContaining("simplify");
  }

  @Test
  void theLargestOrdinaryPolygonsAreStillRead() {
    String comb =
        ring(
            VERTICES,
            i ->
                i < VERTICES - 3
                    ? position(i * 1e-3, i % 2)
                    : position(i == VERTICES - 3 ? 100 : 0, -1));
    for (String ring : new String[] {circle(VERTICES), comb}) {
      Question question = read(polygon(ring));
      assertThat(question.scope().within().getFirst().vertices()).isEqualTo(VERTICES);
      assertThat(QuestionJson.read(QuestionJson.write(question))).isEqualTo(question);
    }
  }

  private static Question read(String within) {
    return QuestionJson.read(
        ("{\"k\":1,\"within\":" + within + "}").getBytes(UTF_8), Space.GEO, new PolygonValidator());
  }

  private static String polygon(String rings) {
    return "{\"type\":\"Polygon\",\"coordinates\":[" + rings + "]}";
  }

  private static String star(int vertices) {
    return ring(vertices, i -> polar(i % 2 == 0 ? 0.5 : 25, i / (vertices - 1.0)));
  }

  private static String circle(int vertices) {
    return ring(vertices, i -> polar(25, i / (vertices - 1.0)));
  }

  /// Each is shaped like an L, and lies in the corner of the last.
  private static String holes(int count) {
    return IntStream.range(0, count)
        .mapToObj(hole -> {
          double outer = hole * 1e-3;
          double inner = outer + 5e-4;
          double[] x = {outer, 15, 15, inner, inner, outer};
          return "," + ring(7, i -> position(x[i], x[(6 - i) % 6]));
        })
        .collect(joining());
  }

  private static String ring(int vertices, IntFunction<String> position) {
    return IntStream.range(0, vertices)
        .mapToObj(i -> position.apply(i % (vertices - 1)))
        .collect(joining(",", "[", "]"));
  }

  private static String polar(double radius, double turns) {
    return position(radius * Math.cos(2 * Math.PI * turns), radius * Math.sin(2 * Math.PI * turns));
  }

  private static String position(double x, double y) {
    return "[" + x + "," + y + "]";
  }

  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }
}
