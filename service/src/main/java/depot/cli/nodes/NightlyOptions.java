package depot.cli.nodes;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.cluster.jobs.NightlySchedule;
import depot.files.PolygonValidator;
import depot.formats.QuestionJson;
import depot.geometry.Space;
import depot.plan.Question;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// The question that a cluster asks itself once a day.
final class NightlyOptions {
  @Option(
      names = "--nightly-at",
      paramLabel = "'HH:MM ZONE'",
      description = "When to plan each day, such as '02:00 America/Chicago'.")
  private @Nullable String at;

  @Option(
      names = "--nightly-question",
      paramLabel = "JSON|FILE",
      description = "What to ask then, as for POST /v1/plans. It needs a name.")
  private @Nullable String question;

  Optional<NightlySchedule> read(Space space) throws IOException {
    if (at == null && question == null) {
      return Optional.empty();
    }
    if (at == null || question == null) {
      throw new IllegalArgumentException("--nightly-at and --nightly-question go together");
    }
    return Optional.of(NightlySchedule.of(at, parse(question, space)));
  }

  private static Question parse(String text, Space space) throws IOException {
    byte[] json = text.startsWith("{") ? text.getBytes(UTF_8) : Files.readAllBytes(Path.of(text));
    try {
      return QuestionJson.read(json, space, new PolygonValidator(space));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("--nightly-question: " + e.getMessage(), e);
    }
  }
}
