package depot.raft.replica;

import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.raft.StateMachine;
import depot.raft.ratis.LogSender;
import depot.raft.ratis.RatisInternals;
import depot.raft.ratis.RatisStateMachineAdapter;
import depot.raft.ratis.RatisWatchdog;
import depot.raft.ratis.RunningReplica;
import depot.raft.ratis.SharedRatisServer;
import depot.raft.recovery.RecoveryTarget;
import depot.raft.storage.Checkpoint;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.RepairMarkers;
import depot.raft.storage.ReplicaDirectory;
import depot.raft.storage.StoredReplica;
import depot.store.UnknownFormatException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A replica's life: [recover][ReplicaRecovery], run in Ratis, stop, and again. Every kind of
/// trouble takes this one path, be it a failed write, a bad checksum, a trimmed log or a removal.
public final class ReplicaLifecycle implements Replica {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLifecycle.class);
  private static final Duration TICK = Duration.ofMillis(500);
  private static final Duration FIRST_RETRY = Duration.ofMillis(100);
  private static final Duration LAST_RETRY = Duration.ofSeconds(1);
  private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(2);

  /// A replica that waits reads its disk again this often: a read error may have passed, or a file
  /// may have been damaged or restored meanwhile.
  private static final long REREAD_NANOS = Duration.ofSeconds(20).toNanos();

  private static final long INVITATION_NANOS = Duration.ofSeconds(15).toNanos();

  private record Invitation(String leader, long atNanos) {}

  private final SharedRatisServer engine;
  private final ReplicaDirectory home;
  private final List<RaftMember> hints;
  private final StateMachine machine;
  private final ReplicaHandle facade;
  private final Thread thread;
  private final Semaphore news = new Semaphore(0);
  private final AtomicBoolean checkpointRequested = new AtomicBoolean();
  private volatile @Nullable Invitation invitation;
  private volatile boolean overtaken;
  private volatile boolean closed;
  private Optional<RecoveryTarget> remembered = Optional.empty();

  /// How the last run ended, until the disk has been compared with it.
  private Optional<RunningReplica.Ending> ending = Optional.empty();

  ReplicaLifecycle(
      SharedRatisServer engine,
      ReplicaDirectory home,
      List<RaftMember> hints,
      StateMachine machine) {
    this.engine = engine;
    this.home = home;
    this.hints = List.copyOf(hints);
    this.machine = machine;
    this.facade = new ReplicaHandle(home, engine.self.id(), hints, this::reportDamage);
    this.thread = Thread.ofVirtual().name("replica-" + home.group()).unstarted(this::live);
  }

  void start() {
    thread.start();
  }

  public ReplicaHandle facade() {
    return facade;
  }

  private void live() {
    Duration rest = Duration.ZERO;
    while (!closed) {
      try {
        RatisStateMachineAdapter applier = recover(rest);
        rest = Duration.ZERO;
        run(applier, remembered.orElseThrow());
      } catch (UnknownFormatException e) {
        halt(e);
        return;
      } catch (IOException | RuntimeException | InternalError e) {
        // The error is how the JVM reports a mapped file that is cut short or can't be read.
        LOG.debug("{}: failed", home.group(), e);
        if (!closed) {
          facade.fail(e);
        }
        rest = REST_AFTER_FAILURE;
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  /// Stops until the process ends: neither a retry nor a peer's copy can help. Peers that are
  /// starting can still learn what this replica holds, and copy it.
  private void halt(UnknownFormatException cause) {
    try {
      var _ = inspect(Duration.ZERO);
    } catch (IOException | RuntimeException e) {
      LOG.warn("{}: cannot tell its peers what it holds", home.group(), e);
    } catch (InterruptedException e) {
      return;
    }
    String detail =
        "stopped at data that this version of depot cannot read. Its files are kept: restart the"
            + " node with the version that wrote them, or a later one. "
            + cause.getMessage();
    facade.show(new ReplicaRecovery.Held(ReplicaStatus.Phase.FAILED, detail));
  }

  /// Rests only after reading the disk: peers that are starting need its standing, full or not.
  private StoredReplica inspect(Duration rest) throws IOException, InterruptedException {
    try {
      boolean damageReported = facade.reportedDamage().isPresent();
      StoredReplica stored = readDisk();
      facade.publish(stored);
      try {
        stored.verifyIfSuspect(damageReported);
      } finally {
        facade.publish(stored);
      }
      if (remembered.isPresent() && stored.lostEntries()) {
        new RepairMarkers(home).setMustReach(remembered.get().entry());
      }
      if (damageReported) {
        facade.damageExamined();
      }
      return stored;
    } finally {
      Thread.sleep(rest);
    }
  }

  private StoredReplica readDisk() throws IOException {
    try {
      var stored = new StoredReplica(home);
      ending.ifPresent(ended ->
          remembered = remembered.map(atStart -> ended.floor(atStart, stored.log().last())));
      ending = Optional.empty();
      remembered.map(RecoveryTarget::entry).ifPresent(stored::recall);
      return stored;
    } catch (IOException e) {
      facade.publishUnreadable();
      throw e;
    }
  }

  private RatisStateMachineAdapter recover(Duration rest) throws IOException, InterruptedException {
    StoredReplica stored = inspect(rest);
    long readAtNanos = System.nanoTime();
    Duration retry = FIRST_RETRY;
    while (true) {
      switch (new ReplicaRecovery(engine, stored, hints, remembered, facade).attempt(inviter())) {
        case ReplicaRecovery.Ready(RecoveryTarget floor) -> {
          if (facade.reportedDamage().isEmpty()) {
            return restore(stored, floor.term());
          }
        }
        case ReplicaRecovery.Held held -> facade.show(held);
      }
      awaitNews(retry);
      retry = Collections.min(List.of(retry.plus(FIRST_RETRY), LAST_RETRY));
      if (facade.reportedDamage().isPresent() || System.nanoTime() - readAtNanos > REREAD_NANOS) {
        stored = inspect(Duration.ZERO);
        readAtNanos = System.nanoTime();
      }
    }
  }

  private RatisStateMachineAdapter restore(StoredReplica stored, long floorTerm)
      throws IOException {
    stored.prepareForRatis(floorTerm, engine.self.id());
    remembered = Optional.of(new RecoveryTarget(floorTerm, stored.log().last()));
    Checkpoint checkpoint = stored.checkpoint().orElseThrow();
    try {
      machine.restore(checkpoint.files());
    } catch (UnknownFormatException e) {
      // Damage to a large file can look like another format. The checksums tell which it is.
      stored.verifyIfSuspect(true);
      if (!stored.whole()) {
        throw new IOException(stored.damage().orElseThrow(), e);
      }
      throw new UnknownFormatException(checkpoint.directory().toString(), e);
    } catch (IOException | RuntimeException | InternalError e) {
      reportDamage(e.toString());
      throw e;
    }
    return new RatisStateMachineAdapter(home, machine, checkpoint, news::release);
  }

  private void run(RatisStateMachineAdapter applier, RecoveryTarget checked)
      throws IOException, InterruptedException {
    overtaken = false;
    facade.conceal();
    var running = new RunningReplica(engine, applier);
    try {
      running.requireLoaded(checked);
      RatisInternals.allowEviction(running.log(), checked.entry().index());
      facade.open(running);
      RatisWatchdog watchdog = running.newWatchdog();
      var trimmer = new CheckpointPolicy(applier, running.log(), facade.donor());
      var peerCheck = new PeerCheck(engine, running, this::overtake);
      while (running.alive() && applier.failure().isEmpty() && !mustStartOver(running)) {
        watchdog.tend();
        peerCheck.tend();
        applier.markApplied();
        trimmer.tend(checkpointRequested.getAndSet(false));
        // All the replicas of a node wake together, which costs little more than one.
        awaitNews(TICK.minusNanos(Math.floorMod(System.nanoTime(), TICK.toNanos())));
      }
    } finally {
      facade.conceal();
      try {
        ending = Optional.of(running.stop());
      } finally {
        engine.losses.noteStopped(home.group());
      }
      applier.markApplied();
    }
    if (applier.unknownEntry().isPresent()) {
      throw applier.unknownEntry().get();
    }
    if (applier.failure().isPresent()) {
      throw new IOException(applier.failure().get());
    }
  }

  private boolean mustStartOver(RunningReplica running) {
    boolean outside = !running.members().includes(engine.self.id()) && inviter().isEmpty();
    return overtaken || outside || facade.reportedDamage().isPresent();
  }

  private void awaitNews(Duration patience) throws InterruptedException {
    if (closed) {
      throw new InterruptedException();
    }
    if (news.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS)) {
      news.drainPermits();
    }
  }

  private Optional<String> inviter() {
    return Optional.ofNullable(invitation)
        .filter(latest -> System.nanoTime() - latest.atNanos < INVITATION_NANOS)
        .map(Invitation::leader);
  }

  /// @return whether the replica is running
  boolean invite(String leader) {
    boolean first = inviter().isEmpty();
    invitation = new Invitation(leader, System.nanoTime());
    if (first) {
      news.release();
    }
    return facade.running().isPresent();
  }

  void overtake() {
    overtaken = true;
    news.release();
  }

  /// Begins to stop for good.
  void close() {
    closed = true;
    thread.interrupt();
  }

  void awaitClosed() {
    Uninterruptibles.joinUninterruptibly(thread);
    facade.show(new ReplicaRecovery.Held(ReplicaStatus.Phase.OUTSIDE, "no longer hosted"));
  }

  @Override
  public CompletableFuture<RaftReply> submit(byte[] command, Duration timeout) {
    if (command.length > MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException(
          "a command of %d bytes exceeds %d".formatted(command.length, MAX_COMMAND_BYTES));
    }
    return whileRunning(running -> within(timeout, running.requests().submit(command)));
  }

  @Override
  public CompletableFuture<RaftReply> transferLeadership(String peerId, Duration timeout) {
    return whileRunning(running -> within(timeout, running.requests().transferLeadership(peerId)));
  }

  @Override
  public CompletableFuture<RaftReply> changeMembers(
      List<RaftMember> members, Predicate<List<String>> permitted, Duration timeout) {
    if (members.isEmpty() || GroupMembers.of(members).everyone().size() != members.size()) {
      throw new IllegalArgumentException("members must be distinct, and not none: " + members);
    }
    return whileRunning(
        running -> ConfigurationChange.start(engine, running, members, permitted, timeout));
  }

  private CompletableFuture<RaftReply> whileRunning(
      Function<RunningReplica, CompletableFuture<RaftReply>> request) {
    return facade
        .running()
        .map(request)
        .orElseGet(() -> CompletableFuture.completedFuture(facade.unavailable()));
  }

  private static CompletableFuture<RaftReply> within(
      Duration timeout, CompletableFuture<RaftReply> reply) {
    var late = new RaftReply.Unavailable("no majority answered in time");
    return reply.completeOnTimeout(late, timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void announceCommits() {
    facade
        .running()
        .ifPresent(running -> running.applier().feeders().values().forEach(LogSender::rouse));
  }

  @Override
  public ReplicaStatus status() {
    return facade.status();
  }

  @Override
  public void requestCheckpoint() {
    checkpointRequested.set(true);
    news.release();
  }

  @Override
  public void reportDamage(String reason) {
    if (facade.reportDamage(reason)) {
      LOG.error("{}: damaged: {}", home.group(), reason);
      news.release();
    }
  }
}
