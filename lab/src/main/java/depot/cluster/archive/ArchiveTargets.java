package depot.cluster.archive;

import depot.client.format.CertificateCsv;
import depot.cluster.catalog.LeaderTime;
import depot.lab.fuzz.Samples;
import depot.lab.fuzz.Target;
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

  public static List<Target> all() {
    return List.of(
        new Target(
            "chain-commands",
            IllegalArgumentException.class,
            ArchiveTargets::apply,
            () -> List.of(Samples.parted(commands()))),
        new Target(
            "chain-state",
            IllegalArgumentException.class,
            ArchiveTargets::restore,
            () -> List.of(apply(Samples.parted(commands())))),
        new Target(
            "plan-body",
            IllegalArgumentException.class,
            ArchiveTargets::open,
            () -> Samples.plans().stream().map(plan -> Body.of(plan).bytes()).toList()));
  }

  /// Returns the state that the commands lead to.
  private static byte[] apply(byte[] input) {
    var chain = new PlanChain();
    for (byte[] command : Samples.parts(input)) {
      byte[] before = chain.save();
      try {
        chain.apply(command, TIME);
      } catch (IllegalArgumentException refusal) {
        Target.require(Arrays.equals(before, chain.save()), "a refused command changes nothing");
      }
    }
    var restored = new PlanChain();
    try {
      restored.restore(chain.save());
    } catch (IllegalArgumentException e) {
      throw new AssertionError("the chain reached a state that it cannot restore", e);
    }
    Target.require(Arrays.equals(restored.save(), chain.save()), "a restored chain is the same");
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
    var body = new Body(bytes);
    Target.require(body.matches(body.key(), Body.Extent.WHOLE), "a body matches its key");
    CertificateCsv.write(body.plan().certificate());
  }

  private static List<byte[]> commands() {
    var holders = List.of("n0", "n1");
    return Stream.of(
            new Command.Attend("t", true, List.of(new Turns.Place("u", 1))),
            new Command.Publish(
                header("a", null), Requester.USER, TIME, new long[] {1, -1}, holders, 0, 100),
            new Command.Publish(
                header("b", "nightly"),
                Requester.SCHEDULE,
                TIME,
                new long[] {2, 1},
                holders,
                1,
                100),
            new Command.ReserveName("n0", "nightly"),
            new Command.ReadClock(),
            new Command.Delete(2),
            new Command.Move(1, holders, List.of("n2")),
            new Command.Trace("a", "note"),
            new Command.Close("c", "note"),
            new Command.Reopen("b"),
            new Command.Latest("nightly"),
            new Command.Earlier("2", null),
            new Command.Before(9, null, 1),
            new Command.HeldBy("n0"),
            new Command.Leave("u"))
        .map(JsonMapper.shared()::writeValueAsBytes)
        .toList();
  }

  public static Header header(String request, @Nullable String name) {
    return new Header(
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
