package depot.cli.local;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/// `cluster.json`: a cluster of processes on this machine.
///
/// @param shared the arguments that every node has, and that a node added later gets
public record Roster(String space, int partitions, List<String> shared, List<Entry> nodes) {
  /// @param pid of the process that `depot up` last started or found
  /// @param command runs the node in the foreground
  public record Entry(
      String id, String url, int raftPort, long pid, String dir, String log, List<String> command) {
    List<Integer> ports() {
      return List.of(URI.create(url).getPort(), raftPort);
    }

    Entry withPid(long pid) {
      return new Entry(id, url, raftPort, pid, dir, log, command);
    }
  }

  public static Path file(Path directory) {
    return directory.resolve("cluster.json");
  }

  /// @throws IllegalArgumentException if the directory holds no cluster
  public static Roster read(Path directory) throws IOException {
    if (!Files.exists(file(directory))) {
      throw new IllegalArgumentException(
          "there is no cluster in %s: no cluster.json".formatted(directory));
    }
    try {
      return JsonMapper.shared().readValue(Files.readAllBytes(file(directory)), Roster.class);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          "%s is malformed: %s".formatted(file(directory), e.getOriginalMessage()), e);
    }
  }

  void write(Path directory) throws IOException {
    Path draft = directory.resolve("cluster.json.new");
    Files.writeString(
        draft,
        JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
    Files.move(draft, file(directory), StandardCopyOption.ATOMIC_MOVE);
  }

  Roster withNodes(List<Entry> nodes) {
    return new Roster(space, partitions, shared, nodes);
  }
}
