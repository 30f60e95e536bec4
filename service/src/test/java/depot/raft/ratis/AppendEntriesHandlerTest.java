package depot.raft.ratis;

import static depot.raft.Stalls.raiseTermWithoutLock;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import depot.raft.LineListMachine;
import depot.raft.RaftMember;
import depot.raft.Replication;
import depot.raft.Stalls;
import depot.raft.TestGroup;
import depot.raft.recovery.RecoveryTarget;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.storage.ReplicaDirectory;
import depot.raft.storage.StoredReplica;
import depot.raft.transport.NettyResources;
import depot.raft.transport.PeerRefusedException;
import depot.raft.transport.ReplicationClient;
import depot.runtime.Timing;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Appends that come twice, late or in conflict, put to one follower by hand.
class AppendEntriesHandlerTest {
  private static final RaftMember SELF = new RaftMember("intake", "127.0.0.1:1");
  private static final List<RaftMember> THREE = List.of(SELF, peer("x"), peer("y"));
  private static final List<RaftMember> FOUR = List.of(SELF, peer("x"), peer("y"), peer("z"));
  private static final String LOG_WRITER_STARTS = "SegmentedRaftLogWorker.runWorker";

  @TempDir Path root;
  private final CompletableFuture<Boolean> diskMayWrite = new CompletableFuture<>();
  private final NettyResources network = NettyResources.create();
  private SharedRatisServer ratisServer;
  private RunningReplica replica;
  private boolean stopped;

  private static RaftMember peer(String id) {
    return new RaftMember(id, "127.0.0.1:1");
  }

  @BeforeEach
  void start() throws IOException {
    CodeInjectionForTesting.put(
        LOG_WRITER_STARTS,
        (id, _, _) -> SELF.id().equals(String.valueOf(id)) && diskMayWrite.join());
    var settings = new Replication.Settings(SELF, new InetSocketAddress(0), root, Optional.empty());
    ratisServer =
        new SharedRatisServer(settings, new ReplicationClient(settings, network), network);
    var stored = new StoredReplica(ReplicaDirectory.of(root, settings.cluster(), TestGroup.GROUP));
    stored.foundGroup(THREE);
    stored.prepareForRatis(1, SELF.id());
    var machine = new LineListMachine(root.resolve("state"));
    replica =
        new RunningReplica(
            ratisServer,
            new RatisStateMachineAdapter(
                stored.replicaDir(),
                machine,
                stored.checkpoint().orElseThrow(),
                _ -> false,
                () -> {}));
  }

  @AfterEach
  void stop() {
    diskMayWrite.complete(true);
    if (!stopped) {
      replica.stop();
    }
    ratisServer.close();
    network.close();
  }

  private static LogEntryProto entry(long term, long index, List<RaftMember> members) {
    return new GroupMembers(index, members, List.of()).toEntry().toBuilder().setTerm(term).build();
  }

  private AppendEntriesRequestProto append(LogPosition previous, LogEntryProto entry) {
    var header =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(ByteString.copyFromUtf8("x"))
            .setRaftGroupId(
                ProtoUtils.toRaftGroupIdProtoBuilder(replica.adapter().replicaDir().id()));
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(header)
        .setLeaderTerm(entry.getTerm())
        .setPreviousLog(previous.toRatis().toProto())
        .addEntries(entry)
        .build();
  }

  private void accept(LogPosition previous, LogEntryProto entry) throws IOException {
    assertThat(replica.appendHandler().append(append(previous, entry)).getResult())
        .isEqualTo(AppendResult.SUCCESS);
  }

  /// Ratis stands for election on its own thread, however long the replica's thread stalls.
  @Test
  void noVoteIsAskedForUntilTheStoredLogHasBeenChecked() throws IOException {
    AtomicLong asked = replica.adapter().voteRequests();
    await().during(Timing.Raft.MAX_ELECTION_TIMEOUT).until(() -> asked.get() == 0);

    replica.requireLogMatches(new RecoveryTarget(1, LogPosition.GENESIS));

    await().until(() -> asked.get() > 0);
  }

  @Test
  void anEntryThatIsSentAgainIsNotAcknowledgedBeforeItIsSynced() throws Exception {
    AppendEntriesRequestProto request = append(LogPosition.GENESIS, entry(2, 1, THREE));
    var first = replica.adapter().getServer().join().appendEntriesAsync(request);
    assertThatThrownBy(() -> replica.appendHandler().append(request))
        .isInstanceOf(PeerRefusedException.class);
    diskMayWrite.complete(true);
    first.join();
    accept(LogPosition.GENESIS, entry(2, 1, THREE));
  }

  @Test
  void aHeartbeatIsAcceptedOnlyFromTheKnownLeaderAndWithNothingMissing() throws Exception {
    diskMayWrite.complete(true);
    RaftGroupId group = replica.adapter().replicaDir().id();
    assertThat(replica.appendHandler().accept(new GroupHeartbeat(group, 1, 0), false))
        .as("before any append")
        .isFalse();
    // The replica has no peers here, so on a slow machine it may stand for election in between.
    TestGroup.eventually(() -> {
      accept(LogPosition.GENESIS, entry(2, 1, THREE));
      return replica.appendHandler().accept(new GroupHeartbeat(group, 2, 0), false);
    });
    assertThat(replica.appendHandler().accept(new GroupHeartbeat(group, 1, 0), false))
        .as("a deposed leader")
        .isFalse();
    assertThat(replica.appendHandler().accept(new GroupHeartbeat(group, 3, 0), false))
        .as("a new leader")
        .isFalse();
    assertThat(replica.appendHandler().accept(new GroupHeartbeat(group, 2, 1), false))
        .as("a missed commit")
        .isFalse();
  }

  @Test
  void aLateDuplicateDoesNotUndoAChangeOfMembers() throws Exception {
    diskMayWrite.complete(true);
    accept(LogPosition.GENESIS, entry(2, 1, THREE));
    accept(new LogPosition(2, 1), entry(2, 2, FOUR));
    accept(LogPosition.GENESIS, entry(2, 1, THREE));
    assertThat(replica.members().current()).isEqualTo(FOUR);
  }

  @Test
  void aChangeOfMembersSurvivesTheTruncationThatMakesRoomForIt() throws Exception {
    diskMayWrite.complete(true);
    accept(LogPosition.GENESIS, entry(2, 1, THREE));
    accept(LogPosition.GENESIS, entry(3, 1, FOUR));
    assertThat(replica.members().current()).isEqualTo(FOUR);
  }

  /// The append's thread stalls between the check of its term and the log.
  @Test
  void noVoteComesBetweenTheCheckOfAnAppendAndItsEntries() throws Exception {
    diskMayWrite.complete(true);
    TestGroup.eventually(() -> takes(append(LogPosition.GENESIS, entry(2, 1, THREE))));
    var previous = new LogPosition(2, 1);
    AppendEntriesRequestProto request = append(previous, entry(2, 2, FOUR));
    var vote =
        new FutureTask<>(() ->
            replica.vote(
                RequestVoteRequestProto.newBuilder()
                    .setServerRequest(
                        request.getServerRequest().toBuilder()
                            .setRequestorId(ByteString.copyFromUtf8("y")))
                    .setCandidateTerm(3)
                    .setCandidateLastEntry(previous.toRatis().toProto())
                    .build()));
    var voter = new Thread(vote);
    var stalled = new AtomicBoolean();
    Stalls.beforeEntriesJoinLog(
        replica,
        () -> {
          if (!stalled.getAndSet(true)) {
            voter.start();
            TestGroup.eventually(() -> vote.isDone() || voter.getState() == Thread.State.BLOCKED);
          }
        });
    // The replica has no peers here, so on a slow machine it may stand for election in between.
    TestGroup.eventually(() -> takes(request));

    assertThat(replica.log().contains(new LogPosition(2, 2).toRatis())).isTrue();
    assertThat(vote.get().getServerReply().getSuccess())
        .as("a vote for a log without the entry")
        .isFalse();
  }

  private boolean takes(AppendEntriesRequestProto request) throws IOException {
    try {
      return replica.appendHandler().append(request).getResult() == AppendResult.SUCCESS;
    } catch (PeerRefusedException standing) {
      return false;
    }
  }

  /// After one failed write, Ratis skips every task below the old end of its log, and reports each
  /// as done. The replica's own thread would stop it, but may be busy with a checkpoint.
  @Test
  void entriesThatReplaceOthersAreNotAcknowledgedAfterAFailedWrite() throws Exception {
    diskMayWrite.complete(true);
    AppendEntriesRequestProto synced =
        append(LogPosition.GENESIS, entry(2, 1, THREE)).toBuilder()
            .addEntries(command(2, 2))
            .addEntries(command(2, 3))
            .build();
    TestGroup.eventually(() -> takes(synced));
    Stalls.failSyncs(replica);
    TestGroup.eventually(() -> {
      assertThat(acknowledges(append(new LogPosition(2, 3), command(2, 4)))).isFalse();
      return replica.adapter().failure().isPresent();
    });

    LogEntryProto replacing = entry(3, 2, THREE);
    for (int round = 0; round < 5; round++) {
      assertThat(acknowledges(append(new LogPosition(2, 1), replacing)))
          .as("an entry that is in no file")
          .isFalse();
    }
  }

  /// A restart within the process waits for no peer if it has all that the run is remembered to
  /// have acknowledged. The thread of an append and the one that writes the log outlive the run.
  @Test
  void aRunAcknowledgesNothingBeyondWhatIsRememberedOfIt() throws Exception {
    diskMayWrite.complete(true);
    TestGroup.eventually(() -> takes(append(LogPosition.GENESIS, entry(2, 1, THREE))));
    var resumeWriter = new CompletableFuture<Void>();
    var resumeAppend = new CompletableFuture<Void>();
    var stalled = new AtomicBoolean();
    AppendEntriesRequestProto request = append(new LogPosition(2, 1), command(2, 2));
    var repeated = new FutureTask<>(() -> acknowledges(request));
    var thread = new Thread(repeated);
    Stalls.holdSyncs(replica, resumeWriter);
    Stalls.beforeSyncIsChecked(
        replica,
        () -> {
          if (Thread.currentThread().equals(thread) && isWithholding(thread)) {
            stalled.set(true);
            resumeAppend.join();
          }
        });
    RunningReplica.FinalState remembered;
    try {
      var _ = replica.adapter().getServer().join().appendEntriesAsync(request);
      thread.start();
      TestGroup.eventually(() -> stalled.get() && resumeWriter.getNumberOfDependents() > 0);
      stopped = true;
      remembered = replica.stop();
      resumeWriter.complete(null);
      TestGroup.eventually(() -> replica.log().getFlushIndex() == 2);
    } finally {
      resumeWriter.complete(null);
      resumeAppend.complete(null);
    }

    assertThat(remembered.syncedIndex()).isEqualTo(1);
    assertThat(repeated.get()).as("entry 2 is acknowledged").isFalse();
  }

  private static boolean isWithholding(Thread thread) {
    return List.of(thread.getStackTrace()).toString().contains("withholdUntilSynced");
  }

  /// A starting peer waits only for the members that the most advanced log names. A stalled
  /// election wakes between the two passes of a replacement, and the disk is slow.
  @Test
  void aLogIsNeverReportedWithoutItsLatestMembers() throws Exception {
    diskMayWrite.complete(true);
    TestGroup.eventually(() -> takes(append(LogPosition.GENESIS, entry(2, 1, THREE))));
    var resumeWriter = new CompletableFuture<Void>();
    // This keeps the writer from the truncation.
    var _ = Stalls.beforeLogFileIsNamed(replica, resumeWriter::join);
    Stalls.beforeEntriesJoinLog(
        replica, () -> assertThatNoException().isThrownBy(() -> raiseTermWithoutLock(replica)));
    AppendEntriesRequestProto request = append(LogPosition.GENESIS, entry(3, 1, FOUR));
    var appending =
        new FutureTask<>(() -> {
          TestGroup.eventually(() -> acknowledges(request) || hasEntryOfTerm(3));
          return true;
        });
    Thread.startVirtualThread(appending);
    try {
      TestGroup.eventually(() -> hasEntryOfTerm(3));

      assertThat(reportedVoters()).isIn(Optional.empty(), Optional.of(FOUR));
    } finally {
      resumeWriter.complete(null);
    }
    appending.get();
  }

  private boolean hasEntryOfTerm(long term) {
    return replica.lastEntry().term() == term;
  }

  private Optional<List<RaftMember>> reportedVoters() {
    try {
      return Optional.of(replica.peerState().voters());
    } catch (IllegalStateException silent) {
      return Optional.empty();
    }
  }

  private boolean acknowledges(AppendEntriesRequestProto request) {
    try {
      return takes(request);
    } catch (IOException failed) {
      return false;
    }
  }

  /// Ratis would wait for room in its queue with no timeout, and with the log locked.
  @Test
  void aLongAppendToAHungDiskHoldsNoLock() throws Exception {
    AppendEntriesRequestProto request =
        append(LogPosition.GENESIS, entry(2, 1, THREE)).toBuilder()
            .addAllEntries(LongStream.rangeClosed(2, 5000).mapToObj(it -> command(2, it)).toList())
            .build();
    var appended =
        new FutureTask<>(() -> {
          TestGroup.eventually(() -> takes(request));
          return true;
        });
    Thread.startVirtualThread(appended);

    TestGroup.eventually(() -> replica.lastEntry().index() > 0);
    assertThat(appended).isNotDone();
    diskMayWrite.complete(true);
    appended.get();
    assertThat(replica.log().getFlushIndex()).isEqualTo(5000);
  }

  private static LogEntryProto command(long term, long index) {
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setIndex(index)
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder()
                .setClientId(ClientId.randomId().toByteString())
                .setCallId(index))
        .build();
  }

  /// These are the writes of an election's thread that has stalled while the replica voted.
  @Test
  void aLateWriteNeitherLowersTheStoredTermNorChangesItsVote() throws IOException {
    replica.log().persistMetadata(RaftStorageMetadata.valueOf(9, RaftPeerId.valueOf("x")));
    RaftPeerId self = RaftPeerId.valueOf(SELF.id());

    replica.log().persistMetadata(RaftStorageMetadata.valueOf(8, self));

    Path file = replica.adapter().replicaDir().termFile();
    assertThat(Files.readAllLines(file)).contains("term=9", "votedFor=x");
    assertThatThrownBy(() -> replica.log().persistMetadata(RaftStorageMetadata.valueOf(9, self)))
        .hasMessageContaining("second vote");
    assertThat(Files.readAllLines(file)).contains("term=9", "votedFor=x");
  }

  /// An election that stalls as it raises the term can still ask for votes in that term, and get
  /// one.
  @Test
  void aReplicaThatVotedForAnotherDoesNotCountItsOwnVote() throws IOException {
    replica.log().persistMetadata(RaftStorageMetadata.valueOf(9, RaftPeerId.valueOf("x")));
    replica.adapter().noteVote("y", 9, () -> true);

    assertThatThrownBy(() -> replica.adapter().requireElected(9))
        .hasMessageContaining("has not been elected");
  }

  /// The replica would count the stored vote for itself, and the candidate the one in the reply.
  @Test
  void aVoteThatWasStoredForItselfIsNotAlsoGivenToACandidate() throws IOException {
    replica.appendHandler().enableVoting();
    Stalls.voteForItselfBeforeEachWrite(replica, RaftPeerId.valueOf(ratisServer.self.id()));
    RequestVoteRequestProto request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(append(LogPosition.GENESIS, entry(1, 1, THREE)).getServerRequest())
            .setCandidateTerm(9)
            .setCandidateLastEntry(LogPosition.GENESIS.toRatis().toProto())
            .build();

    assertThatThrownBy(() -> replica.vote(request)).hasMessageContaining("is not stored");
  }

  /// Ratis waits three seconds for the thread that writes its log, and then closes without it. The
  /// next run may by then have committed the entries that the thread was about to delete.
  @Test
  void aTruncationThatOutlivesItsRunDeletesNothing() throws Exception {
    diskMayWrite.complete(true);
    TestGroup.eventually(() -> takes(append(LogPosition.GENESIS, entry(2, 1, THREE))));
    TestGroup.eventually(() -> takes(append(new LogPosition(2, 1), entry(3, 2, THREE))));
    var named = new AtomicLong();
    var resume = new CompletableFuture<Void>();
    ExecutorService writer =
        Stalls.beforeLogFileIsNamed(
            replica,
            () -> {
              // It has deleted the newer file, and stalls before the older.
              if (named.incrementAndGet() == 2) {
                resume.join();
              }
            });
    AppendEntriesRequestProto replacing = append(LogPosition.GENESIS, entry(4, 1, THREE));
    var appending =
        new FutureTask<>(() -> {
          while (!takes(replacing)) {
            Thread.sleep(10);
          }
          return true;
        });
    Thread.startVirtualThread(appending);
    ReplicaDirectory replicaDir = replica.adapter().replicaDir();
    try {
      TestGroup.eventually(() -> named.get() == 2);
      stopped = true;
      replica.stop();
      var nextRun = new StoredReplica(replicaDir);
      nextRun.beginRepair(nextRun.log().last());
      assertThat(nextRun.log().last()).isEqualTo(new LogPosition(2, 1));
    } finally {
      resume.complete(null);
      appending.cancel(true);
    }
    TestGroup.eventually(writer::isTerminated);

    assertThat(new StoredReplica(replicaDir).log().last()).isEqualTo(new LogPosition(2, 1));
  }

  /// A thread that wrote to the buffer afterwards would end the process, or damage its memory.
  @Test
  void theBufferOfAWriterThatOutlivesItsRunIsNotFreed() {
    Object writersBuffer = Stalls.bufferToFree(replica);
    stopped = true;

    replica.stop();

    assertThat(Stalls.bufferToFree(replica))
        .as("the buffer that was freed")
        .isNotSameAs(writersBuffer);
  }

  /// The threads race for real, so each round may take another order.
  @Test
  void aVoteThatRacesWithAStalledElectionCountsForOneCandidate() throws Throwable {
    replica.appendHandler().enableVoting();
    RaftPeerId self = RaftPeerId.valueOf(SELF.id());
    var random = new Random(1);
    for (int round = 0; round < 200; round++) {
      long term = replica.status().term() + 1;
      RequestVoteRequestProto request =
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(append(LogPosition.GENESIS, entry(1, 1, THREE)).getServerRequest())
              .setCandidateTerm(term)
              .setCandidateLastEntry(LogPosition.GENESIS.toRatis().toProto())
              .build();
      var granted =
          new FutureTask<>(() -> {
            try {
              return replica.vote(request).getServerReply().getSuccess();
            } catch (IOException refused) {
              return false;
            }
          });
      Thread.ofPlatform().start(granted);
      LockSupport.parkNanos(random.nextInt(300_000));
      try {
        raiseTermWithoutLock(replica);
      } catch (IOException secondVote) {
        // The election ends here.
      }
      boolean own = replica.log().loadMetadata().equals(RaftStorageMetadata.valueOf(term, self));

      assertThat(granted.get() && own).as("two votes in term %d", term).isFalse();
    }
  }

  /// A member that holds its own removal runs for only one election timeout at a time.
  @Test
  void aReplicaThatHasJustBeenEnabledToVoteDoesSo() throws IOException {
    replica.appendHandler().enableVoting();

    var preVote =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(append(LogPosition.GENESIS, entry(1, 1, THREE)).getServerRequest())
            .setPreVote(true)
            .setCandidateTerm(1)
            .setCandidateLastEntry(LogPosition.GENESIS.toRatis().toProto());
    assertThat(replica.vote(preVote.build()).getServerReply().getSuccess()).isTrue();
  }

  /// RATIS-2719: closing a log waits, under its lock, for a thread that needs the lock.
  @Test
  void theLogClosesThoughItsCacheIsAboutToBeEvicted() throws Exception {
    diskMayWrite.complete(true);
    accept(LogPosition.GENESIS, entry(2, 1, THREE));
    accept(new LogPosition(2, 1), entry(3, 2, THREE));
    var log = (RaftLogBase) replica.log();
    Field field = RaftLogBase.class.getDeclaredField("lock");
    field.setAccessible(true);
    var lock = (ReentrantReadWriteLock) field.get(log);
    var closing =
        new FutureTask<>(() -> {
          try (var _ = log.writeLock()) {
            // The thread asks for the lock only if a closed file is in the cache, as after this.
            assertThat(log.get(1)).isNotNull();
            TestGroup.eventually(() -> {
              Stalls.signalEviction(replica);
              return Thread.getAllStackTraces().keySet().stream()
                  .anyMatch(
                      it -> it.getName().contains("cacheEviction") && lock.hasQueuedThread(it));
            });
            log.close();
          }
          return log.isOpened();
        });
    Thread.ofPlatform().start(closing);

    try {
      assertThat(closing.get(TestGroup.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isFalse();
    } finally {
      closing.cancel(true);
    }
  }

  /// RATIS-2906: after a start or a truncation, Ratis may compare a write with an outdated index,
  /// and call it complete before its sync.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstEntryAfterAStartOrATruncationWaitsForItsSync(boolean truncates) throws Exception {
    diskMayWrite.complete(true);
    if (truncates) {
      accept(LogPosition.GENESIS, entry(2, 1, THREE));
      accept(new LogPosition(2, 1), entry(2, 2, THREE));
    }
    var sync = new CompletableFuture<Void>();
    Stalls.holdSyncs(replica, sync);
    var acknowledged =
        new FutureTask<>(() -> takes(append(LogPosition.GENESIS, entry(3, 1, THREE))));
    Thread.startVirtualThread(acknowledged);
    try {
      TestGroup.eventually(() -> sync.getNumberOfDependents() > 0);
      await().during(Duration.ofMillis(200)).until(() -> !acknowledged.isDone());
    } finally {
      sync.complete(null);
    }
    assertThat(acknowledged.get()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheLeaderThatBeganAChangeShowsThatTheOldListIsDone(boolean sameLeader) throws Exception {
    diskMayWrite.complete(true);
    List<RaftMember> five = Stream.concat(FOUR.stream(), Stream.of(peer("newcomer"))).toList();
    accept(
        LogPosition.GENESIS,
        new GroupMembers(1, five, FOUR).toEntry().toBuilder().setTerm(2).build());
    accept(new LogPosition(2, 1), entry(sameLeader ? 2 : 3, 2, five));

    Set<String> threeOfFive = Set.of(SELF.id(), "x", "newcomer");
    Voters voters = Voters.of(replica.members(), replica.log()).orElseThrow();
    assertThat(voters.isSettled("newcomer")).isEqualTo(sameLeader);
    ThreeDiskSwitch threeDisks = replica.adapter().threeDisks();
    assertThat(voters.majority(threeOfFive::contains, threeDisks)).isTrue();
    threeDisks.turnOn();
    assertThat(voters.majority(threeOfFive::contains, threeDisks)).isEqualTo(sameLeader);
    assertThat(voters.majority(Set.of(SELF.id(), "x", "y")::contains, threeDisks)).isTrue();
    threeDisks.relyOn(_ -> Optional.empty());
    assertThat(voters.majority(threeOfFive::contains, threeDisks)).isTrue();
  }
}
