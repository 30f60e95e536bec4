package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import depot.formats.PlanFiles;
import depot.plan.Plan;
import depot.plan.ShorterTrips;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShortenTripsCommandTest {
  private static final Path INPUTS =
      Path.of(System.getProperty("depot.root"), "service/src/test/resources/planner");
  private static final Path DROPS = INPUTS.resolve("ties-drops.csv");
  private static final String COUNTS = "--count-column=parcels";

  @TempDir Path out;

  /// One remote drop sets the radius, whichever plot stands beside North.
  @ParameterizedTest
  @ValueSource(strings = {COUNTS, "--weight-column=parcels"})
  void aTieGoesToThePlotWithTheParcels(String parcels) throws IOException {
    depot(
            "plan",
            DROPS,
            parcels,
            "--sites",
            INPUTS.resolve("ties-plots.csv"),
            "-k",
            2,
            "--out",
            out)
        .exits(0);

    assertThat(Files.readAllLines(out.resolve("sites.csv")))
        .hasSize(3)
        .anyMatch(line -> line.contains(",North,"))
        .anyMatch(line -> line.contains(",City,"));
    depot("verify", out, DROPS, parcels).exits(0);
  }

  @Test
  void aPlanStatesItsShareAndVerifies() throws IOException {
    depot("plan", DROPS, COUNTS, "-k", 1, "--shorten-trips", "5%", "--out", out).exits(0);

    Plan plan = PlanFiles.read(out);
    assertThat(plan.question().rules().find(ShorterTrips.class)).hasValue(new ShorterTrips(0.05));
    assertThat(plan.factor()).isBetween(1.04, 1.06);
    depot("verify", out, DROPS, COUNTS, "--shorten-trips", "5%").exits(0);
    depot("verify", out, DROPS, COUNTS, "--shorten-trips", "4%").exits(1);
  }

  @Test
  void whatIsNotBuiltOrNoShareIsRefusedByName() {
    depot("plan", DROPS, "-k", 1, "--shorten-trips", "5", "--out", out).complains("such as 5%");
    depot("plan", DROPS, "--radius", "400km", "--shorten-trips", "5%", "--out", out)
        .complains("shortenTrips", "a radius");
  }
}
