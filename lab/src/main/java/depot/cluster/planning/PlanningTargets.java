package depot.cluster.planning;

import depot.cluster.archive.ArchiveTargets;
import depot.cluster.archive.Header;
import depot.cluster.archive.Listing;
import depot.cluster.archive.Requester;
import depot.lab.fuzz.Samples;
import depot.lab.fuzz.Target;
import depot.lab.fuzz.Wholeness;
import depot.plan.Progress;
import depot.plan.Question;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/// Fuzzing of what a node and a planner tell each other about a request.
public final class PlanningTargets {
  private static final List<Class<?>> TYPES = List.of(Desk.Enquiry.class, RequestState.class);

  private PlanningTargets() {}

  public static List<Target> all() {
    return List.of(
        new Target(
            "planning-calls",
            JacksonException.class,
            PlanningTargets::read,
            PlanningTargets::calls));
  }

  /// A planner that does not know of a request answers null.
  private static void read(byte[] input) throws ReflectiveOperationException {
    Wholeness.require(
        Optional.ofNullable(
            JsonMapper.shared().readValue(Samples.rest(input), Samples.choice(input, TYPES))));
  }

  private static List<byte[]> calls() {
    Header header = ArchiveTargets.header("a", null);
    return Stream.of(
            new Desk.Enquiry(
                "a", Asked.of(Question.of(2, 1), Requester.USER), 0.5, Desk.Wish.START, "f", false),
            new RequestState.Working("n0", new Progress(1, 3.5, 2)),
            new RequestState.Published(new Listing(1, Instant.EPOCH, header, List.of("n0"), false)),
            new RequestState.Unavailable("away", List.of(3)),
            new RequestState.Unanswerable("no"),
            new RequestState.Busy("later"),
            new RequestState.Withdrawn(),
            new RequestState.Failed("broke"))
        .map(call ->
            Samples.choosing(
                call instanceof RequestState ? 1 : 0, JsonMapper.shared().writeValueAsBytes(call)))
        .toList();
  }
}
