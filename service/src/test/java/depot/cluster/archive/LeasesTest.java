package depot.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.archive.PlanChainReply.TicketState;
import depot.cluster.catalog.LeaderTime;
import depot.plan.Coverage;
import depot.plan.Question;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/// While a node may use a lease, the chain's latest plan of that name is the one that it names.
class LeasesTest {
  private static final long MILLIS = 1_000_000;
  private static final String NAME = "nightly";

  private PlanChain chain = new PlanChain();
  private long term = 1;
  private long nanos;
  private int requests;

  @Test
  void noHeldLeaseIsEverStale() throws ArchiveUnavailableException {
    int used = 0;
    int heldBack = 0;
    int queued = 0;
    for (int seed = 0; seed < 20; seed++) {
      var random = new SplittableRandom(seed);
      chain = new PlanChain();
      var nodes = List.of(new HeldLeases(() -> nanos), new HeldLeases(() -> nanos));
      var sent = new ArrayList<PlanChainCommand>(List.of(new PlanChainCommand.ReadClock()));
      long version = 1;
      for (int step = 0; step < 1_000; step++) {
        nanos += random.nextInt(120) * MILLIS;
        switch (random.nextInt(12)) {
          case 0, 1, 2, 3 -> {
            var _ =
                nodes
                    .get(random.nextInt(2))
                    .take(
                        NAME,
                        () -> {
                          PlanChainReply reply = lease();
                          nanos += random.nextInt(4) == 0 ? random.nextInt(600) * MILLIS : 0;
                          return reply;
                        });
          }
          case 4 -> {
            // A plan that waits in the queue behind another planner.
            var _ = reserved(ticket(), version++);
            sent.add(reserved(ticket(), version));
          }
          case 5 -> sent.add(publication(ticket(), version));
          case 6 -> sent.add(new PlanChainCommand.Delete(latest().latestId()));
          case 7 -> {
            byte[] checkpoint = chain.save();
            chain = new PlanChain();
            chain.restore(checkpoint);
            term += random.nextInt(4) == 0 ? 1 : 0;
          }
          default -> {
            int back = random.nextInt(Math.min(sent.size(), 3));
            TicketState state = apply(sent.get(sent.size() - 1 - back)).ticket();
            heldBack += state == TicketState.HELD_BACK ? 1 : 0;
            queued += state == TicketState.RESERVED ? 1 : 0;
          }
        }
        for (HeldLeases node : nodes) {
          Optional<PlanChainReply> held = node.find(NAME, () -> {});
          if (held.isPresent()) {
            used++;
            assertThat(idsOf(held.get())).as("seed %s", seed).isEqualTo(idsOf(latest()));
          }
        }
      }
    }
    assertThat(List.of(used, heldBack, queued)).allMatch(count -> count > 100);
  }

  @Test
  void aPlanWaitsForOneLeaseHoweverOftenThatIsRenewed() {
    apply(publication(ticket(), 1));
    assertThat(lease().ticket()).isEqualTo(TicketState.LEASED);
    PlanChainCommand.Publish next = publication(ticket(), 1);
    assertThat(apply(next).ticket()).isEqualTo(TicketState.HELD_BACK);

    // So long that its cut is too old. Its next attempt does not wait.
    nanos += 2 * PlanChain.MAX_CUT_AGE.toNanos();
    assertThat(apply(next).first()).isEmpty();
    assertThat(lease().ticket()).isEqualTo(TicketState.ABSENT);
    PlanChainCommand.Publish again = publication(ticket(), 1);
    assertThat(idsOf(apply(again))).containsExactly(2L);

    assertThat(lease().ticket()).isEqualTo(TicketState.LEASED);
    assertThat(idsOf(apply(again))).containsExactly(2L);
    assertThat(apply(new PlanChainCommand.Delete(1)).ticket()).isEqualTo(TicketState.ABSENT);
  }

  @Test
  void aLeaseIsRenewedOnceBeforeItEnds() throws ArchiveUnavailableException {
    apply(publication(ticket(), 1));
    var node = new HeldLeases(() -> nanos);
    var _ = node.take(NAME, this::lease);
    var renewals = new ArrayList<Long>();
    while (node.find(NAME, () -> renewals.add(nanos)).isPresent()) {
      nanos += 25 * MILLIS;
    }
    assertThat(renewals).containsExactly(125 * MILLIS);
    assertThat(nanos).isLessThan(NameLeases.TERM.toNanos());
  }

  private static List<Long> idsOf(PlanChainReply reply) {
    return reply.listings().stream().map(PlanListing::id).toList();
  }

  private PlanChainReply lease() {
    return apply(new PlanChainCommand.Lease(NAME));
  }

  private PlanChainReply latest() {
    return apply(new PlanChainCommand.Latest(NAME));
  }

  private PlanChainCommand.Publish reserved(PublicationTicket ticket, long version) {
    var cut = new Coverage(List.of(new Coverage.Entry(0, version, 1)));
    apply(new PlanChainCommand.Reserve(ticket, Requester.USER, cut, false));
    return publication(ticket, version);
  }

  private PlanChainCommand.Publish publication(PublicationTicket ticket, long version) {
    String body = "%064x".formatted(requests);
    var header =
        new PlanHeader(
            ticket.request(),
            NAME,
            "",
            Question.Kind.PLAN,
            true,
            false,
            Instant.EPOCH,
            1,
            1,
            1,
            1,
            0,
            0,
            body,
            1,
            1);
    return new PlanChainCommand.Publish(
        header,
        Requester.USER,
        ticket,
        new long[] {version},
        List.of(),
        chain.newestPlanId(),
        1,
        0);
  }

  private PublicationTicket ticket() {
    return new PublicationTicket("request-" + ++requests, "planner", now(), Long.MAX_VALUE / 2);
  }

  private PlanChainReply apply(PlanChainCommand command) {
    return chain.apply(command, now());
  }

  private LeaderTime now() {
    return new LeaderTime(term, "leader", nanos, Instant.EPOCH);
  }
}
