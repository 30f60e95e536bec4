package depot.cli.plans;

import static depot.formats.BadInputException.quote;

import depot.client.ClusterConnection;
import depot.client.PlanClient;
import depot.formats.PlanFiles;
import depot.plan.Plan;
import java.io.IOException;
import java.nio.file.Path;

/// The value of `--base-plan`: a plan's id, or its directory.
record BasePlanOption(String text) {
  /// Over files it can only be a directory.
  Plan read() throws IOException {
    if (!PlanFiles.holdsPlan(Path.of(text))) {
      throw new IllegalArgumentException(
          "--base-plan %s is no plan's directory%s"
              .formatted(quote(text), isId() ? "; an id needs --url" : ""));
    }
    return PlanFiles.read(Path.of(text));
  }

  /// A directory must hold a plan that this cluster has.
  long idIn(ClusterConnection cluster) throws IOException {
    if (isId()) {
      return Long.parseLong(text);
    }
    Plan saved = read();
    if (!new PlanClient(cluster).get(saved.id()).sites().equals(saved.sites())) {
      throw new IllegalArgumentException(
          "--base-plan %s holds no plan of this cluster; --from starts from the sites of any plan"
              .formatted(quote(text)));
    }
    return saved.id();
  }

  private boolean isId() {
    return text.matches("[0-9]{1,18}");
  }
}
