package depot.lab.faults.traffic;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.lab.faults.traffic.RecordingClient.Request;
import depot.workload.Workload;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import tools.jackson.databind.node.ObjectNode;

/// Lives through many nights. Each saves drops with dates and weights, asks for a sliding window
/// and for another, and lets the oldest month expire. Each also has a remote drop, on which
/// certificates rest until it leaves the window.
final class DatedTraffic {
  private static final LocalDate FIRST_NIGHT = LocalDate.of(1972, 1, 1);

  /// No month may expire before it has ended.
  private static final int MAX_NIGHTS = 2_800;

  private static final int DAYS_PER_NIGHT = 7;
  private static final int WINDOW_DAYS = 40;
  private static final int KEPT_DAYS = 50;
  private static final int MAX_DAYS_LATE = 20;
  private static final int USUAL_DROPS = 60;
  private static final int SITES = 4;
  private static final String COLUMNS = "?weightColumn=weight&dateColumn=date";

  private final RecordingClient clients;
  private final WriteTraffic writers;
  private final PlanTraffic planners;
  private final Workload workload;
  private final List<Request> batches = new ArrayList<>();

  DatedTraffic(
      RecordingClient clients, WriteTraffic writers, PlanTraffic planners, Workload workload) {
    this.clients = clients;
    this.writers = writers;
    this.planners = planners;
    this.workload = workload;
  }

  /// One at a time, so that no batch is first sent after its month has expired.
  void nextNight(SplittableRandom random) throws InterruptedException {
    int night = batches.size();
    LocalDate today = FIRST_NIGHT.plusDays((long) DAYS_PER_NIGHT * Math.min(night, MAX_NIGHTS));
    batches.add(batch(night, today, random));
    send(batches.getLast(), random);

    YearMonth kept = YearMonth.from(today.minusDays(KEPT_DAYS));
    if (kept.isAfter(YearMonth.from(today.minusDays(KEPT_DAYS + DAYS_PER_NIGHT)))) {
      for (int partition = 0; partition < workload.partitions(); partition++) {
        send(
            new Request(
                "PUT",
                "/v1/partitions/%d/expiries/%s".formatted(partition, kept),
                "",
                WriteTraffic.ATTEMPT_TIMEOUT),
            random);
      }
    }
    // Some or all of its drops may have expired.
    Request old = batches.get(Math.max(0, night - random.nextInt(2 * KEPT_DAYS / DAYS_PER_NIGHT)));
    clients.send(clients.anyNode(random), old);
    if (random.nextInt(4) == 0) {
      send(
          new Request("POST", old.target().replace("?", "/retract?"), old.body(), old.timeout()),
          random);
    }

    ObjectNode sliding = window(today.minusDays(WINDOW_DAYS), "exclude", random);
    planners.ask(clients.answeringNode(random), sliding.put("name", "sliding"), random);
    LocalDate since = today.minusDays(random.nextInt(2 * KEPT_DAYS));
    ObjectNode other =
        window(since, "include", random)
            .put("until", since.plusDays(random.nextInt(WINDOW_DAYS)).toString());
    if (random.nextInt(3) == 0) {
      other.putArray("months").add(since.getMonthValue());
    }
    planners.ask(clients.answeringNode(random), other, random);
  }

  private static ObjectNode window(LocalDate since, String undated, SplittableRandom random) {
    return PlanTraffic.question(SITES, random.nextInt(8) == 0 ? 0.5 : 0)
        .put("since", since.toString())
        .put("undated", undated)
        .put("allowPartial", random.nextBoolean());
  }

  private Request batch(int night, LocalDate today, SplittableRandom random) {
    int partition = random.nextInt(workload.partitions());
    Points drops = remotePlace(night).concat(writers.repeated(partition, USUAL_DROPS, random));
    Request plain = WriteTraffic.put(partition, "night-" + night, drops);
    List<String> lines = plain.body().lines().toList();
    var body = new StringBuilder(lines.getFirst()).append(",weight,date\n");
    for (String row : lines.subList(1, lines.size())) {
      body.append(
          "%s,%s,%s\n"
              .formatted(
                  row,
                  Weights.decimal(random.nextInt(1, 9_000)),
                  today.minusDays(random.nextInt(MAX_DAYS_LATE))));
    }
    return new Request("PUT", plain.target() + COLUMNS, body.toString(), plain.timeout());
  }

  /// Far from the usual drops, and unevenly far from those of other nights.
  private Points remotePlace(int night) {
    int position = night * night % 359;
    if (workload.space() == Space.GEO) {
      return Points.of(Space.GEO, -65, position - 179);
    }
    var coordinates = new double[workload.space().axes()];
    coordinates[0] = -position;
    coordinates[1] = -50;
    return new Points(workload.space(), coordinates);
  }

  private void send(Request request, SplittableRandom random) throws InterruptedException {
    writers.remember(request);
    clients.sendUntilAnswered(request, () -> clients.anyNode(random));
  }
}
