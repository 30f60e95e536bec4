package depot.spatial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongMapTest {
  private static final int KEYS = 20_000;

  @Test
  void threadsThatAddTheSameKeyAllGetOneValue() {
    var map = new LongMap<long[]>();

    List<long[]> given =
        IntStream.range(0, 8 * KEYS)
            .parallel()
            .mapToObj(n -> map.computeIfAbsent(key(n % KEYS), key -> new long[] {key}))
            .toList();

    assertThat(map.size()).isEqualTo(KEYS);
    assertThat(IntStream.range(0, given.size()))
        .allMatch(n -> given.get(n) == map.get(key(n % KEYS)) && given.get(n)[0] == key(n % KEYS));
    assertThat(map.get(key(KEYS))).isNull();
  }

  private static long key(int cell) {
    return (long) (cell / 100 - 50) << 32 | cell % 100;
  }
}
