package depot.raft.ratis;

import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.GroupStamp;
import depot.runtime.Threads;
import depot.runtime.Timing;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/// Submits requests to a group's local Ratis division, and turns every outcome into a [RaftReply].
public final class RatisRequests {
  private interface Request {
    CompletableFuture<RaftClientReply> send() throws IOException;
  }

  private final SharedRatisServer ratisServer;
  private final RaftServer.Division division;
  private final Supplier<Optional<RaftMember>> leader;
  private final ClientId client;
  private final PendingCommandLimit pendingLimit;
  private final Map<Request, CompletableFuture<RaftReply>> pending = new ConcurrentHashMap<>();

  /// Ratis may block the thread that submits, and closes the group if that thread is interrupted.
  private final ExecutorService submitter = Threads.serial("raft-submit");

  RatisRequests(
      SharedRatisServer ratisServer,
      RaftServer.Division division,
      Supplier<Optional<RaftMember>> leader) {
    this.ratisServer = ratisServer;
    this.division = division;
    this.leader = leader;
    this.client = GroupStamp.newClient(division.getMemberId().getGroupId().getUuid());
    this.pendingLimit = new PendingCommandLimit(ratisServer.commandBytesLeft);
  }

  /// Guard 2: every request, even a read, is an entry in the log. Ratis's own linearizable reads
  /// skip the quorum once a commit index has been confirmed, so a deposed leader would answer them.
  public CompletableFuture<RaftReply> submit(byte[] command) {
    if (!leading()) {
      return CompletableFuture.completedFuture(notLeader());
    }
    int size = command.length;
    if (!pendingLimit.tryAcquire(size)) {
      return CompletableFuture.completedFuture(new RaftReply.Overloaded());
    }
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(division.getId())
            .setGroupId(groupId())
            .setCallId(CallId.getAndIncrement())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(command)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    // The copy can time out while the command still counts against the limit.
    return send(() -> ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request))
        .whenComplete((_, _) -> pendingLimit.release(size))
        .copy();
  }

  public CompletableFuture<RaftReply> submitNoOp() {
    return submit(new byte[0]);
  }

  public CompletableFuture<RaftReply> transferLeadership(String peerId) {
    var request =
        new TransferLeadershipRequest(
            ratisServer.client,
            division.getId(),
            groupId(),
            CallId.getAndIncrement(),
            RaftPeerId.valueOf(peerId),
            Timing.Raft.TRANSFER_TIMEOUT.toMillis());
    return send(() -> RatisInternals.transferLeadership(division, request));
  }

  /// Fails unless the members are still `expected`.
  public CompletableFuture<RaftReply> setMembers(
      List<RaftMember> expected, List<RaftMember> members) {
    var arguments =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(GroupMembers.toRatis(expected))
            .setServersInNewConf(GroupMembers.toRatis(members))
            .build();
    var request =
        new SetConfigurationRequest(
            ratisServer.client, division.getId(), groupId(), CallId.getAndIncrement(), arguments);
    return send(() -> RatisInternals.setMembers(division, request));
  }

  public boolean leading() {
    return division.getInfo().isLeaderReady();
  }

  public RaftReply notLeader() {
    return new RaftReply.NotLeader(
        leader.get().filter(peer -> !peer.id().equals(ratisServer.self.id())));
  }

  void close() {
    submitter.shutdown();
    pending
        .values()
        .forEach(reply -> reply.complete(new RaftReply.Unavailable("the replica stopped")));
  }

  private RaftGroupId groupId() {
    return division.getMemberId().getGroupId();
  }

  private CompletableFuture<RaftReply> send(Request request) {
    var reply = new CompletableFuture<RaftReply>();
    pending.put(request, reply);
    try {
      submitter.execute(() -> relay(request, reply));
    } catch (RejectedExecutionException e) {
      reply.complete(new RaftReply.Unavailable("the replica stopped"));
    }
    return reply.whenComplete((_, _) -> pending.remove(request));
  }

  /// Ratis completes its futures while it holds the group's lock, which callers must not inherit.
  @SuppressWarnings("FutureReturnValueIgnored") // Both of its outcomes are passed on.
  private void relay(Request request, CompletableFuture<RaftReply> reply) {
    try {
      request
          .send()
          .whenCompleteAsync(
              (answer, failure) ->
                  reply.complete(failure == null ? translate(answer) : unavailable(failure)),
              Thread::startVirtualThread);
    } catch (IOException | RuntimeException e) {
      reply.complete(unavailable(e));
    }
  }

  private RaftReply translate(RaftClientReply answer) {
    if (answer.isSuccess()) {
      return switch (answer.getMessage()) {
        case RatisStateMachineAdapter.Applied(byte[] value) -> new RaftReply.Done(value);
        // Only requests that are not commands have no message at all.
        case null -> new RaftReply.Done(new byte[0]);
        default -> new RaftReply.Unavailable("the replica stopped before it applied the command");
      };
    }
    boolean deposed =
        answer.getNotLeaderException() != null
            || answer.getLeaderNotReadyException() != null
            || answer.getLeaderSteppingDownException() != null;
    return deposed ? notLeader() : unavailable(answer.getException());
  }

  private static RaftReply unavailable(Throwable failure) {
    return new RaftReply.Unavailable(String.valueOf(failure));
  }
}
