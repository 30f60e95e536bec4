package depot.spatial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongMapTest {
  private static final int KEYS = 20_000;

  @Test
  void threadsThatAddTheSameKeyAllGetOneValue() {
    var map = new LongMap<Object>();

    List<Object> given =
        IntStream.range(0, 8 * KEYS)
            .parallel()
            .mapToObj(n -> map.computeIfAbsent(key(n % KEYS), _ -> new Object()))
            .toList();

    assertThat(given.stream().distinct()).hasSize(KEYS);
    assertThat(map.size()).isEqualTo(KEYS);
    assertThat(IntStream.range(0, given.size()))
        .allMatch(n -> given.get(n).equals(map.get(key(n % KEYS))));
    assertThat(map.get(key(KEYS))).isNull();
  }

  private static long key(int cell) {
    return (long) (cell / 100 - 50) << 32 | cell % 100;
  }
}
