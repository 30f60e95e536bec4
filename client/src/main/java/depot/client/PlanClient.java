package depot.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.CertificateHeader;
import depot.formats.DropCsv;
import depot.formats.PlanFiles;
import depot.formats.PlanJson;
import depot.formats.QuestionJson;
import depot.plan.Plan;
import depot.plan.PlanProgress;
import depot.plan.Question;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Asks a cluster for plans, and reads them with their certificates. Safe for any number of
/// threads.
///
/// It remembers the newest plan that it has returned, and [#latest] refuses to return an older one.
public final class PlanClient {
  private static final Duration FILE_TIMEOUT = Duration.ofMinutes(1);

  /// A node answers a poll within a quarter of a second, unless it is paused.
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(3);

  /// Twice the time for which a node holds a poll. A node that is silent for longer may be paused,
  /// and any other knows the request by its key.
  private static final Duration HEDGE_DELAY = Duration.ofMillis(500);

  /// A large question takes a while to send and to check, and a certificate to fetch and to write.
  private static final int QUESTION_BYTES_PER_MILLISECOND = 2_000;

  private static final Duration FILE_HEDGE_DELAY = Duration.ofSeconds(1);

  /// The same limit as a node has for a client that waits in a plain `POST`.
  private static final double MAX_CUT_AGE_SECONDS = 10;

  /// A caller that has waited for less has only fetched a plan that was there already.
  private static final double MIN_WAIT_SECONDS = 1;

  /// Each further attempt means that another thread got a newer plan meanwhile.
  private static final int MAX_ATTEMPTS_WHILE_OVERTAKEN = 20;

  private final ClusterConnection connection;
  private final LongSupplier nanoClock;
  private final AtomicLong newestSeen = new AtomicLong();
  private final Map<Integer, Long> newestVersions = new ConcurrentHashMap<>();

  public PlanClient(ClusterConnection connection) {
    this(connection, System::nanoTime);
  }

  PlanClient(ClusterConnection connection, LongSupplier nanoClock) {
    this.connection = connection;
    this.nanoClock = nanoClock;
  }

  /// A request that the cluster is working on. It goes on whatever happens to this client, to the
  /// node that took it, or to its planner.
  public final class Pending {
    private final String path;

    /// The time for which [#ask] waited.
    private final long askingNanos;

    private long planId;

    /// When the plan's cut becomes too old. Empty if it was before the wait began.
    private OptionalLong staleAtNanos = OptionalLong.empty();

    private Pending(String path, long askingNanos) {
      this.path = path;
      this.askingNanos = askingNanos;
    }

    /// Waits for the plan, and reports progress a few times a second.
    ///
    /// @throws ClusterException if the request was refused; a 503 lists the `missing` partitions. A
    ///   503 with a `plan` says that its cut grew over 10 s old during the wait, as when the
    ///   catalog was stuck. Ask anew, or [#get] that plan all the same
    public Plan await(Consumer<PlanProgress> progress) throws IOException {
      long startNanos = nanoClock.getAsLong() - askingNanos;
      ApiRequest poll =
          hedgedGet(path).withTimeout(POLL_TIMEOUT).retryingOnly(PlanClient::isRetryable);
      var sentNanos = new AtomicLong();
      while (true) {
        HttpResponse<byte[]> reply =
            connection.send(poll, () -> sentNanos.set(nanoClock.getAsLong()));
        JsonNode status = ClusterConnection.json(reply, "state");
        if (status.has("plan")) {
          planId = status.get("plan").asLong();
          staleAtNanos = staleAtNanos(reply, startNanos, sentNanos.get());
          requireCurrent();
          Plan plan = getAtOnce(planId);
          requireCurrent();
          return plan;
        }
        if (status.has("radius")) {
          progress.accept(
              new PlanProgress(
                  status.get("seconds").asDouble(),
                  status.get("radius").asDouble(),
                  status.path("lowerBound").asDouble(0),
                  status.path("k").asInt(0),
                  status.path("leastSites").asInt(0)));
        }
      }
    }

    /// For how much longer [#requireCurrent] passes, if it can fail at all.
    public Optional<Duration> currentFor() {
      return staleAtNanos.stream()
          .mapToObj(end -> Duration.ofNanos(end - nanoClock.getAsLong()))
          .findAny();
    }

    /// Repeats the last check of [#await], for a caller that has since waited for something else.
    public void requireCurrent() throws ClusterException {
      if (currentFor().filter(Duration::isNegative).isPresent()) {
        String detail =
            ("plan %s is published, but it came over 10 s after its cut began, so it may lack"
                    + " newer drops. See 'depot status', and ask again")
                .formatted(planId);
        throw ClusterException.of(
            503, JsonMapper.shared().createObjectNode().put("detail", detail).put("plan", planId));
      }
    }

    /// Frees the planner. Unless the request has a plan already, it gets none.
    public void withdraw() throws IOException {
      connection.send(ApiRequest.of("DELETE", path, "text/plain", new byte[0]));
    }
  }

  /// A plan that was too old before the wait began is what a caller that comes back later expects.
  /// One of unknown age may be as old as the wait. A node of an earlier release gives no age.
  private OptionalLong staleAtNanos(HttpResponse<?> reply, long waitBeganNanos, long sentNanos) {
    double waitedSeconds = (nanoClock.getAsLong() - waitBeganNanos) / 1e9;
    double roundTripSeconds = (nanoClock.getAsLong() - sentNanos) / 1e9;
    double transitSeconds =
        reply
            .headers()
            .firstValue("Depot-Held")
            .map(held -> Math.max(0, roundTripSeconds - Double.parseDouble(held)))
            .orElse(0.0);
    String given = reply.headers().firstValue("Depot-Cut-Age").orElse("0");
    double age =
        given.equals("unknown") ? waitedSeconds : Double.parseDouble(given) + transitSeconds;
    double allowedSeconds = waitedSeconds + MAX_CUT_AGE_SECONDS - age;
    return allowedSeconds < 0
        ? OptionalLong.empty()
        : OptionalLong.of(
            waitBeganNanos + (long) (1e9 * Math.max(allowedSeconds, MIN_WAIT_SECONDS)));
  }

  /// Asks a question and waits for its plan. If another thread has got a plan of newer drops
  /// meanwhile, it asks anew.
  public Plan plan(Question question) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS_WHILE_OVERTAKEN; attempt++) {
      Plan plan = ask(question).await(_ -> {});
      if (plan.coverage().partitions().stream()
          .allMatch(it -> plan.coverage().versionOf(it) >= newestVersions.getOrDefault(it, 0L))) {
        return plan;
      }
    }
    throw overtaken();
  }

  /// Returns once a planner has taken the question. Retries and hedges make no second plan.
  public Pending ask(Question question) throws IOException {
    long startNanos = nanoClock.getAsLong();
    byte[] json = QuestionJson.write(question);
    ApiRequest request =
        ApiRequest.of("POST", "/v1/plans", "application/json", json)
            .hedgedAfter(HEDGE_DELAY.plusMillis(json.length / QUESTION_BYTES_PER_MILLISECOND))
            .withHeader("Prefer", "respond-async")
            .withHeader("Idempotency-Key", UUID.randomUUID().toString())
            .conditional()
            .retryingOnly(problem -> isRetryable(problem) || problem.status() == 429);
    JsonNode taken = ClusterConnection.json(connection.send(request), "request");
    return new Pending(
        "/v1/requests/" + taken.get("request").asString(), nanoClock.getAsLong() - startNanos);
  }

  /// The newest complete plan that leaves no drop out, or that the schedule made; empty if there is
  /// none. Any what-if may be that: [#latest(String)] finds the nightly plan.
  ///
  /// @throws ClusterException 409 if it is older than a plan that this object has returned and that
  ///   cannot be the latest: a partial one, a score, or one of some of the drops. 410 if it was
  ///   deleted
  public Optional<Plan> latest() throws IOException {
    return latestWhere("");
  }

  /// The newest complete plan with a name; empty if there is none.
  ///
  /// @throws ClusterException 409 if it is older than any plan that this object has returned;
  ///   [#get] or a new object reads an older plan on purpose
  public Optional<Plan> latest(String name) throws IOException {
    return latestWhere("&name=" + URLEncoder.encode(name, UTF_8));
  }

  /// Any plan of the archive.
  ///
  /// @throws ClusterException 404 if there is none, and 410 if it has expired or was deleted
  public Plan get(long id) throws IOException {
    return withCertificate(connection.send(hedgedGet("/v1/plans/" + id)), Map.of());
  }

  /// For a plan that has just been published. Each of its files costs the node a read of the
  /// catalog, so they are fetched side by side. Every plan has these two, if only with a header.
  private Plan getAtOnce(long id) throws IOException {
    var fetches = new TreeMap<String, Future<byte[]>>();
    for (String name : List.of(PlanFiles.CERTIFICATE, PlanFiles.DISCS)) {
      var fetch = new FutureTask<>(() -> file(id, name));
      fetches.put(name, fetch);
      Thread.startVirtualThread(fetch);
    }
    try {
      return withCertificate(connection.send(hedgedGet("/v1/plans/" + id)), fetches);
    } finally {
      fetches.values().forEach(fetch -> fetch.cancel(true));
    }
  }

  private static byte[] await(Future<byte[]> fetch) {
    try {
      return fetch.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException(
          new InterruptedIOException("the wait for a plan's file was interrupted"));
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(e.getCause());
    }
  }

  private Optional<Plan> latestWhere(String condition) throws IOException {
    for (int read = 0; read < MAX_ATTEMPTS_WHILE_OVERTAKEN; read++) {
      long atLeast = newestSeen.get();
      Optional<Plan> plan = readIfAny("/v1/plans/latest?atLeast=" + atLeast + condition);
      if (plan.map(Plan::id).orElse(atLeast) >= newestSeen.get()) {
        return plan;
      }
    }
    throw overtaken();
  }

  private ClusterException overtaken() {
    return ClusterException.of(
        409,
        "no reply was as new as plan %s, which this client has seen. Ask again"
            .formatted(newestSeen));
  }

  private Optional<Plan> readIfAny(String path) throws IOException {
    try {
      return Optional.of(withCertificate(connection.send(hedgedGet(path)), Map.of()));
    } catch (ClusterException problem) {
      if (problem.status() == 404) {
        return Optional.empty();
      }
      throw problem;
    }
  }

  /// @param fetches those of its files that have been asked for already
  private Plan withCertificate(HttpResponse<byte[]> plan, Map<String, Future<byte[]>> fetches)
      throws IOException {
    JsonNode tree = json(plan);
    long id = tree.get("id").asLong();
    newestSeen.accumulateAndGet(id, Math::max);
    for (JsonNode entry : tree.path("partitions")) {
      newestVersions.merge(
          entry.path("partition").asInt(0), entry.path("version").asLong(0), Math::max);
    }
    try {
      return withPermittedFiles(
          plan.body(),
          name -> fetches.containsKey(name) ? await(fetches.get(name)) : file(id, name));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /// Under a cover or a capacity, the read token gets no certificate's rows and no assignment.
  private static Plan withPermittedFiles(byte[] json, Function<String, byte[]> files) {
    try {
      return PlanJson.read(json, files);
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof ClusterException problem && problem.status() == 403) {
        return PlanJson.read(
            json,
            CertificateHeader::withoutRows,
            _ -> DropCsv.read(PlanFiles.CANDIDATES, files.apply(PlanFiles.CANDIDATES)));
      }
      throw e;
    }
  }

  private byte[] file(long id, String name) {
    ApiRequest file =
        ApiRequest.get("/v1/plans/%s/%s".formatted(id, name.replaceFirst("(\\d+)/(.*)", "$2?k=$1")))
            .withTimeout(FILE_TIMEOUT)
            .hedgedAfter(FILE_HEDGE_DELAY);
    try {
      return connection.send(file).body();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ApiRequest hedgedGet(String path) {
    return ApiRequest.get(path).hedgedAfter(HEDGE_DELAY);
  }

  /// A problem with a `state` is the request's final refusal, which a retry would only repeat.
  private static boolean isRetryable(ClusterException problem) {
    return problem.isTransient() && !problem.problem().has("state");
  }

  private static JsonNode json(HttpResponse<byte[]> response) throws IOException {
    return ClusterConnection.json(response);
  }
}
