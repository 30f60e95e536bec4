package depot.lab.faults.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.CertificateCsv;
import depot.formats.PlanJson;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.SiteLabel;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/// A made-up history of two partitions, one exchange a second. Each batch is one drop on the x
/// axis, and each plan has one site, at the origin.
final class HistoryBuilder {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final long SECOND = 1_000_000;

  final ClockDrift.Recorder drift = new ClockDrift.Recorder();
  final List<History.Span> wrongClocks = new ArrayList<>();
  private final List<HttpExchangeRecord> exchanges = new ArrayList<>();

  /// Partition 0 has a drop at -1, and partition 1 drops at 2 and 10.
  HistoryBuilder() {
    save(0, "a", -1, 1).save(1, "b", 2, 1).save(1, "c", 10, 2);
  }

  HistoryBuilder save(int partition, String id, double x, long version) {
    String receipt = "{\"partition\":%d,\"version\":%d,\"drops\":1}".formatted(partition, version);
    return put(partition, id, x, 200, receipt);
  }

  HistoryBuilder put(int partition, String id, double x, int status, String response) {
    String target = "/v1/partitions/%d/batches/%s".formatted(partition, id);
    return add("PUT", target, "x,y\n" + x + ",0\n", status, response);
  }

  /// The plan that is true if partition 1 is at this version and its farthest drop at `x`.
  Plan plan(long id, long version, double x) {
    return Plan.builder(Question.of(1, 0), Points.of(PLANE, 0, 0), x * (1 + 1e-9))
        .id(id)
        .issuedAt(Instant.EPOCH.plusSeconds(exchanges.size()))
        .coverage(Coverage.of(new Coverage.Entry(0, 1, 1), new Coverage.Entry(1, version, version)))
        .certificate(
            new Certificate(Points.of(PLANE, -1, 0, x, 0), new long[] {1, 1}, (x + 1) / 2 - 1e-6))
        .statistics(
            new Plan.SiteStatistics(
                new double[] {x, 0}, 1, new long[] {1 + version}, new double[] {x * (1 + 1e-9)}))
        .publishedAt(Instant.EPOCH.plusSeconds(exchanges.size()))
        .labels(SiteLabel.numbered(1))
        .build();
  }

  HistoryBuilder ask(Plan plan) {
    return ask(PlanJson.toTree(plan)).certificate(plan.id(), plan.certificate());
  }

  HistoryBuilder ask(ObjectNode plan) {
    return ask("{\"k\":1}", plan);
  }

  HistoryBuilder ask(String question, ObjectNode plan) {
    return add("POST", "/v1/plans", question, 201, plan.toString());
  }

  HistoryBuilder certificate(long id, Certificate certificate) {
    CertificateCsv.files(certificate)
        .forEach((name, bytes) -> get(id + "/" + name, 200, new String(bytes, UTF_8)));
    return this;
  }

  HistoryBuilder get(String what, Plan plan) {
    return get(what, 200, PlanJson.toTree(plan).toString());
  }

  HistoryBuilder get(String what, int status, String response) {
    return add("GET", "/v1/plans/" + what, "", status, response);
  }

  /// Makes the last exchange begin before all others.
  HistoryBuilder askedLongAgo() {
    HttpExchangeRecord last = exchanges.removeLast();
    exchanges.add(
        new HttpExchangeRecord(
            "node",
            last.method(),
            last.target(),
            last.request(),
            0,
            last.endedMicros(),
            last.status(),
            last.response()));
    return this;
  }

  /// Reads the clocks every 10 ms for a minute. The time of day jumps at the given moment.
  HistoryBuilder clockJumps(double atSeconds, double bySeconds) {
    for (long micros = 0; micros < 60 * SECOND; micros += 10_000) {
      long ahead = micros < atSeconds * SECOND ? 0 : Math.round(bySeconds * SECOND);
      drift.add(new ClockDrift.Reading(micros, ahead));
    }
    return this;
  }

  History history() {
    return new History(PLANE, 2, Instant.EPOCH, drift.drift(), wrongClocks, exchanges);
  }

  List<Promise> broken() {
    return HistoryChecker.check(history()).violations().stream()
        .map(Violation::promise)
        .distinct()
        .toList();
  }

  private HistoryBuilder add(
      String method, String target, String request, int status, String response) {
    long sent = exchanges.size() * SECOND;
    exchanges.add(
        new HttpExchangeRecord(
            "node", method, target, request, sent, sent + SECOND / 2, status, response));
    return this;
  }
}
