package depot.server.api;

import depot.cluster.membership.ClusterStatus;
import depot.cluster.membership.MissingPartitions;
import depot.cluster.rpc.Timeouts;
import depot.search.Deadline;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/// The cluster's status as metrics, on the catalog's leader alone, since a status asks every node.
/// A scrape never waits: it gets the last status, and has an old one renewed in the background.
final class StatusMetrics {
  private static final Duration LIFETIME = Duration.ofSeconds(30);
  private static final List<String> STATES =
      List.of("forming", "healthy", "degraded", "unavailable");

  private final BooleanSupplier leadsCatalog;
  private final Supplier<ClusterStatus> survey;
  private Optional<ClusterStatus> last = Optional.empty();
  private Deadline expiry = Timeouts.after(Duration.ZERO);
  private boolean renewing;

  StatusMetrics(BooleanSupplier leadsCatalog, Supplier<ClusterStatus> survey) {
    this.leadsCatalog = leadsCatalog;
    this.survey = survey;
  }

  void addTo(PrometheusRegistry metrics) {
    GaugeWithCallback.builder()
        .name("depot_status_state")
        .help("1 for the state of the cluster's status")
        .labelNames("state")
        .callback(sample ->
            STATES.forEach(state ->
                current(it -> it.state().equals(state) ? 1 : 0)
                    .ifPresent(value -> sample.call(value, state))))
        .register(metrics);
    gauge(metrics, "problems", "The problems that the status lists", it -> it.problems().size());
    gauge(
        metrics,
        "missing_copies",
        "The copies that partitions, the catalog and plans lack",
        it ->
            it.groups().mapToLong(group -> group.missingCopies().orElse(0L)).sum()
                + it.plans().map(plans -> plans.missingCopies()).orElse(0L));
    gauge(
        metrics,
        "partitions_with_losses",
        "The partitions that have lost recorded changes",
        it -> it.missingFor(MissingPartitions.Cause.LOSS).size());
    gauge(
        metrics,
        "lost_plans",
        "The plans of which no sound copy is left",
        it -> it.plans().map(plans -> plans.lost().size()).orElse(0));
    gauge(metrics, "open_loads", "The loads that are not complete", it -> it.openLoads().size());
  }

  private void gauge(
      PrometheusRegistry metrics, String name, String help, ToLongFunction<ClusterStatus> value) {
    GaugeWithCallback.builder()
        .name("depot_status_" + name)
        .help(help)
        .callback(sample -> current(value).ifPresent(sample::call))
        .register(metrics);
  }

  /// Empty unless this node leads, and NaN until its first status has come.
  private synchronized OptionalDouble current(ToLongFunction<ClusterStatus> value) {
    if (!leadsCatalog.getAsBoolean()) {
      last = Optional.empty();
      return OptionalDouble.empty();
    }
    if (!renewing && (last.isEmpty() || expiry.passed())) {
      renewing = true;
      Thread.startVirtualThread(this::renew);
    }
    return OptionalDouble.of(last.map(it -> (double) value.applyAsLong(it)).orElse(Double.NaN));
  }

  private void renew() {
    Optional<ClusterStatus> status = Optional.empty();
    try {
      status = Optional.of(survey.get());
    } finally {
      keep(status);
    }
  }

  private synchronized void keep(Optional<ClusterStatus> status) {
    last = status;
    expiry = Timeouts.after(LIFETIME);
    renewing = false;
  }
}
