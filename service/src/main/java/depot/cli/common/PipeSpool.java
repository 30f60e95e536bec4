package depot.cli.common;

import depot.files.DropFile;
import depot.files.DropFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// Copies of pipes, so that they can be read twice. They are deleted on closing, and on Ctrl-C.
public final class PipeSpool implements AutoCloseable {
  private final List<Path> made = new ArrayList<>();

  public DropFiles withoutPipes(DropFiles files) throws IOException {
    var kept = new TreeMap<>(files.byPartition());
    for (Map.Entry<Integer, DropFile> file : kept.entrySet()) {
      if (file.getValue().isPipe()) {
        file.setValue(file.getValue().copiedTo(newFile()));
      }
    }
    return new DropFiles(kept, files.columns(), files.inOrder(), files.keepText(), files.joined());
  }

  /// Runs a shell command to its end.
  ///
  /// @throws IOException unless every program that it runs exits with 0
  public DropFile outputOf(String command) throws IOException {
    Path copy = newFile();
    new ProgramOutput(own(copy.resolveSibling("command")), own(copy.resolveSibling("failures")))
        .save(command, System.getenv(), copy);
    return new DropFile(Path.of("the output of --command"), copy);
  }

  private Path newFile() throws IOException {
    return own(own(Files.createTempDirectory("depot-ingest")).resolve("pipe"));
  }

  @Override
  public void close() throws IOException {
    for (Path path : made.reversed()) {
      Files.deleteIfExists(path);
    }
  }

  private Path own(Path path) {
    made.add(path);
    path.toFile().deleteOnExit();
    return path;
  }
}
