package depot.cluster.archive;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cluster.archive.PlanChainReply.TicketState;
import depot.cluster.catalog.LeaderTime;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.Question;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Planners take random steps against one [PlanChain] while batches arrive. They die and freeze,
/// their commands are repeated late, and the catalog changes leader and restarts from checkpoints.
class ReservationsTest {
  private static final int SEEDS = Integer.getInteger("depot.reservationSeeds", 40);
  private static final int STEPS = 3_000;
  private static final int PARTITIONS = 3;
  private static final long MILLIS = 1_000_000;

  /// Mistakes around the chain, each of which some seed must expose.
  enum Mistake {
    CHECKPOINT_FORGETS_RESERVATIONS,
    DECLARED_LOSS_KEEPS_RESERVATIONS,
    PLANNER_AUDITS_ITS_OWN_PIN,
    TIME_IS_TAKEN_AFTER_THE_PIN,
    NEWEST_PLAN_IS_READ_AFTER_SAVING
  }

  @Test
  void everyPromiseHoldsForEverySeed() {
    var seen = new HashSet<String>();
    IntStream.range(0, SEEDS).forEach(seed -> seen.addAll(new Run(seed, null).run()));

    assertThat(seen)
        .containsExactlyInAnyOrder("raised", "waited", "evicted", "full", "unreserved", "retried");
  }

  @ParameterizedTest
  @EnumSource
  void aPlantedMistakeIsFound(Mistake mistake) {
    assertThatThrownBy(() -> IntStream.range(0, 200).forEach(seed -> new Run(seed, mistake).run()))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void aPlannerThatRenewsIsAwaitedUntilItFallsSilent() {
    var run = new Run(0, null);
    Attempt slow = run.pinned("slow");
    run.apply(new PlanChainCommand.Reserve(slow.ticket, Requester.USER, slow.cut, true));
    run.versions[0]++;
    Attempt quick = run.pinned("quick");
    run.reserve(quick);
    run.save(quick);
    run.apply(quick.publish());

    for (int renewal = 0; renewal < 10; renewal++) {
      run.nanos += 300 * MILLIS;
      run.apply(new PlanChainCommand.Renew(slow.ticket));
    }
    assertThat(run.newestId).isZero();
    run.nanos += PublicationQueue.MAX_WAIT.toNanos();
    assertThat(run.apply(new PlanChainCommand.Renew(quick.ticket)).first()).isPresent();
  }

  @Test
  void aSuccessorDoesNotWaitForThePlannerThatItReplaced() {
    var run = new Run(0, null);
    run.reserve(run.pinned("request"));
    run.versions[0]++;
    Attempt successor = run.pinned("request");
    run.reserve(successor);
    run.save(successor);

    assertThat(run.apply(successor.publish()).first()).isPresent();
  }

  @Test
  void aCutThatIsPinnedAfterAReservationIsNotRaisedToIt() {
    var run = new Run(0, null);
    run.versions[0] = 9;
    run.reserve(run.pinned("before an undeclared loss"));
    run.versions[0] = 4;
    Attempt after = run.pinned("after it");
    run.reserve(after);

    assertThat(after.cut.versionOf(0)).isEqualTo(4);
  }

  private enum Step {
    PINNED,
    AUDITING,
    SAVED,
    WAITING
  }

  /// One planner's attempt, with the facts that the chain's promises are checked against.
  private static final class Attempt {
    PublicationTicket ticket;
    Coverage cut;
    Requester requester = Requester.USER;
    Step step = Step.PINNED;
    long pinnedAtNanos;
    long reservedInEra = -1;
    long savedAfterPlan;
    long newestSeen;
    long waitingSinceNanos;
    long frozenUntilNanos;
    String body;

    Attempt(PublicationTicket ticket, Coverage cut, String body) {
      this.ticket = ticket;
      this.cut = cut;
      this.body = body;
    }

    PlanChainCommand.Publish publish() {
      Instant issuedAt = ticket.cutBegan().timeOfDay();
      var header =
          new PlanHeader(
              ticket.request(),
              "name",
              "",
              Question.Kind.PLAN,
              true,
              false,
              issuedAt,
              1,
              1,
              1,
              1,
              0,
              0,
              body,
              1,
              1);
      long[] versions = ArchivePublisher.versionsOf(cut);
      return new PlanChainCommand.Publish(
          header, requester, ticket, versions, List.of(), newestSeen, 1, 0);
    }
  }

  private static final class Run {
    private final int seed;
    private final Random random;
    private final @Nullable Mistake mistake;
    private final List<Attempt> running = new ArrayList<>();
    private final List<PlanChainCommand> sent = new ArrayList<>();
    private final Map<String, Attempt> byBody = new HashMap<>();
    private final Map<String, Long> planOfRequest = new HashMap<>();
    private final Set<String> published = new HashSet<>();
    private final Set<String> seen = new HashSet<>();
    private final long[] floors = new long[PARTITIONS];
    final long[] versions = new long[PARTITIONS];
    private PlanChain chain = new PlanChain();
    private long term = 1;

    /// Rises with each event that voids all reservations.
    private long era;

    long nanos;
    long newestId;

    Run(int seed, @Nullable Mistake mistake) {
      this.seed = seed;
      this.random = new Random(seed);
      this.mistake = mistake;
    }

    Set<String> run() {
      int planners = 2 + random.nextInt(30);
      int maxStepMillis = 1 + random.nextInt(20);
      int batchPercent = random.nextInt(3) * 15;
      for (int step = 0; step < STEPS; step++) {
        nanos += random.nextLong(maxStepMillis * MILLIS);
        versions[random.nextInt(PARTITIONS)] += random.nextInt(100) < batchPercent ? 1 : 0;
        if (random.nextInt(15) == 0) {
          fault();
        } else if (running.size() < planners && random.nextInt(3) == 0) {
          running.add(begin(step));
        } else if (!running.isEmpty()) {
          Attempt attempt = running.get(random.nextInt(running.size()));
          if (attempt.frozenUntilNanos <= nanos && !advance(attempt)) {
            running.remove(attempt);
          }
        }
      }
      return seen;
    }

    /// Two planners sometimes work on one request, and some plans cover only a few partitions.
    private Attempt begin(int step) {
      boolean shared = !running.isEmpty() && random.nextInt(20) == 0;
      Attempt attempt = pinned(shared ? running.getFirst().ticket.request() : "r" + step);
      attempt.requester = random.nextInt(20) == 0 ? Requester.SCHEDULE : Requester.USER;
      if (random.nextInt(5) == 0) {
        attempt.cut = attempt.cut.restrictedTo(Set.of(random.nextInt(PARTITIONS)));
      }
      attempt.step = random.nextInt(6) == 0 ? Step.AUDITING : Step.PINNED;
      return attempt;
    }

    Attempt pinned(String request) {
      nanos++;
      var cut =
          new Coverage(
              IntStream.range(0, PARTITIONS)
                  .mapToObj(p -> new Coverage.Entry(p, versions[p], versions[p], -versions[p]))
                  .toList(),
              IntStream.range(0, PARTITIONS)
                  .mapToObj(p -> new OpenLoad(p, "load", Long.MAX_VALUE, versions[p]))
                  .toList());
      var ticket = new PublicationTicket(request, "n0", now(), Long.MAX_VALUE);
      var attempt = new Attempt(ticket, cut, "%064x".formatted(byBody.size()));
      attempt.pinnedAtNanos = nanos;
      byBody.put(attempt.body, attempt);
      return attempt;
    }

    private void fault() {
      int kind = random.nextInt(100);
      Attempt victim = running.isEmpty() ? null : running.get(random.nextInt(running.size()));
      if (kind < 30 && !sent.isEmpty()) {
        repeat(sent.get(Math.max(0, sent.size() - 1 - random.nextInt(60))));
      } else if (kind < 50) {
        restartFromCheckpoint();
      } else if (kind < 60) {
        running.remove(victim);
      } else if (kind < 80 && victim != null) {
        victim.frozenUntilNanos = nanos + random.nextLong(7_000 * MILLIS);
      } else if (kind < 97) {
        long id = newestId - random.nextInt(3);
        apply(new PlanChainCommand.Delete(id));
        planOfRequest.values().remove(id);
      } else if (kind < 98) {
        term++;
        era++;
      } else {
        declareLoss();
      }
    }

    /// A late copy that reserves anew, after an eviction, promises the attempt nothing.
    private void repeat(PlanChainCommand command) {
      if (command instanceof PlanChainCommand.Reserve reserve) {
        running.stream()
            .filter(attempt -> attempt.ticket.equals(reserve.ticket()) && !isReserved(attempt))
            .forEach(attempt -> attempt.reservedInEra = -1);
      }
      apply(command);
    }

    private void restartFromCheckpoint() {
      var saved = (ObjectNode) JsonMapper.shared().readTree(chain.save());
      if (mistake == Mistake.CHECKPOINT_FORGETS_RESERVATIONS) {
        saved.putArray("queue");
      }
      chain = new PlanChain();
      chain.restore(JsonMapper.shared().writeValueAsBytes(saved));
    }

    /// No reservation may outlive it. Batches are not really taken back here, since a plan that was
    /// audited before the loss may still be published after it.
    private void declareLoss() {
      if (mistake != Mistake.DECLARED_LOSS_KEEPS_RESERVATIONS) {
        chain.nodeDeclaredLost();
      }
      era++;
      for (Attempt attempt : running) {
        check(!isReserved(attempt), "a reservation outlived a declared loss");
      }
    }

    /// Returns whether the attempt goes on.
    private boolean advance(Attempt attempt) {
      return switch (attempt.step) {
        case PINNED -> reserve(attempt);
        case AUDITING -> save(attempt);
        case SAVED -> publish(attempt);
        case WAITING -> await(attempt, apply(new PlanChainCommand.Renew(attempt.ticket)));
      };
    }

    boolean reserve(Attempt attempt) {
      if (mistake == Mistake.TIME_IS_TAKEN_AFTER_THE_PIN) {
        attempt.ticket =
            new PublicationTicket(attempt.ticket.request(), "n0", now(), Long.MAX_VALUE);
      }
      var reserve =
          new PlanChainCommand.Reserve(attempt.ticket, attempt.requester, attempt.cut, false);
      PlanChainReply reply = send(reserve);
      if (reply.ticket() != TicketState.RESERVED) {
        note("full", reply.ticket() == TicketState.QUEUE_FULL);
        return reply.ticket() == TicketState.QUEUE_FULL;
      }
      if (random.nextInt(10) == 0) {
        Attempt other = pinned("between " + nanos);
        apply(new PlanChainCommand.Reserve(other.ticket, Requester.USER, other.cut, false));
        PlanChainReply again = apply(reserve);
        note("retried", true);
        check(
            again.ticket() != TicketState.RESERVED || again.raised().equals(reply.raised()),
            "a retry changed a reservation");
        apply(new PlanChainCommand.Release(other.ticket));
      }
      note("raised", !reply.raised().entries().isEmpty());
      if (mistake != Mistake.PLANNER_AUDITS_ITS_OWN_PIN) {
        attempt.cut = attempt.cut.raisedTo(reply.raised());
      }
      for (OpenLoad load : attempt.cut.openLoads()) {
        check(
            load.savedRows() == attempt.cut.versionOf(load.partition()),
            "an open load is of another version");
      }
      attempt.reservedInEra = era;
      attempt.waitingSinceNanos = nanos;
      attempt.step = Step.AUDITING;
      return true;
    }

    boolean save(Attempt attempt) {
      attempt.savedAfterPlan = newestId;
      attempt.newestSeen = newestId;
      attempt.step = Step.SAVED;
      return true;
    }

    private boolean publish(Attempt attempt) {
      boolean reserved = isReserved(attempt);
      if (attempt.reservedInEra >= 0 && !reserved) {
        note("evicted", true);
        check(
            mayBeVoid(attempt)
                || nanos - attempt.waitingSinceNanos
                    >= PublicationQueue.MAX_SCHEDULED_WAIT.toNanos(),
            "a reservation was lost before anybody had waited for it");
      }
      if (mistake == Mistake.NEWEST_PLAN_IS_READ_AFTER_SAVING) {
        attempt.newestSeen = newestId;
      }
      PlanChainReply reply = send(attempt.publish());
      if (!reserved) {
        note("unreserved", published.contains(attempt.body));
        return false;
      }
      attempt.step = Step.WAITING;
      attempt.waitingSinceNanos = nanos;
      return await(attempt, reply);
    }

    private boolean await(Attempt attempt, PlanChainReply reply) {
      if (reply.ticket() != TicketState.RESERVED || published.contains(attempt.body)) {
        check(
            published.contains(attempt.body) || mayBeVoid(attempt),
            "a plan that kept its reservation was refused");
        return false;
      }
      note("waited", true);
      Duration limit =
          attempt.requester == Requester.SCHEDULE
              ? PublicationQueue.MAX_SCHEDULED_WAIT
              : PublicationQueue.MAX_WAIT;
      check(
          mayBeVoid(attempt) || nanos - attempt.waitingSinceNanos < limit.toNanos(),
          "a finished plan waited too long");
      return true;
    }

    private boolean mayBeVoid(Attempt attempt) {
      return attempt.reservedInEra != era
          || attempt.ticket.ageIfValid(now()).isEmpty()
          || published.stream()
              .anyMatch(body ->
                  requireNonNull(byBody.get(body))
                      .ticket
                      .request()
                      .equals(attempt.ticket.request()));
    }

    private boolean isReserved(Attempt attempt) {
      return apply(new PlanChainCommand.Renew(attempt.ticket)).ticket() == TicketState.RESERVED;
    }

    private PlanChainReply send(PlanChainCommand command) {
      sent.add(command);
      return apply(command);
    }

    PlanChainReply apply(PlanChainCommand command) {
      // Plans that this command lists are checked before it can delete them.
      noteNewPlans(chain.apply(new PlanChainCommand.ReadClock(), now()).newestId());
      PlanChainReply reply = chain.apply(command, now());
      noteNewPlans(reply.newestId());
      return reply;
    }

    private void noteNewPlans(long newest) {
      while (newestId < newest) {
        newestId++;
        var page = new PlanChainCommand.Before(newestId + 1, null, 1);
        PlanHeader header = chain.apply(page, now()).first().orElseThrow().header();
        Attempt attempt = requireNonNull(byBody.get(header.body()));
        check(published.add(header.body()), "a plan was listed twice");
        check(planOfRequest.put(header.request(), newestId) == null, "a request has two plans");
        check(attempt.ticket.cutBegan().term() == term, "a time from another term was accepted");
        check(
            nanos - attempt.pinnedAtNanos <= PlanChain.MAX_CUT_AGE.toNanos(),
            "a cut was over five seconds old");
        check(
            newestId - attempt.savedAfterPlan <= PlanChain.MAX_LAG,
            "a body may have been deleted before it was listed");
        for (Coverage.Entry entry : attempt.cut.entries()) {
          check(entry.version() >= floors[entry.partition()], "a version fell");
          floors[entry.partition()] = entry.version();
        }
      }
    }

    private LeaderTime now() {
      return new LeaderTime(term, "leader", nanos, Instant.EPOCH.plusNanos(nanos));
    }

    private void note(String event, boolean happened) {
      if (happened) {
        seen.add(event);
      }
    }

    private void check(boolean holds, String breach) {
      if (!holds) {
        throw new AssertionError("seed %s, at %s ms: %s".formatted(seed, nanos / MILLIS, breach));
      }
    }
  }
}
