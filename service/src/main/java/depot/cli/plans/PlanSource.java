package depot.cli.plans;

import depot.cli.common.ClusterOptions;
import depot.cli.common.FileOptions;
import depot.cli.common.Terminal;
import depot.geometry.Drops;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.Question;
import depot.planner.PlanOutcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// Where a command finds the drops: in files, or in a cluster.
sealed interface PlanSource extends AutoCloseable permits FilePlanSource, ClusterPlanSource {
  /// @param threads for the work that this process does
  static PlanSource of(
      List<Path> files,
      FileOptions reading,
      @Nullable ClusterOptions cluster,
      int threads,
      Terminal terminal)
      throws IOException {
    if (files.isEmpty() == (cluster == null)) {
      throw new IllegalArgumentException("give either files of drops or --url");
    }
    if (cluster == null) {
      return new FilePlanSource(reading.files(files), reading, threads, terminal);
    }
    reading.finishWithoutDrops(terminal);
    return new ClusterPlanSource(cluster.connect(), threads, terminal);
  }

  /// @param density the drops as the map draws them, or a null node if that is unavailable
  record Answer(PlanOutcome outcome, JsonNode density) {}

  /// @param checkSpace receives the drops' space as soon as it is known, and may throw
  Answer answer(Question question, Consumer<Space> checkSpace) throws IOException;

  /// Passes on a share of the drops that a plan should cover, with their partitions, from many
  /// threads.
  ///
  /// @param work names it in the progress line
  ShareFile.Reading feed(Plan plan, Share share, String work, BiConsumer<Integer, Drops> sink)
      throws IOException;

  /// The same for every share of these drops.
  String fingerprint();

  /// Throws if [#feed] works only once.
  default void requireRereadable() {}

  @Override
  void close();
}
