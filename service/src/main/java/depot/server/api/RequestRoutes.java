package depot.server.api;

import static depot.server.api.PlanRoutes.orUnavailable;
import static java.nio.charset.StandardCharsets.UTF_8;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.PlanListing;
import depot.cluster.archive.Requester;
import depot.cluster.jobs.NotPermittedException;
import depot.cluster.jobs.OpenRequest;
import depot.cluster.jobs.PlanRequests;
import depot.cluster.jobs.RequestState;
import depot.cluster.rpc.Timeouts;
import depot.files.PolygonValidator;
import depot.formats.PlanSize;
import depot.formats.QuestionJson;
import depot.geometry.Space;
import depot.plan.DateWindow;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.query.DropSource;
import depot.runtime.Timing;
import depot.search.Deadline;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import java.time.Duration;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Asking for a plan, and listing, following and cancelling requests.
///
/// @param maxSeconds the longest time limit that a question may ask for
public record RequestRoutes(
    PlanRequests requests,
    PlanRoutes plans,
    DropSource drops,
    int maxSeconds,
    InstantSource calendar,
    Supplier<UUID> randomIds) {
  /// One for the process, whose heap and carrier threads it protects.
  private static final ParseLimiter PARSING = new ParseLimiter(Timing.Http.CAPACITY_WAIT);

  private static final String KEY_HEADER = "Idempotency-Key";
  private static final String IN_DOUBT =
      ". A plan for it may still appear: the same Idempotency-Key gets that plan, and no second one";

  public void addTo(Router router) {
    router
        .post("/v1/plans", orUnavailable(orForbidden(this::ask)))
        .get("/v1/requests", this::list)
        .get("/v1/requests/{id}", orUnavailable(this::follow))
        .delete("/v1/requests/{id}", orUnavailable(orForbidden(this::withdraw)));
  }

  private static Router.Route orForbidden(Router.Route route) {
    return call -> {
      try {
        return route.answer(call);
      } catch (NotPermittedException e) {
        throw new ProblemException(403, String.valueOf(e.getMessage()));
      }
    };
  }

  private HttpReply ask(HttpCall call) throws Exception {
    call.requireOnlyParameters();
    PlanRequests.Submission submission = submission(call);
    requirePartitions(submission);
    String request = submission.id();
    Deadline asked = Timeouts.after(Duration.ZERO).begunAgo(submission.secondsElapsed());
    // Otherwise a large question's body would hold its memory for as long as its plan takes.
    call.releaseBody();
    if (call.header("Prefer").orElse("").toLowerCase(Locale.ROOT).contains("respond-async")) {
      PlanRequests.SubmissionResult started = requests.start(submission);
      return HttpReply.json(202, describe(request, started.state()))
          .withHeader("Location", "/v1/requests/" + request)
          .withHeader("Preference-Applied", "respond-async")
          .markedAsReplay(started.replayed());
    }
    PlanRequests.SubmissionResult end = requests.answer(submission, call::clientDisconnected);
    if (end.state() instanceof RequestState.Published(PlanListing plan, _)) {
      Duration timeLeft =
          PlanRequests.replyLimit(asked, submission.question().seconds()).timeLeft();
      return plans
          .created(plan, call.isAdministrator(), LoadPrivacy.of(call), timeLeft)
          .markedAsReplay(end.replayed());
    }
    throw refusal(end.state());
  }

  /// Partitions may be added before a late copy of the question arrives.
  private void requirePartitions(PlanRequests.Submission submission)
      throws ArchiveUnavailableException {
    Question question = submission.question();
    try {
      question.requireCompatible(drops.space(), drops.partitionsExpecting(question.scope().only()));
    } catch (IllegalArgumentException e) {
      String reason = String.valueOf(e.getMessage());
      if (requests.refuse(submission, new RequestState.Unanswerable(reason))) {
        throw new ProblemException(400, reason);
      }
    }
  }

  private HttpReply list(HttpCall call) {
    PlanRequests.Overview overview = requests.list();
    ObjectNode tree = JsonMapper.shared().createObjectNode();
    tree.putArray("requests")
        .addAll(
            overview.requests().stream()
                .filter(it -> maySee(call, it.id()))
                .map(RequestRoutes::summary)
                .toList());
    overview.unreachablePlanners().forEach(tree.putArray("unreachablePlanners")::add);
    return HttpReply.json(200, tree);
  }

  /// The read token sees only the schedule's requests. A what-if's radius, or the reason for its
  /// refusal, can be chosen to locate a drop.
  private static boolean maySee(HttpCall call, String request) {
    return call.readablePlanNames().isEmpty() || request.startsWith(Requester.SCHEDULED_ID_PREFIX);
  }

  private static ObjectNode summary(OpenRequest open) {
    ObjectNode tree = JsonMapper.shared().createObjectNode().put("id", open.id());
    tree.put("state", open.isRunning() ? "running" : "queued")
        .put("planner", open.planner())
        .put("priority", open.requester().name().toLowerCase(Locale.ROOT));
    if (open.name() != null) {
      tree.put("name", open.name());
    }
    if (open.k() > 0) {
      tree.put("k", open.k());
    }
    return tree.put("seconds", open.seconds())
        .put("secondsElapsed", open.secondsElapsed())
        .put("threads", open.threads());
  }

  private static Requester callerOf(HttpCall call) {
    return call.isAdministrator() ? Requester.ADMINISTRATOR : Requester.USER;
  }

  private HttpReply follow(HttpCall call) throws ArchiveUnavailableException, InterruptedException {
    String request = call.path("id");
    if (!maySee(call, request)) {
      throw new ProblemException(
          403, "the read token sees only the schedule's requests. Others need the plan token");
    }
    Deadline read = Timeouts.after(Timing.CLIENT_READ);
    long startNanos = System.nanoTime();
    RequestState state = requests.state(request).orElseThrow(() -> unknown(request));
    ObjectNode description = describe(request, state);
    if (!(state instanceof RequestState.Published(PlanListing plan, _))) {
      return HttpReply.json(200, description);
    }
    // A browser follows a redirect, and hides its headers from the page.
    HttpReply reply =
        call.query("redirect").filter("false"::equals).isPresent()
            ? HttpReply.json(200, description)
            : HttpReply.json(303, description).withHeader("Location", PlanRoutes.pathOf(plan.id()));
    // Not in the body, which is the same on every node and for ever.
    return plan.cutBegan() == null
        ? reply
        : reply
            .withHeader(
                "Depot-Cut-Age",
                requests
                    .ageOf(plan.cutBegan(), read)
                    .map(age -> Double.toString(age.toMillis() / 1e3))
                    .orElse("unknown"))
            .withHeader(
                "Depot-Held",
                Double.toString(Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 1e3));
  }

  private HttpReply withdraw(HttpCall call) throws ArchiveUnavailableException {
    call.requireOnlyParameters();
    if (!requests.withdraw(call.path("id"), callerOf(call))) {
      throw unknown(call.path("id"));
    }
    return HttpReply.of(204, "text/plain", new byte[0]);
  }

  /// Checking a large question may take seconds, and they count towards its own.
  private PlanRequests.Submission submission(HttpCall call) throws InterruptedException {
    byte[] body = call.body(PlanRequests.MAX_QUESTION_BYTES);
    Deadline received = Timeouts.after(Duration.ZERO);
    Question question = question(body);
    String request = idOf(call, question);
    boolean repeatable = keyOf(call).isPresent();
    return new PlanRequests.Submission(
        request,
        repeatable,
        withDates(question),
        callerOf(call),
        received.secondsElapsed(),
        repeatable && Revisions.isNamedBy(call));
  }

  /// The calendar may wait or refuse, so only a question that counts back from today reads it.
  private Question withDates(Question question) {
    DateWindow window = question.scope().window();
    return window.last() == null
        ? question
        : question.askedOn(
            Objects.requireNonNullElseGet(
                window.until(), () -> LocalDate.ofInstant(calendar.instant(), ZoneOffset.UTC)));
  }

  private Question question(byte[] body) throws InterruptedException {
    try {
      Question question = PARSING.parse(body, json -> parse(json, drops.space()));
      question.requireCompatible(drops.space(), Set.copyOf(question.scope().only()));
      if (question.seconds() > maxSeconds) {
        throw new IllegalArgumentException(
            "seconds must be at most %s, not %s. An operator can raise the limit with --max-seconds"
                .formatted(maxSeconds, question.seconds()));
      }
      return question;
    } catch (IllegalArgumentException e) {
      throw new ProblemException(400, String.valueOf(e.getMessage()));
    }
  }

  /// @throws IllegalArgumentException also if no planner could read the question, or store its plan
  static Question parse(byte[] json, Space space) {
    Question question = QuestionJson.read(json, space, new PolygonValidator(space));
    Optional<String> tooLarge = PlanSize.objection(question);
    if (tooLarge.isPresent()) {
      throw new IllegalArgumentException(tooLarge.get());
    }
    if (json.length > ParseLimiter.MAX_UNLIMITED_BYTES) {
      QuestionJson.requireReadableWhenWritten(question, PlanRequests.MAX_FORWARDED_BYTES);
    }
    return question;
  }

  /// An empty key, quoted or not, is what a script sends for a variable that is not set.
  private static Optional<String> keyOf(HttpCall call) {
    return call.header(KEY_HEADER).filter(key -> !key.isBlank() && !key.equals("\"\""));
  }

  /// The question is part of the id, so a key that is used again cannot fetch the answer to another
  /// question.
  private String idOf(HttpCall call, Question question) {
    return keyOf(call)
        .map(key -> key + new String(QuestionJson.write(question), UTF_8))
        .map(text -> UUID.nameUUIDFromBytes(text.getBytes(UTF_8)))
        .orElseGet(randomIds)
        .toString();
  }

  private static ObjectNode describe(String request, RequestState state) {
    ObjectNode tree = JsonMapper.shared().createObjectNode().put("request", request);
    switch (state) {
      case RequestState.Published(PlanListing plan, _) ->
          tree.put("state", "published").put("plan", plan.id());
      case RequestState.Working(String planner, PlanProgress progress) -> {
        tree.put("state", "working").put("planner", planner);
        if (progress != null && Double.isFinite(progress.factor())) {
          tree.put("seconds", progress.seconds()).put("radius", progress.radius());
          tree.put("lowerBound", progress.lowerBound()).put("factor", progress.factor());
        } else if (progress != null && progress.sites() > 0) {
          tree.put("seconds", progress.seconds()).put("radius", progress.radius());
          tree.put("k", progress.sites()).put("leastSites", progress.leastSites());
        }
      }
      case RequestState.Refusal _ -> throw refusal(state);
    }
    return tree;
  }

  /// The field `state` distinguishes a request that has ended from a temporary failure of the node
  /// that was asked, and from an outcome that is not known yet.
  private static ProblemException refusal(RequestState state) {
    ProblemException problem =
        switch ((RequestState.Refusal) state) {
          case RequestState.Unavailable(String reason, var missing, _) ->
              new ProblemException(503, state.mayHavePlan() ? reason + IN_DOUBT : reason)
                  .with("missing", missing);
          case RequestState.Unanswerable(String reason) -> new ProblemException(422, reason);
          case RequestState.Busy(String reason) -> new ProblemException(429, reason);
          case RequestState.Withdrawn() ->
              new ProblemException(
                  410,
                  "the request was cancelled, or its plan has left the archive; to ask again, use a new Idempotency-Key");
          case RequestState.Failed(String reason) -> new ProblemException(500, reason);
        };
    return state.mayHavePlan() ? problem : problem.with("state", "refused");
  }

  private static ProblemException unknown(String request) {
    return new ProblemException(404, "there is no recent request '%s'".formatted(request));
  }
}
