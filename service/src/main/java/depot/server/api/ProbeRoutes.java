package depot.server.api;

import depot.cluster.archive.PlanHeader;
import depot.cluster.archive.Requester;
import depot.cluster.backup.Backups;
import depot.cluster.catalog.Topology;
import depot.cluster.jobs.NightlyScheduler;
import depot.cluster.jobs.PlanJobRunner;
import depot.cluster.jobs.PlanJobServer;
import depot.cluster.membership.NodeReport;
import depot.cluster.membership.NodeReporter;
import depot.cluster.membership.PartitionLifecycle.Contents;
import depot.cluster.tls.NodeTls;
import depot.raft.ReplicaStatus.Phase;
import depot.runtime.Release;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.Permission;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import depot.spatial.Rounding;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// `/healthz`, `/readyz` and `/metrics`: this node alone, but for [StatusMetrics]. None waits for
/// the network.
public final class ProbeRoutes {
  private final PrometheusRegistry metrics;
  private final Supplier<Optional<String>> problem;
  private volatile Supplier<Map<Requester, PlanHeader>> lastPlans = Map::of;

  /// @param problem supplies the reason why the node is not ready
  public ProbeRoutes(PrometheusRegistry metrics, Supplier<Optional<String>> problem) {
    this.metrics = metrics;
    this.problem = problem;
    Runtime runtime = Runtime.getRuntime();
    gauge("depot_ready", "1 if /readyz succeeds", () -> problem.get().isEmpty() ? 1 : 0);
    gauge(
        "depot_heap_used_bytes",
        "Heap in use",
        () -> (double) (runtime.totalMemory() - runtime.freeMemory()));
    gauge("depot_heap_limit_bytes", "The maximum heap size", () -> (double) runtime.maxMemory());
    Info.builder()
        .name("depot_build")
        .help("The release that this node runs")
        .labelNames("version")
        .register(metrics)
        .addLabelValues(Release.VERSION);
  }

  public void addTo(Router router) {
    router
        .get("/healthz", _ -> HttpReply.json(200, Map.of("status", "alive")))
        .get("/readyz", _ -> readiness())
        .get("/metrics", this::scrape);
  }

  /// Adds the metrics of a node that has found its cluster.
  public void measure(Topology topology, NodeReporter reports) {
    new StatusMetrics(reports::leadsCatalog, reports::cluster).addTo(metrics);
    gauge("depot_map_epoch", "The epoch of this node's map", () -> (double) topology.map().epoch());
    gauge(
        "depot_groups",
        "The open shards and the catalog, each of which should have a leader",
        () -> topology.map().openShards().size() + 1);
    gauge(
        "depot_drops",
        "The drops of the partitions led here",
        () -> sum(reports.own(), phase -> phase == Phase.LEADING, Contents::drops));
    gauge(
        "depot_stored_bytes",
        "The size of the drops on this node's disk",
        () -> sum(reports.own(), _ -> true, Contents::bytes));
    gauge(
        "depot_disk_free_bytes",
        "Free space on this node's disk",
        () -> (double) reports.own().diskFreeBytes());
    gauge(
        "depot_follower_lag_entries",
        "The greatest lag of a follower in the groups led here",
        () -> (double) greatestLag(reports.own()));
    GaugeWithCallback.builder()
        .name("depot_replicas")
        .help("Replicas on this node")
        .labelNames("phase")
        .callback(sample ->
            reports.own().replicas().stream()
                .collect(
                    Collectors.groupingBy(it -> it.status().phase().name(), Collectors.counting()))
                .forEach((phase, count) ->
                    sample.call(count.doubleValue(), phase.toLowerCase(Locale.ROOT))))
        .register(metrics);
  }

  /// Adds the metrics of a planner.
  public void measure(PlanJobServer jobs, PlanJobRunner runner) {
    gauge("depot_requests_running", "Questions being answered here", () -> count(jobs, true));
    gauge("depot_requests_queued", "Questions waiting here", () -> count(jobs, false));
    lastPlans = runner::lastPlans;
  }

  /// A what-if can be chosen so that its radius locates a drop, so its figures are only for those
  /// who may read it.
  private Stream<GaugeSnapshot> planGauges(HttpCall call) {
    Map<Requester, PlanHeader> all = lastPlans.get();
    var shown = new TreeMap<>(all);
    shown
        .entrySet()
        .removeIf(it -> it.getKey() != Requester.SCHEDULE && !mayRead(call, it.getValue()));
    return Stream.of(
        planGauge("depot_plan_radius", "Its radius", shown, PlanHeader::radius),
        planGauge("depot_plan_lower_bound", "Its lower bound", shown, PlanHeader::lowerBound),
        planGauge(
            "depot_plan_factor",
            "Its proved factor",
            shown,
            it -> Rounding.factorUp(it.radius(), it.lowerBound())),
        planGauge(
            "depot_plan_issued_timestamp_seconds",
            "When it was issued",
            all,
            it -> (double) it.issuedAt().getEpochSecond()));
  }

  private static boolean mayRead(HttpCall call, PlanHeader plan) {
    return call.readablePlanNames()
        .map(names ->
            call.has(Permission.READ) && plan.name() != null && names.contains(plan.name()))
        .orElse(true);
  }

  private static double count(PlanJobServer jobs, boolean running) {
    return (double)
        Stream.of(jobs.openRequests()).filter(it -> it.threads() > 0 == running).count();
  }

  private static GaugeSnapshot planGauge(
      String name,
      String help,
      Map<Requester, PlanHeader> plans,
      ToDoubleFunction<PlanHeader> value) {
    var gauge =
        GaugeSnapshot.builder()
            .name(name)
            .help("This planner's last plan of k sites for each kind of requester: " + help);
    plans.forEach((requester, plan) ->
        gauge.dataPoint(
            GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(Labels.of("requester", requester.name().toLowerCase(Locale.ROOT)))
                .value(value.applyAsDouble(plan))
                .build()));
    return gauge.build();
  }

  public void measure(NightlyScheduler nightly) {
    gauge(
        "depot_nightly_overdue_seconds",
        "Seconds since an unanswered nightly question was due",
        nightly::overdueSeconds);
  }

  public void measure(Backups backups) {
    gauge(
        "depot_backups_failing",
        "1 if this node keeps the schedule of backups, and that fails",
        () -> backups.problem().isPresent() ? 1 : 0);
  }

  public void measure(NodeTls tls) {
    gauge(
        "depot_tls_expiry_timestamp_seconds",
        "When the certificate in use expires",
        () -> (double) tls.expiry().getEpochSecond());
    gauge(
        "depot_tls_ca_expiry_timestamp_seconds",
        "When its CA, or an intermediate, expires",
        () -> (double) tls.issuersExpiry().getEpochSecond());
    gauge(
        "depot_tls_files_ok",
        "0 if the TLS files on disk are invalid or have expired",
        () -> tls.problem().isEmpty() ? 1 : 0);
  }

  private static double sum(
      NodeReport report, Predicate<Phase> phases, ToLongFunction<Contents> amount) {
    return (double)
        report.replicas().stream()
            .filter(held -> phases.test(held.status().phase()))
            .flatMap(held -> held.contents().stream())
            .mapToLong(amount)
            .sum();
  }

  private static long greatestLag(NodeReport report) {
    return report.replicas().stream()
        .flatMap(held -> held.status().followers().stream())
        .mapToLong(follower -> follower.lagEntries())
        .max()
        .orElse(0);
  }

  private void gauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(sample -> sample.call(value.getAsDouble()))
        .register(metrics);
  }

  private HttpReply readiness() {
    return problem
        .get()
        .map(reason -> new ProblemException(503, reason).reply())
        .orElseGet(() -> HttpReply.json(200, Map.of("status", "ready")));
  }

  private HttpReply scrape(HttpCall call) throws IOException {
    var all =
        new MetricSnapshots(Stream.concat(metrics.scrape().stream(), planGauges(call)).toList());
    var text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, all);
    return HttpReply.of(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }
}
