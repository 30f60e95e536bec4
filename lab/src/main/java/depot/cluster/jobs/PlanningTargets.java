package depot.cluster.jobs;

import depot.cluster.archive.ArchiveTargets;
import depot.cluster.archive.PlanHeader;
import depot.cluster.archive.PlanListing;
import depot.cluster.archive.Requester;
import depot.lab.fuzz.FuzzSeeds;
import depot.lab.fuzz.FuzzTarget;
import depot.lab.fuzz.NullnessCheck;
import depot.plan.PlanProgress;
import depot.plan.Question;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/// Fuzzing of what a node and a planner tell each other about a request.
public final class PlanningTargets {
  private static final List<Class<?>> TYPES =
      List.of(PlanJobServer.Enquiry.class, RequestState.class);

  private PlanningTargets() {}

  public static List<FuzzTarget> all() {
    return List.of(
        new FuzzTarget(
            "planning-calls",
            JacksonException.class,
            PlanningTargets::read,
            PlanningTargets::calls));
  }

  /// A planner that does not know of a request answers null.
  private static void read(byte[] input) throws ReflectiveOperationException {
    NullnessCheck.require(
        Optional.ofNullable(
            JsonMapper.shared().readValue(FuzzSeeds.rest(input), FuzzSeeds.choice(input, TYPES))));
  }

  private static List<byte[]> calls() {
    PlanHeader header = ArchiveTargets.header("a", null);
    return Stream.of(
            new PlanJobServer.Enquiry(
                "a",
                PlanJob.of(Question.of(2, 1), Requester.USER),
                0.5,
                PlanJobServer.Wish.START,
                "f",
                false),
            new RequestState.Working("n0", new PlanProgress(1, 3.5, 2)),
            new RequestState.Published(
                new PlanListing(1, Instant.EPOCH, header, List.of("n0"), false)),
            new RequestState.Unavailable("away", List.of(3)),
            new RequestState.Unanswerable("no"),
            new RequestState.Busy("later"),
            new RequestState.Withdrawn(),
            new RequestState.Failed("broke"))
        .map(call ->
            FuzzSeeds.choosing(
                call instanceof RequestState ? 1 : 0, JsonMapper.shared().writeValueAsBytes(call)))
        .toList();
  }
}
