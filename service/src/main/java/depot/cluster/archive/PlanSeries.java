package depot.cluster.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.RuleJson;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.plan.ByRoad;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.Siting;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/// Names a series: the plans of which each starts from the last, and keeps its sites' ids. They
/// have the same k, rules, siting, fixed depots, partitions, polygons and months of the year. What
/// may change from one to the next, such as the time limit or the ends of a window, is not part of
/// the name.
///
/// The name is 128 bits of an HMAC, so different series do not share one, and without the cluster's
/// key it confirms no guess at a depot's address. The catalog keeps it only with the plans.
///
/// Catalogs hold these names, so the encoding may not change. Each part has a tag and a length, and
/// one that a question lacks adds nothing: a new part with a new tag leaves older names as they
/// are.
final class PlanSeries {
  private static final String PREFIX = "series ";

  /// A listing of plans tells by this that a radius is in seconds.
  static final String PREFIX_BY_ROAD = PREFIX + "by road ";

  private static final String ALGORITHM = "HmacSHA256";
  private static final int NAME_BYTES = 16;

  private final Mac mac;

  private PlanSeries(String key) {
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key.getBytes(UTF_8), ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every Java platform has " + ALGORITHM, e);
    }
  }

  static String nameOf(Question question, String key) {
    var series = new PlanSeries(key);
    series.add('k', question.k());
    switch (question.siting()) {
      case Siting.Anywhere _ -> {}
      case Siting.AtDrops _ -> series.add('d');
      case Siting.Among among -> series.add('c', among.candidates());
    }
    Points fixed = question.fixed();
    if (fixed != null) {
      series.add('f', fixed);
    }
    Scope scope = question.scope();
    scope.only().forEach(partition -> series.add('p', partition));
    series.add('w', scope.within());
    series.add('x', scope.exclude());
    scope.window().months().forEach(month -> series.add('m', month));
    String rules = RuleJson.text(question.rules());
    if (!rules.isEmpty()) {
      series.add('u', rules.chars().asDoubleStream().toArray());
    }
    String prefix = question.rules().find(ByRoad.class).isPresent() ? PREFIX_BY_ROAD : PREFIX;
    return prefix + HexFormat.of().formatHex(series.mac.doFinal(), 0, NAME_BYTES);
  }

  /// Whether a [PlanHeader#subject] is such a name, and not a `Level4Subject`.
  static boolean isName(String subject) {
    return subject.startsWith(PREFIX);
  }

  private void add(char tag, List<Polygon> polygons) {
    for (Polygon polygon : polygons) {
      add(tag);
      polygon.rings().forEach(ring -> add('r', ring));
    }
  }

  private void add(char tag, Points points) {
    add(tag, points.coordinates());
  }

  private void add(char tag, double... values) {
    var bytes = ByteBuffer.allocate(1 + Integer.BYTES + Double.BYTES * values.length);
    bytes.put((byte) tag).putInt(values.length).asDoubleBuffer().put(values);
    mac.update(bytes.array());
  }
}
