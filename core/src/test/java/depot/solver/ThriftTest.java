package depot.solver;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Layout;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class ThriftTest {
  @Test
  void movesMustPayForThemselves() {
    var passed = new ArrayList<Double>();
    var thrift = new Thrift(layout(0, 110), layout -> passed.add(layout.radius()));
    thrift.accept(layout(20, 100));
    thrift.accept(layout(800, 99.8));
    thrift.accept(layout(25, 99.7));
    thrift.accept(layout(800, 98.7));
    thrift.accept(layout(1_000, 97));
    assertThat(passed).containsExactly(100.0, 99.7, 97.0);
  }

  /// A thousand sites in a row, of which some have left it.
  private static Layout layout(int moved, double radius) {
    var coordinates = new double[2_000];
    for (int site = 0; site < 1_000; site++) {
      coordinates[2 * site] = 200 * site;
      coordinates[2 * site + 1] = site < moved ? 50 : 0;
    }
    return new Layout(Points.of(Space.EUCLIDEAN_2, coordinates), radius);
  }
}
