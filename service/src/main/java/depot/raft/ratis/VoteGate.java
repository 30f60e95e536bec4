package depot.raft.ratis;

import depot.raft.FenceCommand;
import depot.runtime.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;

/// Ratis would lead as soon as it had a majority of its own list. This holds each vote back until
/// the candidate has a majority of all its [Voters] and, in a group with a witness, the vote of
/// every member or that of the witness.
final class VoteGate {
  private static final long MIN_POLL_NANOS = Duration.ofMillis(2).toNanos();

  /// Each poll reads the log, so polls grow rarer as the wait goes on.
  private static final int ELAPSED_PER_POLL = 8;

  private final RatisStateMachineAdapter adapter;
  private final AtomicLong askedTerm = new AtomicLong();
  private final AtomicLong witnessedTerm = new AtomicLong();
  private final ElectionTimeout timeout = new ElectionTimeout(this::division);

  VoteGate(RatisStateMachineAdapter adapter) {
    this.adapter = adapter;
  }

  ElectionTimeout timeout() {
    return timeout;
  }

  boolean hasWitnessVote(long term) {
    return witnessedTerm.get() == term;
  }

  /// The witness's vote is read first, since its reply may have voided a member's.
  boolean isOpen(long term) {
    boolean needsAll = adapter.threeDisks().witness().isPresent() && !hasWitnessVote(term);
    return voters()
        .filter(
            it -> needsAll ? it.all(voted(term)) : it.majority(voted(term), adapter.threeDisks()))
        .isPresent();
  }

  void await(RequestVoteRequestProto request, ElectionTimeout.Attempt attempt) throws IOException {
    timeout.noteReceived(attempt);
    long term = request.getCandidateTerm();
    long sinceNanos = System.nanoTime();
    while (!isOpen(term)) {
      if (System.nanoTime() - sinceNanos > Timing.Raft.VOTE_CALL.toNanos()
          || !isCandidateIn(term)
          || adapter.isStopped()) {
        throw new IOException("too few have voted in term " + term);
      }
      Predicate<String> late =
          id ->
              Math.max(
                      System.nanoTime() - sinceNanos,
                      System.nanoTime() - adapter.silentSinceNanos(id, term))
                  > Timing.Raft.WITNESS_AFTER.toNanos();
      if (voters()
          .filter(
              it -> it.majority(voted(term), adapter.threeDisks()) && it.all(voted(term).or(late)))
          .isPresent()) {
        askWitness(
            new FenceCommand.Vote(
                term,
                request.getCandidateLastEntry().getTerm(),
                request.getCandidateLastEntry().getIndex()),
            attempt);
      }
      long pauseNanos = (System.nanoTime() - sinceNanos) / ELAPSED_PER_POLL;
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofNanos(
              Math.clamp(pauseNanos, MIN_POLL_NANOS, Timing.Raft.WITNESS_AFTER.toNanos())));
    }
    if (isCandidateIn(term)) {
      timeout.noteElected(attempt);
    }
  }

  private boolean isCandidateIn(long term) {
    return division().getInfo().isCandidate() && division().getInfo().getCurrentTerm() == term;
  }

  /// Once in a term, and in the background, since the last member's vote may come sooner.
  private void askWitness(FenceCommand.Vote vote, ElectionTimeout.Attempt attempt) {
    Optional<ThreeDiskSwitch.Witness> witness = adapter.threeDisks().witness();
    if (witness.isPresent() && askedTerm.getAndAccumulate(vote.term(), Math::max) < vote.term()) {
      Thread.startVirtualThread(() -> {
        if (witness.get().submit(vote).filter(vote::isGrantedBy).isPresent()) {
          timeout.noteReceived(attempt);
          witnessedTerm.accumulateAndGet(vote.term(), Math::max);
        }
      });
    }
  }

  private Predicate<String> voted(long term) {
    return id -> id.equals(division().getId().toString()) || adapter.hasVoteOf(id, term);
  }

  private Optional<Voters> voters() {
    return Voters.of(division());
  }

  private RaftServer.Division division() {
    return adapter.division().orElseThrow();
  }
}
