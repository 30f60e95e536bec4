package depot.cli.local;

import com.fasterxml.jackson.annotation.JsonProperty;
import depot.client.ClusterConnection;
import depot.client.tls.TlsContexts;
import depot.cluster.catalog.Member;
import depot.store.DurableFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/// `cluster.json`: a cluster of processes on this machine.
///
/// @param shared the arguments that every node has, and that a node added later gets
public record ClusterFile(String space, int partitions, List<String> shared, List<Entry> nodes) {
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES).build();

  public ClusterFile {
    shared = List.copyOf(shared);
    nodes = List.copyOf(nodes);
  }

  /// @param pid of the process that `depot up` last started or found
  /// @param command runs the node in the foreground
  public record Entry(
      String id, String url, int raftPort, long pid, String dir, String log, List<String> command) {
    public Entry {
      command = List.copyOf(command);
      if (command.isEmpty()) {
        throw new IllegalArgumentException("node %s has no command".formatted(id));
      }
    }

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public String zone() {
      return option(command, "--zone").orElse(Member.DEFAULT_ZONE);
    }

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public List<String> roles() {
      return List.of(option(command, "--roles").orElse("data,planner,catalog").split(",", -1));
    }

    List<Integer> ports() {
      return List.of(URI.create(url).getPort(), raftPort);
    }

    Entry withCommand(List<String> command) {
      return new Entry(id, url, raftPort, pid, dir, log, command);
    }

    Entry withPid(long pid) {
      return new Entry(id, url, raftPort, pid, dir, log, command);
    }
  }

  public int zoneCount() {
    return (int) nodes.stream().map(Entry::zone).distinct().count();
  }

  public boolean hasTls() {
    return hasTls(shared);
  }

  static boolean hasTls(List<String> arguments) {
    return arguments.contains("--tls-cert-file");
  }

  /// A client of all the nodes, with their own secret and CA if they have any.
  public ClusterConnection connect(Duration timeout) throws IOException {
    Optional<Path> secret = sharedFile("--secret-file");
    Optional<Path> authorities = sharedFile("--tls-ca-file");
    return new ClusterConnection(
        nodes.stream().map(node -> URI.create(node.url())).toList(),
        secret.isEmpty() ? Optional.empty() : Optional.of(Files.readString(secret.get()).strip()),
        authorities.isEmpty()
            ? Optional.empty()
            : Optional.of(TlsContexts.trusting(authorities.get())),
        timeout);
  }

  private Optional<Path> sharedFile(String option) {
    return option(shared, option).map(Path::of);
  }

  private static Optional<String> option(List<String> arguments, String option) {
    return arguments.stream()
        .flatMap(
            word -> word.startsWith(option + "=") ? Stream.of(word.split("=", 2)) : Stream.of(word))
        .dropWhile(word -> !word.equals(option))
        .skip(1)
        .findFirst();
  }

  public static Path file(Path directory) {
    return directory.resolve("cluster.json");
  }

  /// The file holds commands to run and processes to end, so one that another user has put in a
  /// shared directory must not be believed. A new file shows who this process is, even where its
  /// user has no name.
  private static void requireOwnFile(Path file) throws IOException {
    UserPrincipal owner = Files.getOwner(file, LinkOption.NOFOLLOW_LINKS);
    // A cluster must still stop when no file can be made.
    if (ProcessHandle.current().info().user().equals(Optional.of(owner.getName()))) {
      return;
    }
    Path own = Files.createTempFile("depot-owner", "");
    try {
      if (!owner.equals(Files.getOwner(own))) {
        throw new IllegalArgumentException(
            "%s belongs to the user %s, and holds commands. Run this as that user, or choose another directory"
                .formatted(file, owner.getName()));
      }
    } finally {
      Files.delete(own);
    }
  }

  /// @throws IllegalArgumentException if the directory holds no cluster, or another user's
  public static ClusterFile read(Path directory) throws IOException {
    if (!Files.exists(file(directory))) {
      throw new IllegalArgumentException(
          "there is no cluster in %s: no cluster.json".formatted(directory));
    }
    requireOwnFile(file(directory));
    try {
      return Optional.ofNullable(
              JSON.readValue(Files.readAllBytes(file(directory)), ClusterFile.class))
          .orElseThrow(
              () -> new IllegalArgumentException(file(directory) + " is malformed: it is null"));
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          "%s is malformed: %s".formatted(file(directory), e.getOriginalMessage()), e);
    }
  }

  void write(Path directory) throws IOException {
    String json = JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n";
    DurableFiles.replace(file(directory), json.getBytes(StandardCharsets.UTF_8));
  }

  ClusterFile withNodes(List<Entry> nodes) {
    return new ClusterFile(space, partitions, shared, nodes);
  }
}
