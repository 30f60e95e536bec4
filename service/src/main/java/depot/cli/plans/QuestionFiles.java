package depot.cli.plans;

import depot.cli.common.PlanSummaryText;
import depot.files.DropFiles;
import depot.formats.BadInputException;
import depot.formats.PlanFiles;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Siting;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/// The files that are part of a question, and so are read whole.
final class QuestionFiles {
  private static final int MAX_BYTES = 512 << 20;

  private QuestionFiles() {}

  static byte[] bytes(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES);
      if (in.read() >= 0) {
        throw new BadInputException(file.toString(), "it is over 512 MiB");
      }
      return bytes;
    } catch (IOException e) {
      throw BadInputException.unreadable(file.toString(), e);
    }
  }

  /// The value of `--sites`.
  static Siting siting(String sites) {
    return switch (sites) {
      case "anywhere" -> Siting.ANYWHERE;
      case "drops" -> Siting.AT_DROPS;
      case String file when Files.exists(Path.of(file)) ->
          new Siting.Among(sites(Path.of(file), Siting.Among.MAX_CANDIDATES));
      default ->
          throw new IllegalArgumentException(
              "sites must be anywhere or drops, or a CSV file that exists, not '%s'"
                  .formatted(sites));
    };
  }

  /// Sites in any format of drops, in the file's order. A plan's directory stands for its sites.
  static Points sites(Path given, int limit) {
    Path ofPlan = given.resolve(PlanFiles.SITES);
    Path file = Files.exists(ofPlan) ? ofPlan : given;
    if (Files.isDirectory(file)) {
      throw new BadInputException(file.toString(), "it is a directory that holds no plan");
    }
    var chunks = new ArrayList<Points>();
    var count = new AtomicLong();
    Space space =
        DropFiles.of(List.of(file))
            .read(
                1,
                chunk -> {
                  // Those past the limit are only counted.
                  if (count.getAndAdd(chunk.drops().size()) <= limit) {
                    chunks.add(chunk.drops());
                  }
                },
                _ -> {});
    if (count.get() == 0 || count.get() > limit) {
      throw new BadInputException(
          file.toString(),
          "it has %s, but must have from 1 to %s"
              .formatted(PlanSummaryText.count(count.get(), "site"), limit));
    }
    return chunks.stream().reduce(Points.of(space), Points::concat);
  }
}
