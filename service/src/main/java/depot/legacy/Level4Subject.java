package depot.legacy;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.Siting;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The subject under which format levels 1 to 4 store a question's plans: k, the siting, and a
/// 32-bit hash of the candidates, fixed depots, partitions and polygons.
///
/// Catalogs hold these strings, so every step is spelled out and none may change. Different
/// questions can share one.
public final class Level4Subject {
  private Level4Subject() {}

  public static String of(Question question) {
    Points candidates = question.siting() instanceof Siting.Among among ? among.candidates() : null;
    String siting =
        switch (question.siting()) {
          case Siting.Anywhere _ -> "Anywhere[]";
          case Siting.AtDrops _ -> "AtDrops[]";
          case Siting.Among among -> "Among[" + among.candidates().size() + " candidates]";
        };
    int hash =
        fold(1, IntStream.of(hash(candidates), hash(question.fixed()), hash(question.scope())));
    return question.k() + " " + siting + " " + Integer.toHexString(hash);
  }

  private static int hash(Scope scope) {
    int only = fold(1, scope.only().stream().mapToInt(Integer::intValue));
    return fold(0, IntStream.of(only, hash(scope.within()), hash(scope.exclude())));
  }

  private static int hash(List<Polygon> polygons) {
    return fold(
        1,
        polygons.stream()
            .mapToInt(polygon -> fold(1, polygon.rings().stream().mapToInt(Level4Subject::hash))));
  }

  private static int hash(@Nullable Points points) {
    return points == null
        ? 0
        : fold(
            1,
            IntStream.range(0, points.size())
                .flatMap(point -> Arrays.stream(points.at(point)).mapToInt(Double::hashCode)));
  }

  private static int fold(int seed, IntStream parts) {
    int hash = seed;
    for (int part : parts.toArray()) {
      hash = 31 * hash + part;
    }
    return hash;
  }
}
