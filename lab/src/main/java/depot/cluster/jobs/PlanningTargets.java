package depot.cluster.jobs;

import depot.cluster.archive.ArchiveTargets;
import depot.cluster.archive.PlanHeader;
import depot.cluster.archive.PlanListing;
import depot.cluster.archive.Requester;
import depot.cluster.rpc.MessageCodec;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.lab.fuzz.FuzzSeeds;
import depot.lab.fuzz.FuzzTarget;
import depot.lab.fuzz.NullnessCheck;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.plan.SolidDiscs;
import depot.planner.HelpingPlanners.Times;
import depot.planner.SearchFocus;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// Fuzzing of what a node and a planner tell each other about a request.
public final class PlanningTargets {
  private static final List<MessageCodec<?>> CODECS =
      List.of(
          PlanJobServer.POLL.request(),
          PlanJobServer.POLL.reply(),
          DraftUpdate.CODEC,
          HelpCalls.START.request(),
          HelpCalls.FETCH.reply());

  private PlanningTargets() {}

  public static List<FuzzTarget> all() {
    return List.of(
        new FuzzTarget(
            "planning-calls",
            IllegalArgumentException.class,
            PlanningTargets::read,
            PlanningTargets::calls));
  }

  private static void read(byte[] input) throws ReflectiveOperationException {
    NullnessCheck.require(FuzzSeeds.choice(input, CODECS).decode(FuzzSeeds.rest(input)));
  }

  private static List<byte[]> calls() {
    PlanHeader header = ArchiveTargets.header("a", null);
    var poll =
        new PlanJobServer.Poll(
            "a",
            PlanJob.of(Question.of(2, 1), Requester.USER),
            0.5,
            PlanJobServer.Action.START,
            "f",
            false,
            "j");
    var cut = Coverage.of(new Coverage.Entry(0, 1, 2));
    var help =
        new HelpCalls.Start(
            "a",
            "n0",
            poll.question().json(),
            3,
            cut,
            0,
            SearchFocus.BOUND,
            Optional.of(true),
            new Times(1.5, 2));
    var news = new HelpCalls.News(HelpCalls.State.AUDITED, 2, update());
    Stream<byte[]> replies =
        Stream.<RequestState>of(
                new RequestState.Working("n0", new PlanProgress(1, 3.5, 2)),
                new RequestState.Published(
                    new PlanListing(1, Instant.EPOCH, header, List.of("n0"), false)),
                new RequestState.Unavailable("away", List.of(3)),
                new RequestState.Unanswerable("no"),
                new RequestState.Busy("later"),
                new RequestState.Withdrawn(),
                new RequestState.Failed("broke"))
            .map(state ->
                PlanJobServer.POLL.reply().encode(PlanJobServer.PollReply.of(state, false)))
            .map(reply -> FuzzSeeds.choosing(1, reply));
    return Stream.concat(
            Stream.of(
                FuzzSeeds.choosing(0, PlanJobServer.POLL.request().encode(poll)),
                FuzzSeeds.choosing(2, DraftUpdate.CODEC.encode(update())),
                FuzzSeeds.choosing(3, HelpCalls.START.request().encode(help)),
                FuzzSeeds.choosing(4, HelpCalls.FETCH.reply().encode(news))),
            replies)
        .toList();
  }

  private static DraftUpdate update() {
    var points = new Points(Space.EUCLIDEAN_2, new double[] {1, 2, 3, 4});
    var discs = new SolidDiscs(points, new double[] {2, 2}, new double[2], new long[] {5, 6});
    var certificate =
        new Certificate(points, new long[] {1, 2}, 1, discs, Certificate.Centres.ANYWHERE);
    return new DraftUpdate(
        new Standby.Key("a", "d"),
        "p",
        1.5,
        Optional.of(new DraftUpdate.Sites(points, 2, points)),
        Optional.of(new DraftUpdate.Proof(Coverage.of(new Coverage.Entry(0, 1, 2)), certificate)));
  }
}
