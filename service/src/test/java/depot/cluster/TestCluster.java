package depot.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cli.local.ClusterFile;
import depot.cli.local.LocalCluster;
import depot.cli.local.NodeProcesses;
import depot.client.ClusterConnection;
import depot.client.FoundingClient;
import depot.cluster.membership.ClusterStatus;
import depot.formats.RequestIntegrity;
import depot.store.DurableFiles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.awaitility.core.ConditionTimeoutException;
import tools.jackson.databind.json.JsonMapper;

/// Real processes, started by the packaged `depot up`. Nodes are named by their ids, `node-00` on.
public final class TestCluster implements AutoCloseable {
  /// Only a broken cluster takes this long, even on two busy cores.
  public static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /// What a command did.
  public record Run(int exitCode, String out, String err) {}

  private final Path directory;
  private ClusterFile roster;

  private TestCluster(Path directory) throws IOException {
    this.directory = directory;
    this.roster = ClusterFile.read(directory);
  }

  /// @param options more for `depot up`, such as `--space euclidean:2` or `-- --repair-after 5`
  public static TestCluster up(Path directory, int nodes, int partitions, String... options)
      throws IOException {
    String usual = "up --port 0 --nodes %s --partitions %s --dir".formatted(nodes, partitions);
    var arguments = new ArrayList<>(List.of(usual.split(" ", -1)));
    arguments.add(directory.toString());
    arguments.addAll(List.of(options));
    runUp(directory, arguments.toArray(String[]::new));
    return new TestCluster(directory);
  }

  /// `depot up` ends the nodes of a founding that it gives up, so their threads are dumped before.
  private static void runUp(Path directory, String... arguments) throws IOException {
    try (var _ = ThreadDumps.after(TIMEOUT, directory)) {
      succeed(arguments);
    }
  }

  /// The command line that runs the packaged jar.
  public static List<String> command(String... arguments) {
    Path java = Path.of(System.getProperty("java.home"), "bin", "java");
    Path jar = Path.of(System.getProperty("depot.root"), "service", "target", "depot.jar");
    return Stream.concat(
            Stream.of(
                java.toString(),
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-ReduceAllocationMerges",
                "-jar",
                jar.toString()),
            Stream.of(arguments))
        .toList();
  }

  /// Runs any `depot` command to its end. In the test's session, all its commands together would
  /// get the share of the processor that one node has. See journal/bugs/starved-commands.md.
  public static Run depot(String... arguments) throws IOException {
    Path out = Files.createTempFile("depot", ".out");
    Path err = Files.createTempFile("depot", ".err");
    Process process =
        new ProcessBuilder(NodeProcesses.inOwnSession(command(arguments)))
            .redirectOutput(out.toFile())
            .redirectError(err.toFile())
            .start();
    try {
      boolean ended = process.waitFor(TIMEOUT.multipliedBy(2));
      assertThat(ended).as("depot %s ends: %s", List.of(arguments), Files.readString(err)).isTrue();
      return new Run(process.exitValue(), Files.readString(out), Files.readString(err));
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    } finally {
      process.destroyForcibly();
      Files.delete(out);
      Files.delete(err);
    }
  }

  /// Runs a `depot` command that must succeed, and returns its output.
  public static String succeed(String... arguments) throws IOException {
    Run run = depot(arguments);
    assertThat(run.exitCode()).as("depot %s: %s", List.of(arguments), run.err()).isZero();
    return run.out();
  }

  public List<String> nodes() {
    return roster.nodes().stream().map(ClusterFile.Entry::id).toList();
  }

  public ClusterFile.Entry node(String id) {
    return roster.nodes().stream().filter(node -> node.id().equals(id)).findFirst().orElseThrow();
  }

  public URI url(String id) {
    return URI.create(node(id).url());
  }

  /// Of the first node that is running.
  public URI url() {
    return url(
        nodes().stream()
            .filter(NodeProcesses.running(roster)::containsKey)
            .findFirst()
            .orElseThrow());
  }

  /// A client of all the nodes, which retries.
  public ClusterConnection connect() {
    try {
      return roster.connect(TIMEOUT);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// One request to one node, without retries. If the node asks for a revision, it gets the one
  /// that it names.
  ///
  /// @param headers names and values in turn
  public HttpResponse<String> send(
      String id, String method, String path, String body, String... headers) throws IOException {
    HttpResponse<String> reply = sendOnce(id, method, path, body, headers);
    if (reply.statusCode() != 428) {
      return reply;
    }
    String revision = JsonMapper.shared().readTree(reply.body()).get("revision").asString();
    String[] withRevision =
        Stream.concat(Stream.of(headers), Stream.of(RequestIntegrity.REVISION_HEADER, revision))
            .toArray(String[]::new);
    return sendOnce(id, method, path, body, withRevision);
  }

  /// Like [#send], for a request that must be served. It is repeated if [Starvation] explains a 429
  /// or 503.
  public HttpResponse<String> ask(
      String id, String method, String path, String body, String... headers) throws IOException {
    return Starvation.outlast(
        () -> send(id, method, path, body, headers),
        reply ->
            Optional.of(reply.body())
                .filter(_ -> reply.statusCode() == 429 || reply.statusCode() == 503));
  }

  private HttpResponse<String> sendOnce(
      String id, String method, String path, String body, String... headers) throws IOException {
    var request =
        HttpRequest.newBuilder(url(id).resolve(path))
            .method(method, BodyPublishers.ofString(body))
            .timeout(TIMEOUT);
    try {
      return HTTP.send(
          (headers.length == 0 ? request : request.headers(headers)).build(),
          BodyHandlers.ofString());
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
  }

  public ClusterStatus status() throws IOException {
    try (ClusterConnection connection = connect()) {
      return ClusterStatus.fetch(connection);
    }
  }

  /// Waits until the assertions hold. Nodes that have just been started may not be listening yet.
  public void awaitStatus(Consumer<ClusterStatus> assertions) {
    try {
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(250))
          .ignoreExceptionsMatching(TestCluster::isConnectionRefused)
          .untilAsserted(() -> assertions.accept(status()));
    } catch (ConditionTimeoutException stuck) {
      ThreadDumps.write(directory);
      throw stuck;
    }
  }

  private static boolean isConnectionRefused(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(ConnectException.class::isInstance);
  }

  public void awaitHealthy() {
    awaitStatus(status -> assertThat(status.state()).as("%s", status).isEqualTo("healthy"));
  }

  /// Returns once the partition takes its batches in at least so many shards.
  public void split(int partition, int leaves) throws IOException {
    succeed("admin", "split", "--partition=" + partition, "--leaves=" + leaves, "--url=" + url());
  }

  /// Waits out an election.
  public String leader(int partition) {
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(() -> status().partitions().get(partition).leader(), Optional::isPresent)
        .orElseThrow();
  }

  public List<String> replicas(int partition) throws IOException {
    return status().partitions().get(partition).replicas().stream()
        .map(ClusterStatus.Copy::node)
        .toList();
  }

  /// With SIGKILL.
  public void kill(String... ids) throws IOException {
    var running = NodeProcesses.running(roster);
    try {
      NodeProcesses.kill(Stream.of(ids).filter(running::containsKey).map(running::get).toList());
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
  }

  public void killAll() throws IOException {
    kill(nodes().toArray(String[]::new));
  }

  /// Sends `STOP`, `CONT` or any other signal.
  public void signal(String id, String signal) throws IOException {
    long pid = Optional.ofNullable(NodeProcesses.running(roster).get(id)).orElseThrow().pid();
    new ProcessBuilder("sh", "-c", "kill -%s %s".formatted(signal, pid)).start().onExit().join();
  }

  /// Empties the directory of a node that is not running.
  public void wipe(String id) throws IOException {
    DurableFiles.deleteTree(Path.of(node(id).dir()));
  }

  /// Runs the nodes' commands from `cluster.json`, and does not wait for them to be ready.
  public void start(String... ids) throws IOException {
    for (String id : ids) {
      NodeProcesses.start(node(id));
      await().atMost(TIMEOUT).until(() -> NodeProcesses.running(roster).containsKey(id));
    }
  }

  /// Runs `depot init`, for seeds that were emptied and have been started.
  public void init() throws IOException {
    try (ClusterConnection connection = connect()) {
      new FoundingClient(connection).found(TIMEOUT, _ -> {});
    }
  }

  /// Runs `depot up` again, which starts whichever nodes are down.
  ///
  /// @param options such as `--nodes 5`, to add nodes
  public void upAgain(String... options) throws IOException {
    try {
      runUp(
          directory,
          Stream.concat(Stream.of("up", "--dir", directory.toString()), Stream.of(options))
              .toArray(String[]::new));
    } finally {
      roster = ClusterFile.read(directory);
    }
  }

  public void down() throws IOException {
    try {
      LocalCluster.down(directory);
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
  }

  @Override
  public void close() throws IOException {
    killAll();
  }
}
