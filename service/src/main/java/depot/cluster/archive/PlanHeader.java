package depot.cluster.archive;

import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.Question;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// What the catalog keeps of a plan: enough to list it, and to find and check its body.
///
/// @param request the request that it answers; no request is answered twice
/// @param subject the name of its [PlanSeries], or before format level 5 a `Level4Subject`
/// @param complete whether it covers every partition that its question asked for
/// @param scoped whether that was only some of them
/// @param leftOut the drops outside its scope, and those that a cover leaves beyond its radius
/// @param body the body's [PlanBody#key]
public record PlanHeader(
    String request,
    @Nullable String name,
    String subject,
    Question.Kind kind,
    boolean complete,
    boolean scoped,
    Instant issuedAt,
    int k,
    long drops,
    double radius,
    double lowerBound,
    int leastSites,
    long leftOut,
    String body,
    int frontBytes,
    long bodyBytes) {

  public PlanHeader {
    Objects.requireNonNull(request, "request");
    Objects.requireNonNull(subject, "subject");
    Objects.requireNonNull(issuedAt, "issuedAt");
    Objects.requireNonNull(kind, "kind");
    PlanBody.requireKey(body);
  }

  static PlanHeader of(String request, String subject, Plan plan, PlanBody body) {
    return new PlanHeader(
        request,
        plan.question().name(),
        subject,
        plan.question().kind(),
        plan.complete(),
        !plan.question().scope().hasAllPartitions(),
        plan.issuedAt(),
        plan.k(),
        plan.coverage().drops(),
        plan.radius(),
        plan.lowerBound(),
        plan.leastSites(),
        plan.dropsLeftOut()
            + plan.details(PartialCover.Outcome.class).map(it -> it.beyond().drops()).orElse(0L),
        body.key(),
        body.frontLength(),
        body.bytes().length);
  }

  /// Whether its radius is a drive time.
  public boolean measuresTime() {
    return subject.startsWith(PlanSeries.PREFIX_BY_ROAD);
  }

  /// Whether it may be served as the latest plan of its name.
  boolean isWholePlan() {
    return complete && !scoped && kind != Question.Kind.SCORE;
  }
}
