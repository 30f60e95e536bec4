package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import depot.cluster.TestCluster;
import depot.formats.PlanFiles;
import depot.plan.Plan;
import depot.plan.SiteLabel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// What-ifs on a cluster whose drops change after their base plan. Each is verified.
class WhatIfsIT {
  @TempDir private Path directory;
  private int plans;

  @Test
  void aBaseServesAcrossSplitsLateDropsAnErasureAndARestoreUntilAPurge() throws Exception {
    Path drops = directory.resolve("drops");
    depot("generate", "courier", "--points=30000", "--partitions=2", "--seed=1", "--out", drops)
        .exits(0);
    Plan base;
    try (TestCluster cluster = start("first")) {
      on(cluster, "ingest", drops).exits(0);
      base = plan(cluster, "-k=40", "--seconds=1");
      Path saved = lastPlan();
      cluster.split(0, 2);
      on(cluster, "ingest", file("late.csv", "lat,lon\n10,10\n"), "--partition=0", "--load=late")
          .exits(0);

      Plan pinned = plan(cluster, "-k=39", "--fixed", file("plot.csv", "lat,lon\n40,-100\n"));
      assertThat(baseOf(pinned)).isEqualTo(base.id());
      assertThat(pinned.lowerBound()).isGreaterThanOrEqualTo(base.lowerBound());
      assertThat(ids(pinned)).filteredOn(ids(base)::contains).hasSizeGreaterThan(15);

      Plan closed = plan(cluster, "--close", ids(base).get(7), "--base-plan", saved);
      assertThat(closed.k()).isEqualTo(39);
      assertThat(ids(closed)).doesNotContain(ids(base).get(7));
      assertThat(ask(cluster, "--close=999999").err()).contains("no site with the id 999999");
      assertThat(ask(cluster, "-k=3", "--base-plan=999").err()).contains("no plan 999");
      on(cluster, "backups", "take").exits(0);
    }
    try (TestCluster cluster = start("second")) {
      on(cluster, "backups", "restore", "--take-over").exits(0);
      assertThat(baseOf(plan(cluster, "-k=41"))).isEqualTo(base.id());

      double[] row = base.certificate().rows().at(0);
      String square =
          "{\"type\": \"Polygon\", \"coordinates\": [[[%1$s, %2$s], [%3$s, %2$s], [%3$s, %4$s], [%1$s, %4$s], [%1$s, %2$s]]]}"
              .formatted(row[1] - 1e-3, row[0] - 1e-3, row[1] + 1e-3, row[0] + 1e-3);
      on(cluster, "erase", "--within", file("plot.geojson", square)).exits(0);
      assertThat(baseOf(plan(cluster, "-k=38"))).isEqualTo(base.id());

      on(cluster, "purge").exits(0);
      assertThat(ask(cluster, "-k=37", "--base-plan", base.id()).err()).contains("no plan");
      assertThat(plan(cluster, "-k=37").base()).isNull();
    }
  }

  private TestCluster start(String name) throws IOException {
    return TestCluster.up(
        directory.resolve(name),
        3,
        2,
        "--",
        "--backup-store=" + Files.createDirectories(directory.resolve("store")),
        "--backup-every-hours=0");
  }

  private Plan plan(TestCluster cluster, Object... options) throws IOException {
    ask(cluster, options).exits(0);
    on(cluster, "verify", lastPlan()).exits(0);
    return PlanFiles.read(lastPlan());
  }

  private CommandRun ask(TestCluster cluster, Object... options) {
    plans++;
    boolean timed = Stream.of(options).anyMatch(it -> it.toString().startsWith("--seconds"));
    return on(
        cluster,
        Stream.of(
                List.of("plan", "--out", lastPlan()),
                timed ? List.of() : List.of("--seconds=0.3"),
                List.of(options))
            .flatMap(List::stream)
            .toArray());
  }

  private static CommandRun on(TestCluster cluster, Object... arguments) {
    return depot(Stream.concat(Stream.of(arguments), Stream.of("--url", cluster.url())).toArray());
  }

  private Path lastPlan() {
    return directory.resolve("plan-" + plans);
  }

  private Path file(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private static long baseOf(Plan plan) {
    return Objects.requireNonNull(plan.base()).id();
  }

  private static List<Long> ids(Plan plan) {
    return plan.labels().stream().map(SiteLabel::id).toList();
  }
}
