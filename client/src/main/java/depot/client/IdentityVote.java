package depot.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import tools.jackson.databind.JsonNode;

/// One round of asking the user's URLs which cluster they lead to.
///
/// A cluster wins with more than half of the URLs, or with half if the others are dead or its
/// nodes. A URL that is dead, or stays silent, counts for the cluster that most others state, if
/// that lists it as a node. One that is starting does not: a new cluster may have taken it over. So
/// nodes may be down, and yet a minority of stale URLs never wins by answering first. See
/// journal/bugs/one-cluster-identity.md.
final class IdentityVote {
  /// Every token may read it, and a node that has not found its cluster yet says so.
  static final String BALLOT_PATH = "/v1/partitions";

  /// The list of nodes is costly, so it is fetched only if the URLs have not decided by then.
  private static final Duration NODE_LIST_DELAY = Duration.ofMillis(300);

  /// For this long, a silent URL may be a slow node of another cluster than the one that lists it.
  private static final Duration SILENCE_GRACE = Duration.ofSeconds(3);

  private sealed interface Ballot {}

  private record Stated(String identity) implements Ballot {}

  /// @param dead nothing listens there, as opposed to something that is slow, starting or refusing
  private record Blank(IOException reason, boolean dead) implements Ballot {
    boolean isAbsent(boolean graceOver) {
      return dead || (graceOver && !(reason instanceof ClusterException));
    }
  }

  private final BiFunction<URI, String, CompletableFuture<HttpResponse<byte[]>>> get;
  private final Map<URI, Ballot> ballots = new LinkedHashMap<>();

  /// The URLs whose clusters list them, by the identity of each.
  private final Map<String, Set<URI>> listed = new LinkedHashMap<>();

  /// Each applies one reply, on the thread that counts.
  private final BlockingQueue<Runnable> replies = new LinkedBlockingQueue<>();

  private int awaited;

  /// @param get requests a path from a URL
  IdentityVote(BiFunction<URI, String, CompletableFuture<HttpResponse<byte[]>>> get) {
    this.get = get;
  }

  /// @throws ClusterException 421 if the URLs disagree, and 503 if those that are silent could
  ///   still decide
  /// @throws IOException what went wrong at one of the URLs, if none states an identity
  String decide(List<URI> urls, Duration timeout) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    var silence = new HttpTimeoutException("waited " + timeout.toSeconds() + " s");
    for (URI url : urls) {
      ballots.put(url, new Blank(ClusterConnection.noReply(url, silence), false));
      awaited++;
      var _ =
          get.apply(url, BALLOT_PATH)
              .whenComplete((reply, failure) -> {
                if (failure == null) {
                  cast(url, of(reply));
                } else {
                  Thread.startVirtualThread(() -> cast(url, of(url, failure)));
                }
              });
    }
    Duration grace = Collections.min(List.of(SILENCE_GRACE, timeout));
    while (true) {
      long spentNanos = System.nanoTime() - startNanos;
      boolean graceOver = spentNanos >= grace.toNanos() && replies.isEmpty();
      Optional<String> leading = leading();
      if (leading.filter(it -> wins(it, graceOver)).isPresent()) {
        return leading.get();
      }
      boolean early = awaited > 0 && spentNanos < NODE_LIST_DELAY.toNanos();
      if (!early && blanks().findAny().isPresent()) {
        leading.filter(it -> !listed.containsKey(it)).ifPresent(this::askForNodes);
      }
      if (awaited == 0 || spentNanos >= timeout.toNanos()) {
        throw undecided();
      }
      Duration until = early ? NODE_LIST_DELAY : (graceOver ? timeout : grace);
      Runnable reply = replies.poll(until.toNanos() - spentNanos, NANOSECONDS);
      if (reply != null) {
        awaited--;
        reply.run();
      }
    }
  }

  private void cast(URI url, Ballot ballot) {
    replies.add(() -> ballots.put(url, ballot));
  }

  private static Ballot of(HttpResponse<byte[]> reply) {
    String identity = ClusterConnection.identityIn(reply.headers());
    if (ClusterConnection.isIdentity(identity)) {
      return new Stated(identity);
    }
    int status = reply.statusCode();
    // With these two, a proxy says that nothing listens behind it.
    return new Blank(
        status < 300 ? ClusterConnection.withoutIdentity(reply) : ClusterException.of(reply),
        status == 502 || status == 504);
  }

  private static Ballot of(URI url, Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    boolean inDoubt = cause instanceof HttpTimeoutException || cause instanceof SSLException;
    return new Blank(ClusterConnection.noReply(url, cause), !(inDoubt && listens(url)));
  }

  /// A failed request does not tell: the kernel of a paused node takes the connection, and the TLS
  /// handshake then times out just as a connection to a dead machine does.
  private static boolean listens(URI url) {
    try (var socket = new Socket()) {
      int port = url.getPort() >= 0 ? url.getPort() : url.toURL().getDefaultPort();
      socket.connect(new InetSocketAddress(url.getHost(), port), (int) SILENCE_GRACE.toMillis());
      return true;
    } catch (IOException | IllegalArgumentException _) {
      return false;
    }
  }

  /// The identity that more URLs state than any other.
  private Optional<String> leading() {
    Map<String, Long> counts =
        ballots.values().stream()
            .flatMap(
                it -> it instanceof Stated(String identity) ? Stream.of(identity) : Stream.of())
            .collect(groupingBy(identity -> identity, counting()));
    long most = counts.values().stream().max(Comparator.naturalOrder()).orElse(0L);
    List<String> best =
        counts.entrySet().stream()
            .filter(count -> count.getValue() == most)
            .map(Map.Entry::getKey)
            .toList();
    return best.size() == 1 ? Optional.of(best.getFirst()) : Optional.empty();
  }

  private boolean wins(String identity, boolean graceOver) {
    Set<URI> nodes = listed.getOrDefault(identity, Set.of());
    int votes = 0;
    boolean contested = false;
    for (Map.Entry<URI, Ballot> entry : ballots.entrySet()) {
      boolean isNode = nodes.contains(entry.getKey());
      switch (entry.getValue()) {
        case Stated(String stated) when stated.equals(identity) -> votes++;
        case Stated _ -> contested = true;
        case Blank blank when isNode && blank.isAbsent(graceOver) -> votes++;
        case Blank blank -> contested |= !isNode && !blank.dead();
      }
    }
    return 2 * votes > ballots.size() || (2 * votes == ballots.size() && !contested);
  }

  private void askForNodes(String identity) {
    var nodes = new HashSet<URI>();
    listed.put(identity, nodes);
    URI source =
        ballots.keySet().stream()
            .filter(url -> new Stated(identity).equals(ballots.get(url)))
            .findFirst()
            .orElseThrow();
    awaited++;
    var _ =
        get.apply(source, "/v1/status")
            .whenComplete((status, failure) ->
                replies.add(() -> {
                  if (failure == null && of(status).equals(new Stated(identity))) {
                    nodes.addAll(listedIn(status));
                  }
                }));
  }

  private List<URI> listedIn(HttpResponse<byte[]> status) {
    JsonNode nodes;
    try {
      nodes = ClusterConnection.json(status, "nodes").get("nodes");
    } catch (IOException refusal) {
      return List.of();
    }
    List<String> addresses = nodes.valueStream().map(it -> it.path("url").asString("")).toList();
    return ballots.keySet().stream()
        .filter(url -> ballots.get(url) instanceof Blank)
        .filter(url ->
            addresses.contains(ClusterConnection.withoutFinalSlash(url))
                || byNumber(url).anyMatch(addresses::contains))
        .toList();
  }

  /// The URL with each of its host's addresses, as `127.0.0.1` for `localhost`.
  private static Stream<String> byNumber(URI url) {
    try {
      return Arrays.stream(InetAddress.getAllByName(url.getHost()))
          .map(it -> "%s://%s:%s".formatted(url.getScheme(), it.getHostAddress(), url.getPort()));
    } catch (UnknownHostException unknown) {
      return Stream.of();
    }
  }

  private Stream<Blank> blanks() {
    return ballots.values().stream().filter(Blank.class::isInstance).map(Blank.class::cast);
  }

  private IOException undecided() {
    if (blanks().count() == ballots.size()) {
      return blanks().min(Comparator.comparingInt(IdentityVote::rank)).orElseThrow().reason();
    }
    String answers =
        ballots.entrySet().stream()
            .map(entry ->
                switch (entry.getValue()) {
                  case Stated(String identity) -> entry.getKey() + " is of cluster " + identity;
                  case Blank blank ->
                      entry.getKey() + (blank.dead() ? " is down" : " has named no cluster");
                })
            .collect(joining(", "));
    return ClusterException.of(
        blanks().findAny().isPresent() ? 503 : 421,
        "no one cluster answers at most of the URLs, so nothing was done: %s. Correct the URLs, or name the cluster with --identity"
            .formatted(answers));
  }

  /// The lowest says most about a cluster that may yet serve.
  private static int rank(Blank blank) {
    return blank.reason() instanceof ClusterException refusal
        ? (refusal.isTransient() ? 0 : 1)
        : (blank.dead() ? 3 : 2);
  }
}
