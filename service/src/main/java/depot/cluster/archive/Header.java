package depot.cluster.archive;

import depot.plan.Plan;
import depot.plan.Question;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// What the catalog keeps of a plan: enough to list it, and to find and check its body.
///
/// @param request the request that it answers; no request is answered twice
/// @param subject equal for plans of which one is a good start for the other
/// @param body the body's [Body#key]
public record Header(
    String request,
    @Nullable String name,
    String subject,
    boolean complete,
    Instant issuedAt,
    int k,
    long drops,
    double radius,
    double lowerBound,
    String body,
    long bodyBytes) {

  public Header {
    Objects.requireNonNull(request, "request");
    Objects.requireNonNull(subject, "subject");
    Objects.requireNonNull(issuedAt, "issuedAt");
    Body.requireKey(body);
  }

  static Header of(String request, Plan plan, Body body) {
    return new Header(
        request,
        plan.question().name(),
        subjectOf(plan.question()),
        plan.complete(),
        plan.issuedAt(),
        plan.question().k(),
        plan.coverage().drops(),
        plan.radius(),
        plan.lowerBound(),
        body.key(),
        body.bytes().length);
  }

  static String subjectOf(Question question) {
    return question.k() + " " + question.siting();
  }
}
