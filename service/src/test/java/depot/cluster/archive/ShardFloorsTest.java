package depot.cluster.archive;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.archive.PlanChainReply.TicketState;
import depot.cluster.catalog.LeaderTime;
import depot.cluster.partition.Marks;
import depot.plan.Coverage;
import depot.plan.Question;
import depot.plan.ShardId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// The order of plans over a partition that has split, through checkpoints.
class ShardFloorsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final FakeCatalog catalog = new FakeCatalog();
  private final PlanChainClient chain = new PlanChainClient(catalog);

  @Test
  void noShardsVersionFallsThoughTheSumRisesAndAnUnlistedShardIsAtZero() throws Exception {
    assertThat(publish(ticket("first"), cut(3, 2, 2)).first()).isPresent();

    assertThat(publish(ticket("lower"), cut(3, 9, 1)).first()).isEmpty();
    assertThat(publish(ticket("unlisted"), cut(9)).first()).isEmpty();
    assertThat(reserve(ticket("reserving"), cut(9)).ticket()).isEqualTo(TicketState.ABSENT);
    assertThat(publish(ticket("higher"), cut(3, 2, 3)).first()).isPresent();
  }

  @Test
  void aCutFromBeforeASplitIsRaisedToOneAheadOfItAndNeedsNoNewPin() throws Exception {
    PublicationTicket behind = ticket("behind");
    PublicationTicket ahead = ticket("ahead");
    reserve(ahead, cut(3, 1, 2));

    Coverage raised = cut(2).raisedTo(reserve(behind, cut(2)).raised());

    assertThat(raised).isEqualTo(cut(3, 1, 2));
    assertThat(publish(ahead, cut(3, 1, 2)).first()).isPresent();
    assertThat(publish(behind, raised).first()).isPresent();
  }

  @Test
  void aPlanWaitsForAReservationThatOnlyAChildsVersionWouldSpoil() throws Exception {
    reserve(ticket("ahead"), cut(3, 1, 1));
    PublicationTicket behind = ticket("behind");
    reserve(behind, cut(3, 1, 2));

    assertThat(publish(behind, cut(3, 1, 2)).ticket()).isEqualTo(TicketState.RESERVED);
  }

  private PublicationTicket ticket(String request) {
    LeaderTime now = catalog.leaderTime(TIMEOUT).orElseThrow();
    return new PublicationTicket(request, "n0", now, Long.MAX_VALUE);
  }

  private PlanChainReply reserve(PublicationTicket ticket, Coverage cut) throws Exception {
    return chain.submit(new PlanChainCommand.Reserve(ticket, Requester.USER, cut, false), TIMEOUT);
  }

  private PlanChainReply publish(PublicationTicket ticket, Coverage cut) throws Exception {
    var header =
        new PlanHeader(
            ticket.request(),
            null,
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
            "0".repeat(64),
            1,
            1);
    return chain.submit(
        new PlanChainCommand.Publish(
            header,
            Requester.USER,
            ticket,
            ArchivePublisher.versionsOf(cut),
            List.of("n0"),
            0,
            1 << 20,
            0,
            new RecordCommand.Advance(0, Marks.NONE),
            requireNonNullElse(VersionFloors.packOthers(VersionFloors.of(cut)), new long[0])),
        TIMEOUT);
  }

  private static Coverage cut(long... versions) {
    return new Coverage(
        IntStream.range(0, versions.length)
            .mapToObj(shard -> new Coverage.Entry(new ShardId(0, shard), versions[shard], 1, 1))
            .toList());
  }
}
