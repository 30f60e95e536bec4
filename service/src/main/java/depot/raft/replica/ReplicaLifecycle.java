package depot.raft.replica;

import depot.raft.FailureStreak;
import depot.raft.FenceCommand;
import depot.raft.FenceRecord;
import depot.raft.FenceRegistry;
import depot.raft.ProcessStart;
import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.raft.StateMachine;
import depot.raft.WitnessRecord;
import depot.raft.ratis.LogSender;
import depot.raft.ratis.RatisInternals;
import depot.raft.ratis.RatisStateMachineAdapter;
import depot.raft.ratis.RatisWatchdog;
import depot.raft.ratis.RunningReplica;
import depot.raft.ratis.SharedRatisServer;
import depot.raft.ratis.ThreeDiskSwitch;
import depot.raft.recovery.FencePromise;
import depot.raft.recovery.RecoveryTarget;
import depot.raft.recovery.StartRecord;
import depot.raft.storage.Checkpoint;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.storage.LogReplay;
import depot.raft.storage.RepairMarkers;
import depot.raft.storage.ReplicaDirectory;
import depot.raft.storage.StoredReplica;
import depot.raft.transport.ReplicationMethod;
import depot.raft.transport.StartTable;
import depot.runtime.Threads;
import depot.runtime.Timing;
import depot.store.UnknownFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A replica's life cycle: [recover][ReplicaRecovery], run in Ratis, stop, and repeat. Every kind
/// of failure takes this one path, be it a failed write, a bad checksum, a trimmed log or a
/// removal.
public final class ReplicaLifecycle implements Replica {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLifecycle.class);

  /// The pauses between them add up to more than a peer needs to restart.
  private static final int MAX_ATTEMPTS_TO_COPY = 5;

  private record Invitation(String leader, long atNanos) {}

  private final SharedRatisServer ratisServer;
  private final StartTable starts;
  private final ReplicaDirectory replicaDir;
  private final StateMachine machine;
  private final Optional<FenceRegistry> fences;
  private final FoundingCheck founding;
  private final FencePromise promise;
  private final ReplicaHandle handle;
  private final Thread thread;
  private final Semaphore wakeups = new Semaphore(0);
  private final AtomicBoolean checkpointRequested = new AtomicBoolean();
  private final AtomicBoolean trimRequested = new AtomicBoolean();
  private final FailureStreak failures = new FailureStreak();
  private volatile @Nullable Invitation invitation;

  /// That of the latest run.
  private volatile Optional<FenceKeeper> fenceKeeper = Optional.empty();

  /// The end of a peer's log, if the replica is restarting in order to copy it.
  private final AtomicReference<LogPosition> wanted = new AtomicReference<>(LogPosition.NONE);

  private volatile BooleanSupplier replaying = () -> false;
  private volatile boolean restartRequested;
  private volatile boolean closed;
  private Optional<RecoveryTarget> remembered = Optional.empty();

  /// The start under which the replica last passed the restart gate. Once the process has taken
  /// another, a namesake may have voted or acknowledged what [#remembered] does not cover.
  private ProcessStart admittedAs;

  /// How the last run ended, until the disk has been compared with it.
  private Optional<RunningReplica.FinalState> lastRun = Optional.empty();

  /// The last run, until its threads are known to have left the files alone.
  private Optional<RunningReplica> stopped = Optional.empty();

  /// Set until the files have been set aside, since the disk may refuse the marker.
  private volatile boolean outvoted;

  /// A rebuild has been asked for since the last run. It may yet take effect, whatever the answer.
  private boolean rebuildRequested;

  /// As of its last run. The disk may lose the marker, and a start that has forgotten no entry asks
  /// nobody.
  private boolean wasSwitched;

  ReplicaLifecycle(
      SharedRatisServer ratisServer,
      ReplicaDirectory replicaDir,
      List<RaftMember> knownMembers,
      StateMachine machine,
      Optional<FenceRegistry> fences) {
    this.ratisServer = ratisServer;
    this.starts = ratisServer.peerClient.starts();
    this.admittedAs = starts.own();
    this.replicaDir = replicaDir;
    this.machine = machine;
    this.fences = fences.map(registry -> new StartLearningRegistry(registry, starts));
    this.founding = new FoundingCheck(this.fences);
    this.promise = new FencePromise(new RepairMarkers(replicaDir), ratisServer.self.id());
    this.handle =
        new ReplicaHandle(
            replicaDir, ratisServer.self.id(), knownMembers, promise, this::reportDamage);
    this.thread = Threads.virtual("replica-" + replicaDir.group()).unstarted(this::runUntilClosed);
  }

  void start() {
    thread.start();
  }

  public ReplicaHandle handle() {
    return handle;
  }

  private void runUntilClosed() {
    Duration delay = Duration.ZERO;
    while (!closed) {
      try {
        RatisStateMachineAdapter adapter = recover(delay);
        delay = Duration.ZERO;
        if (starts.beginRun(admittedAs)) {
          try {
            failures.noteRunning(System.nanoTime());
            run(adapter, remembered.orElseThrow());
          } finally {
            starts.endRun();
          }
        }
      } catch (UnknownFormatException e) {
        halt(e);
        return;
      } catch (IOException | RuntimeException | Error e) {
        // Nothing else would start the replica again. An `InternalError` is how the JVM reports a
        // mapped file that is cut short or can't be read.
        LOG.debug("{}: failed", replicaDir.group(), e);
        if (!closed) {
          handle.fail(e);
        }
        delay = noteFailure();
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  /// Returns the delay before the next start. One that fails before it runs disturbs no peer.
  private Duration noteFailure() {
    failures.noteFailed(System.nanoTime());
    return failures.relapsed(System.nanoTime()) && stopped.isPresent()
        ? Timing.Replicas.RELAPSE_DELAY
        : Timing.Replicas.RESTART_DELAY;
  }

  /// Stops until the process ends: neither a retry nor a peer's copy can help. Peers that are
  /// starting can still learn what this replica holds, and copy it.
  private void halt(UnknownFormatException cause) {
    try {
      var _ = inspect(Duration.ZERO);
    } catch (IOException | RuntimeException | Error e) {
      LOG.warn("{}: cannot tell its peers what it holds", replicaDir.group(), e);
    } catch (InterruptedException e) {
      return;
    }
    String detail =
        "stopped at data that this version of depot cannot read. Its files are kept: restart the"
            + " node with the version that wrote them, or a later one. "
            + cause.getMessage();
    handle.show(new ReplicaRecovery.Blocked(ReplicaStatus.Phase.FAILED, detail));
  }

  /// Sleeps only after reading the disk: starting peers need this replica's state, even if its disk
  /// is full.
  private StoredReplica inspect(Duration delay) throws IOException, InterruptedException {
    try {
      boolean damageReported = handle.reportedDamage().isPresent();
      StoredReplica stored = readDisk();
      handle.publish(stored);
      try {
        stored.verifyIfSuspect(damageReported);
      } finally {
        handle.publish(stored);
      }
      if (remembered.isPresent() && stored.lostEntries()) {
        new RepairMarkers(replicaDir).setMustReach(remembered.get().entry());
      }
      if (damageReported) {
        handle.clearDamageReport();
      }
      return stored;
    } finally {
      Thread.sleep(delay);
    }
  }

  private StoredReplica readDisk() throws IOException {
    try {
      var stored = new StoredReplica(replicaDir);
      lastRun.ifPresent(ended ->
          remembered = remembered.map(atStart -> ended.target(atStart, stored.log().last())));
      lastRun = Optional.empty();
      remembered.map(RecoveryTarget::entry).ifPresent(stored::setAcknowledged);
      return stored;
    } catch (IOException e) {
      handle.publishUnreadable();
      throw e;
    }
  }

  private RatisStateMachineAdapter recover(Duration delay)
      throws IOException, InterruptedException {
    waitWhileSetAside();
    StoredReplica stored = inspect(delay);
    if (stopped.isPresent()) {
      stopped.get().awaitWrites();
      stopped = Optional.empty();
    }
    if (outvoted || new RepairMarkers(replicaDir).outvoted()) {
      stored = setAside("a majority has committed another entry");
    }
    long readAtNanos = System.nanoTime();
    Duration retry = Timing.Replicas.MIN_RETRY_DELAY;
    requestRebuildIfPrepared(stored);
    ProcessStart start = starts.own();
    StartRecord startRecord = newStartRecord(start);
    LogPosition toCopy = wanted.getAndSet(LogPosition.NONE);
    for (int attempt = 1; ; attempt++) {
      if (!start.equals(starts.own())) {
        start = starts.own();
        startRecord = newStartRecord(start);
      }
      switch (new ReplicaRecovery(
              ratisServer,
              stored,
              machine,
              handle.knownMembers(),
              rememberedUnder(start),
              handle,
              promise,
              startRecord)
          .attempt(this::inviter)) {
        case ReplicaRecovery.Ready(RecoveryTarget target, boolean peerRuns, boolean switched) -> {
          boolean missedPeer = attempt < MAX_ATTEMPTS_TO_COPY && target.entry().precedes(toCopy);
          if (handle.reportedDamage().isEmpty() && !missedPeer && starts.isOwn(start)) {
            if (startRecord.latest().isPresent()) {
              promise.learn(startRecord.latest().get(), stored.log().last());
            }
            promise.repairMarker();
            rebuildRequested = false;
            RatisStateMachineAdapter adapter = restore(stored, target.term(), switched);
            admittedAs = start;
            ratisServer.ranAs.put(replicaDir.group(), start);
            if (peerRuns) {
              adapter.deferCampaign();
            }
            return adapter;
          }
        }
        case ReplicaRecovery.Blocked blocked -> handle.show(blocked);
        case ReplicaRecovery.Outvoted(String detail) -> stored = setAside(detail);
      }
      awaitWakeup(retry);
      retry =
          Collections.min(
              List.of(
                  retry.plus(Timing.Replicas.MIN_RETRY_DELAY), Timing.Replicas.MAX_RETRY_DELAY));
      if (handle.reportedDamage().isPresent()
          || System.nanoTime() - readAtNanos > Timing.Replicas.REREAD_INTERVAL.toNanos()) {
        stored = inspect(Duration.ZERO);
        readAtNanos = System.nanoTime();
      }
    }
  }

  private Optional<RecoveryTarget> rememberedUnder(ProcessStart start) {
    return remembered.filter(_ -> start.equals(admittedAs));
  }

  private StartRecord newStartRecord(ProcessStart start) {
    var startRecord =
        new StartRecord(fences, new FenceCommand.StartAs(ratisServer.self.id(), start));
    if (rebuildRequested
        || (rememberedUnder(start).isEmpty()
            && (promise.exists() || new RepairMarkers(replicaDir).switched()))) {
      startRecord.require();
    }
    return startRecord;
  }

  /// The verdict is final: at the next start the peers may be silent, or have forgotten the entry.
  private void noteOutvoted(String detail) {
    outvoted = true;
    try {
      new RepairMarkers(replicaDir).markOutvoted();
    } catch (IOException e) {
      LOG.warn("{}: cannot note on the disk that {}", replicaDir.group(), detail, e);
    }
    wakeups.release();
  }

  /// Returns the empty disk, once the replica may copy from its peers.
  private StoredReplica setAside(String reason) throws IOException, InterruptedException {
    LOG.error("{}: {}", replicaDir.group(), reason);
    handle.publishUnreadable();
    var stored = new StoredReplica(replicaDir);
    if (stored.isUnused()) {
      LOG.warn("{}: it holds no command, and starts again as an empty one", replicaDir.group());
      replicaDir.delete();
    } else {
      noteOutvoted(reason);
      recordLoss(stored.log().last());
      replicaDir.setAsideAsDiffering();
    }
    // One that is left from this replica's own joining must not end the wait.
    invitation = null;
    waitWhileSetAside();
    outvoted = false;
    return inspect(Duration.ZERO);
  }

  /// The group has gone on without an entry that it had committed, and only this disk may show
  /// that.
  private void recordLoss(LogPosition last) throws InterruptedException {
    var lost = WitnessRecord.marking(last.term(), last.index());
    while (fences.filter(it -> !wasGivenUpOnRecord(it) && !it.recordLoss(lost)).isPresent()) {
      handle.show(
          new ReplicaRecovery.Blocked(
              ReplicaStatus.Phase.WAITING,
              "waiting for the catalog, to record that entries were lost"));
      awaitWakeup(Timing.Replicas.MAX_RETRY_DELAY);
    }
  }

  /// A group with a witness records what it gives up with a lost node. An operator who has accepted
  /// that need not do so again.
  private boolean wasGivenUpOnRecord(FenceRegistry registry) {
    return registry.confirmsLost(ratisServer.self.id())
        && registry.submit(new FenceCommand.Read()).filter(FenceRecord::adopted).isPresent();
  }

  /// Its peers meanwhile count this as a faulty disk, and do not wait for it. Once it has been
  /// replaced, a leader may add this node again, as a new replica beside the files that are kept.
  private void waitWhileSetAside() throws IOException, InterruptedException {
    while (Files.exists(replicaDir.differing())
        && inviter().isEmpty()
        && Checkpoint.latest(replicaDir.directory()).isEmpty()) {
      String detail =
          ("stopped, since it differs from the other members in a committed entry. Its files are"
                  + " kept in %s, and may hold the only copy of acknowledged batches. Move that"
                  + " directory away, and the replica copies from its peers")
              .formatted(replicaDir.differing());
      handle.publishUnreadable();
      handle.show(new ReplicaRecovery.Blocked(ReplicaStatus.Phase.FAILED, detail));
      awaitWakeup(Timing.Replicas.MAX_RETRY_DELAY);
    }
  }

  /// The replica has stopped, so its log holds all that the group has committed or ever can.
  private void requestRebuildIfPrepared(StoredReplica stored) {
    Optional<SurvivorWatch.RebuildRequest> prepared =
        fenceKeeper
            .flatMap(FenceKeeper::rebuildRequest)
            .filter(_ -> starts.isOwn(admittedAs))
            .filter(it -> stored.damage().isEmpty() && stored.log().last().equals(it.last()));
    fenceKeeper = Optional.empty();
    prepared.ifPresent(request -> {
      long term = Math.max(remembered.orElseThrow().term(), stored.peerState().term());
      LOG.warn(
          "{}: rebuilding from entry {} on {}",
          replicaDir.group(),
          request.last().index(),
          request.members());
      rebuildRequested = true;
      var _ = fences.orElseThrow().submit(request.toCommand(ratisServer.self.id(), term));
    });
  }

  private RatisStateMachineAdapter restore(StoredReplica stored, long targetTerm, boolean switched)
      throws IOException {
    stored.prepareForRatis(targetTerm, ratisServer.self.id());
    if (switched || wasSwitched) {
      new RepairMarkers(replicaDir).markSwitched();
    }
    remembered = Optional.of(new RecoveryTarget(targetTerm, stored.log().last()));
    Checkpoint checkpoint = stored.checkpoint().orElseThrow();
    replaying = () -> true;
    try {
      machine.restore(checkpoint.files());
    } catch (UnknownFormatException e) {
      // Damage to a large file can look like another format. The checksums tell which it is.
      stored.verifyIfSuspect(true);
      if (!stored.hasValidCheckpoint()) {
        throw new IOException(stored.damage().orElseThrow(), e);
      }
      throw new UnknownFormatException(checkpoint.directory().toString(), e);
    } catch (IOException | RuntimeException | InternalError e) {
      reportDamage(e.toString());
      throw e;
    }
    var adapter =
        new RatisStateMachineAdapter(
            replicaDir, machine, checkpoint, this::ignores, wakeups::release);
    if (fences.isPresent()) {
      adapter.threeDisks().relyOn(command -> fenceKeeper.flatMap(it -> it.askWitness(command)));
    }
    stored.addCommittedTo(adapter.digests());
    adapter.startVersions(stored.heldVersion(machine));
    // If the end of this log is replaced, it is by entries of a later term.
    LogPosition last = stored.log().last();
    replaying = () -> LogPosition.of(adapter.getLastAppliedTermIndex()).precedes(last);
    return adapter;
  }

  private boolean ignores(String peer) {
    return promise.ignores(peer) || ratisServer.ignoredPeers.test(replicaDir.group(), peer);
  }

  private void run(RatisStateMachineAdapter adapter, RecoveryTarget checked)
      throws IOException, InterruptedException {
    restartRequested = false;
    handle.stopAnswering();
    var running = new RunningReplica(ratisServer, adapter);
    var peerCheck =
        new PeerCheck(
            ratisServer, running, this::noteOutvoted, this::restartToCopy, handle::showDifference);
    try {
      running.requireLogMatches(checked);
      RatisInternals.allowEviction(running.log(), checked.entry().index());
      fenceKeeper =
          fences.map(
              it -> new FenceKeeper(ratisServer, running, promise, it, this::requestRestart));
      handle.showRunning(running);
      RatisWatchdog watchdog = running.newWatchdog();
      var checkpointPolicy = new CheckpointPolicy(adapter, running.log(), handle.catchUpSource());
      while (running.alive() && adapter.failure().isEmpty() && !mustRestart(running)) {
        watchdog.check();
        switchIfDue(running);
        running.reviewSilentMembers();
        peerCheck.startIfDue();
        founding.startIfDue();
        fenceKeeper.ifPresent(FenceKeeper::startChecks);
        adapter.markApplied();
        // Read first, so that it covers a checkpoint that was requested before it.
        boolean trim = trimRequested.getAndSet(false);
        checkpointPolicy.maintain(checkpointRequested.getAndSet(false), trim);
        // All the replicas of a node wake together, which costs little more than one.
        awaitWakeup(
            Timing.Replicas.MAINTENANCE_PERIOD.minusNanos(
                Math.floorMod(System.nanoTime(), Timing.Replicas.MAINTENANCE_PERIOD.toNanos())));
      }
    } finally {
      handle.stopAnswering();
      peerCheck.end();
      stopped = Optional.of(running);
      wasSwitched = adapter.threeDisks().isOn();
      try {
        lastRun = Optional.of(running.stop());
      } finally {
        ratisServer.losses.noteStopped(replicaDir.group());
      }
      adapter.markApplied();
    }
    if (adapter.unknownEntry().isPresent()) {
      throw adapter.unknownEntry().get();
    }
    if (adapter.failure().isPresent()) {
      throw new IOException(adapter.failure().get());
    }
  }

  /// Not during a change of members, which another leader might end under the earlier rules.
  private void switchIfDue(RunningReplica running) throws IOException {
    ThreeDiskSwitch threeDisks = running.adapter().threeDisks();
    if (!threeDisks.isOn()
        && founding.passed()
        && running.requests().leading()
        && running.members().previous().isEmpty()
        && ratisServer.switchIsDue.test(replicaDir.group())) {
      threeDisks.turnOn();
      announceCommits();
    }
  }

  private boolean mustRestart(RunningReplica running) {
    boolean outside = !running.isVoter() && inviter().isEmpty();
    return restartRequested
        || outvoted
        || outside
        || !starts.isOwn(admittedAs)
        || handle.reportedDamage().isPresent();
  }

  private void awaitWakeup(Duration timeout) throws InterruptedException {
    if (closed) {
      throw new InterruptedException();
    }
    if (wakeups.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      wakeups.drainPermits();
    }
  }

  private Optional<String> inviter() {
    return Optional.ofNullable(invitation)
        .filter(latest ->
            System.nanoTime() - latest.atNanos < Timing.Replicas.INVITATION_LIFETIME.toNanos())
        .map(Invitation::leader);
  }

  /// @return whether the replica is running
  boolean invite(String leader) {
    boolean first = inviter().isEmpty();
    invitation = new Invitation(leader, System.nanoTime());
    if (first) {
      wakeups.release();
    }
    return handle.running().isPresent();
  }

  /// @return whether the replica has promised to ignore the peer
  boolean promise(String peer, long epoch) throws IOException {
    return fences.isPresent() && handle.running().isPresent() && promise.give(peer, epoch);
  }

  /// Peers also learn from this whether they can count on the replica.
  ReplicationMethod.TakeoverAnswer answer(ReplicationMethod.TakeoverPoll poll) throws IOException {
    if (failures.relapsed(System.nanoTime())) {
      throw new IOException(replicaDir.group() + " starts and fails in turn");
    }
    return handle.serving().takeover().answer(poll);
  }

  private void restartToCopy(LogPosition peersLast) {
    wanted.set(peersLast);
    requestRestart();
  }

  void requestRestart() {
    restartRequested = true;
    wakeups.release();
  }

  /// Begins to stop for good.
  void close() {
    closed = true;
    thread.interrupt();
  }

  void awaitClosed() {
    Uninterruptibles.joinUninterruptibly(thread);
    promise.close();
    handle.show(new ReplicaRecovery.Blocked(ReplicaStatus.Phase.OUTSIDE, "no longer hosted"));
  }

  @Override
  public CompletableFuture<RaftReply> submit(byte[] command, Duration timeout) {
    if (command.length > MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException(
          "a command of %d bytes exceeds %d".formatted(command.length, MAX_COMMAND_BYTES));
    }
    return onceFounded(running -> within(timeout, running.requests().submit(command)));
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
    return onceFounded(running -> {
      Optional<FenceKeeper> keeper = fenceKeeper;
      // The keeper is absent if the run has just ended.
      return keeper.isPresent() == fences.isPresent()
          ? ConfigurationChange.start(ratisServer, running, members, permitted, keeper, timeout)
          : CompletableFuture.completedFuture(handle.unavailable());
    });
  }

  /// Until then, two of the first members may found the group again. It must have no command to
  /// lose by that, and no list of members with a majority that those two are not part of.
  private CompletableFuture<RaftReply> onceFounded(
      Function<RunningReplica, CompletableFuture<RaftReply>> request) {
    if (!founding.passed()) {
      founding.startIfDue();
      return CompletableFuture.completedFuture(
          new RaftReply.Unavailable("the catalog has yet to record that it is founded"));
    }
    return whileRunning(request);
  }

  private CompletableFuture<RaftReply> whileRunning(
      Function<RunningReplica, CompletableFuture<RaftReply>> request) {
    return handle
        .running()
        .map(request)
        .orElseGet(() -> CompletableFuture.completedFuture(handle.unavailable()));
  }

  private static CompletableFuture<RaftReply> within(
      Duration timeout, CompletableFuture<RaftReply> reply) {
    var late = new RaftReply.Unavailable("no majority answered in time");
    return reply.completeOnTimeout(late, timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public boolean isReplaying() {
    return replaying.getAsBoolean();
  }

  @Override
  public <R> Optional<Reading<R>> readLocally(Supplier<Optional<R>> reader) {
    try {
      return handle.running().filter(_ -> founding.passed()).flatMap(it -> it.readLocally(reader));
    } catch (IllegalStateException logClosed) {
      return Optional.empty();
    }
  }

  @Override
  public void announceCommits() {
    handle
        .running()
        .ifPresent(running -> running.adapter().senders().values().forEach(LogSender::wake));
  }

  @Override
  public ReplicaStatus status() {
    return handle.status();
  }

  @Override
  public long replayInto(StateMachine scratch) throws IOException {
    return LogReplay.into(scratch, replicaDir, () -> closed || handle.running().isPresent());
  }

  @Override
  public Checkpoints checkpoints() throws IOException {
    return replicaDir.checkpoints();
  }

  @Override
  public Optional<String> oldFiles(long index) throws IOException {
    return replicaDir.oldFiles(index);
  }

  @Override
  public void updateKnownMembers(List<RaftMember> members) {
    handle.updateKnownMembers(members);
  }

  @Override
  public void requestCheckpoint() {
    checkpointRequested.set(true);
    wakeups.release();
  }

  @Override
  public void requestTrim() {
    trimRequested.set(true);
    wakeups.release();
  }

  @Override
  public void reportDamage(String reason) {
    if (handle.reportDamage(reason)) {
      LOG.error("{}: damaged: {}", replicaDir.group(), reason);
      wakeups.release();
    }
  }
}
