package depot.server.api;

import static depot.server.api.PlanRoutes.orUnavailable;
import static java.nio.charset.StandardCharsets.UTF_8;

import depot.client.format.QuestionJson;
import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.Listing;
import depot.cluster.planning.RequestState;
import depot.cluster.planning.Requests;
import depot.plan.Progress;
import depot.plan.Question;
import depot.plan.survey.Drops;
import depot.server.http.Call;
import depot.server.http.ProblemException;
import depot.server.http.Reply;
import depot.server.http.Router;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Supplier;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Asking for a plan, and following a request that was left to run.
public record RequestRoutes(
    Requests requests, PlanRoutes plans, Drops drops, Supplier<UUID> randomIds) {

  public void addTo(Router router) {
    router
        .post("/v1/plans", orUnavailable(this::ask))
        .get("/v1/requests/{id}", orUnavailable(this::follow))
        .delete("/v1/requests/{id}", orUnavailable(this::withdraw));
  }

  private Reply ask(Call call) throws ArchiveUnavailableException, InterruptedException {
    Question question = question(call);
    String request = idOf(call, question);
    if (call.header("Prefer").orElse("").toLowerCase(Locale.ROOT).contains("respond-async")) {
      return Reply.json(202, describe(request, requests.start(request, question)))
          .withHeader("Location", "/v1/requests/" + request)
          .withHeader("Preference-Applied", "respond-async");
    }
    // A large question would otherwise keep batches out for as long as its plan takes.
    call.forgetBody();
    RequestState end = requests.answer(request, question);
    if (end instanceof RequestState.Published(Listing plan)) {
      return plans.created(plan);
    }
    throw refusal(end);
  }

  private Reply follow(Call call) throws ArchiveUnavailableException, InterruptedException {
    String request = call.path("id");
    RequestState state = requests.state(request).orElseThrow(() -> unknown(request));
    ObjectNode description = describe(request, state);
    return state instanceof RequestState.Published(Listing plan)
        ? Reply.json(303, description).withHeader("Location", PlanRoutes.pathOf(plan.id()))
        : Reply.json(200, description).withHeader("Cache-Control", "no-store");
  }

  private Reply withdraw(Call call) throws ArchiveUnavailableException {
    if (!requests.withdraw(call.path("id"))) {
      throw unknown(call.path("id"));
    }
    return Reply.of(204, "text/plain", new byte[0]);
  }

  private Question question(Call call) {
    try {
      Question question =
          QuestionJson.read(call.body(Requests.LARGEST_QUESTION_BYTES), drops.space());
      question.requireSuits(drops.space(), drops.partitions());
      return question;
    } catch (IllegalArgumentException e) {
      throw new ProblemException(400, String.valueOf(e.getMessage()));
    }
  }

  /// The question is part of the id, so a key that is used again cannot fetch another's answer.
  private String idOf(Call call, Question question) {
    return call.header("Idempotency-Key")
        .map(key -> key + new String(QuestionJson.write(question), UTF_8))
        .map(text -> UUID.nameUUIDFromBytes(text.getBytes(UTF_8)))
        .orElseGet(randomIds)
        .toString();
  }

  private static ObjectNode describe(String request, RequestState state) {
    ObjectNode tree = JsonMapper.shared().createObjectNode().put("request", request);
    switch (state) {
      case RequestState.Published(Listing plan) ->
          tree.put("state", "published").put("plan", plan.id());
      case RequestState.Working(String planner, Progress progress) -> {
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

  /// `state` tells the end of a request from the passing trouble of the node that was asked.
  private static ProblemException refusal(RequestState state) {
    ProblemException problem =
        switch ((RequestState.Refusal) state) {
          case RequestState.Unavailable(String reason, var missing) ->
              new ProblemException(503, reason).with("missing", missing);
          case RequestState.Unanswerable(String reason) -> new ProblemException(422, reason);
          case RequestState.Busy(String reason) -> new ProblemException(429, reason);
          case RequestState.Withdrawn() -> new ProblemException(410, "the request was withdrawn");
          case RequestState.Failed(String reason) -> new ProblemException(500, reason);
        };
    return problem.with("state", "refused");
  }

  private static ProblemException unknown(String request) {
    return new ProblemException(404, "there is no recent request '%s'".formatted(request));
  }
}
