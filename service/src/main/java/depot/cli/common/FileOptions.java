package depot.cli.common;

import depot.files.DropFile;
import depot.files.DropFiles;
import depot.files.RejectsFile;
import depot.formats.BadInputException;
import depot.formats.ColumnMapping;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// How to read files of drops, the same for every command that does.
public final class FileOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--columns",
      paramLabel = "AXIS=NAME,...",
      description =
          "The coordinates' columns, if not named as usual: lat=pickup_lat,lon=pickup_lng.")
  private String coordinates = "";

  @Option(
      names = "--partition-column",
      paramLabel = "NAME",
      description =
          "The column with each row's partition, a number (default: a file is a partition).")
  private @Nullable String partition;

  @Option(
      names = "--rejects",
      paramLabel = "FILE",
      description =
          "Set bad rows aside in this CSV file, with their reasons (default: a bad row is an error).")
  private @Nullable Path rejects;

  public DropFiles files(List<Path> paths) throws IOException {
    DropFiles files =
        DropFiles.of(paths, ColumnMapping.parse(coordinates, Optional.ofNullable(partition)));
    for (DropFile file : files.byPartition().values()) {
      if (rejects != null
          && Files.exists(rejects)
          && Files.exists(file.path())
          && Files.isSameFile(rejects, file.path())) {
        throw new BadInputException(
            rejects.toString(), "it is among the files of drops, so bad rows cannot go there");
      }
    }
    if (rejects != null) {
      InputPaths.requireNotAnInput(command, "--rejects", rejects);
    }
    return files;
  }

  public void requireNone() {
    if (!coordinates.isEmpty() || partition != null || rejects != null) {
      throw new IllegalArgumentException(
          "--columns, --partition-column and --rejects are for files, not for --url");
    }
  }

  /// Reads every drop, shows progress, and reports how many rows were set aside.
  public Space read(
      DropFiles files, int threads, String work, Terminal terminal, Consumer<DropFiles.Chunk> sink)
      throws IOException {
    LongConsumer meter = terminal.meter(work, files.bytes(), "bytes");
    var degrees = new LatLonAsPlaneWarning();
    Consumer<DropFiles.Chunk> metered =
        sink.andThen(chunk -> {
          degrees.add(chunk.drops());
          meter.accept(chunk.bytes());
        });
    Space space;
    if (rejects == null) {
      space = files.read(threads, metered, terminal::warn);
    } else {
      try (var aside = new RejectsFile(rejects)) {
        space = files.read(threads, metered, terminal::warn, aside::add);
        terminal.result(
            "Set %s aside in %s"
                .formatted(PlanSummaryText.count(aside.count(), "bad row"), rejects));
      }
    }
    // No warning if the user chose the columns explicitly.
    degrees.warning().filter(_ -> coordinates.isEmpty()).ifPresent(terminal::warn);
    return space;
  }

  /// Reads the same drops again, without progress or warnings.
  public void readAgain(DropFiles files, int threads, Consumer<DropFiles.Chunk> sink) {
    if (rejects == null) {
      files.read(threads, sink, _ -> {});
    } else {
      files.read(threads, sink, _ -> {}, _ -> {});
    }
  }
}
