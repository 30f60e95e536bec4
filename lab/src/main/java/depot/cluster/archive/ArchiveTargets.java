package depot.cluster.archive;

import depot.cluster.catalog.LeaderTime;
import depot.formats.CertificateCsv;
import depot.lab.fuzz.FuzzSeeds;
import depot.lab.fuzz.FuzzTarget;
import depot.plan.Coverage;
import depot.plan.Question;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/// Fuzzing of the plan chain's commands and state, and of the bodies of plans.
public final class ArchiveTargets {
  private static final LeaderTime TIME = new LeaderTime(1, "p", 2, Instant.EPOCH);

  private ArchiveTargets() {}

  public static List<FuzzTarget> all() {
    return List.of(
        new FuzzTarget(
            "chain-commands",
            IllegalArgumentException.class,
            ArchiveTargets::apply,
            () -> List.of(FuzzSeeds.parted(commands()))),
        new FuzzTarget(
            "chain-state",
            IllegalArgumentException.class,
            ArchiveTargets::restore,
            () -> List.of(apply(FuzzSeeds.parted(commands())))),
        new FuzzTarget(
            "plan-body",
            IllegalArgumentException.class,
            ArchiveTargets::open,
            () -> FuzzSeeds.plans().stream().map(plan -> PlanBody.of(plan).bytes()).toList()));
  }

  /// Returns the state that the commands lead to.
  private static byte[] apply(byte[] input) {
    var chain = new PlanChain();
    for (byte[] command : FuzzSeeds.parts(input)) {
      byte[] before = chain.save();
      try {
        chain.apply(command, TIME);
      } catch (IllegalArgumentException refusal) {
        FuzzTarget.require(
            Arrays.equals(before, chain.save()), "a refused command changes nothing");
      }
    }
    var restored = new PlanChain();
    try {
      restored.restore(chain.save());
    } catch (IllegalArgumentException e) {
      throw new AssertionError("the chain reached a state that it cannot restore", e);
    }
    FuzzTarget.require(
        Arrays.equals(restored.save(), chain.save()), "a restored chain is the same");
    return chain.save();
  }

  private static void restore(byte[] state) {
    var chain = new PlanChain();
    chain.restore(state);
    commands().forEach(command -> chain.apply(command, TIME));
    chain.save();
  }

  /// A body is named by its own checksums, so any bytes can be one.
  private static void open(byte[] bytes) {
    var body = new PlanBody(bytes);
    FuzzTarget.require(body.matches(body.key(), PlanBody.Extent.WHOLE), "a body matches its key");
    CertificateCsv.write(body.plan().certificate());
  }

  public static List<byte[]> commands() {
    var holders = List.of("n0", "n1");
    return Stream.of(
            new PlanChainCommand.Reserve(
                ticket("a"), Requester.USER, Coverage.of(new Coverage.Entry(0, 1, 5, 7)), true),
            new PlanChainCommand.Renew(ticket("a")),
            new PlanChainCommand.Publish(
                header("a", null),
                Requester.USER,
                ticket("a"),
                new long[] {1, -1},
                holders,
                0,
                100,
                0),
            new PlanChainCommand.Publish(
                header("b", "nightly"),
                Requester.SCHEDULE,
                ticket("b"),
                new long[] {2, 1},
                holders,
                1,
                100,
                7),
            new PlanChainCommand.ReserveName("n0", "nightly", TIME),
            new PlanChainCommand.ReadClock(),
            new PlanChainCommand.Delete(2),
            new PlanChainCommand.Move(1, 0, List.of("n2"), 1),
            new PlanChainCommand.Trace("a", "note"),
            new PlanChainCommand.Close("c", "note"),
            new PlanChainCommand.Reopen("b", "note"),
            new PlanChainCommand.Latest("nightly"),
            new PlanChainCommand.Earlier("2", null),
            new PlanChainCommand.TakeSiteIds(2, 40, "key"),
            new PlanChainCommand.EarlierInSeries("series 0", "2", "nightly", List.of(1L)),
            new PlanChainCommand.SkipIds(new IdCeilings(70, 700), "key"),
            new PlanChainCommand.ResumeIds(new IdCeilings(80, 800), "key"),
            new PlanChainCommand.Before(9, null, 1),
            new PlanChainCommand.HeldBy("n0", 9, 2),
            new PlanChainCommand.Release(ticket("b")))
        .map(JsonMapper.shared()::writeValueAsBytes)
        .toList();
  }

  private static PublicationTicket ticket(String request) {
    return new PublicationTicket(request, "n0", TIME, 9);
  }

  public static PlanHeader header(String request, @Nullable String name) {
    return new PlanHeader(
        request,
        name,
        "2",
        Question.Kind.PLAN,
        true,
        false,
        Instant.EPOCH,
        2,
        12,
        3.5,
        2,
        0,
        0,
        "0".repeat(64),
        1,
        70);
  }
}
