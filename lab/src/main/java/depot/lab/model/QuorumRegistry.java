package depot.lab.model;

import static depot.lab.model.ModelViolation.require;

import depot.lab.model.ModelNode.Role;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Executor;

/// The catalog as a partition of the [QuorumModel] sees it, and the commands that replicas send it.
/// The invariant is that every member which the record does not fence has every committed entry.
final class QuorumRegistry {
  private static final int GROUP_SIZE = 3;

  private final QuorumModel model;
  private QuorumRecord record = QuorumRecord.FIRST;
  private StartVector starts = StartVector.NONE;

  /// Whether leaders now ask for tracked permits. Safety does not depend on when they do.
  boolean tracksPermits;

  QuorumRegistry(QuorumModel model) {
    this.model = model;
  }

  QuorumRecord record() {
    return record;
  }

  StartVector starts() {
    return starts;
  }

  /// The higher epoch voids any seal that is still on its way.
  QuorumRecord noteStart(QuorumNode x) {
    starts = starts.merged(x.starts.only(x.name));
    if (!model.is(Weakening.START_RAISES_NO_EPOCH)) {
      record = record.fencing(record.fenced());
    }
    return record;
  }

  /// Sets or renews the fence. The reply is a permit for this run and term alone.
  Runnable fence(QuorumNode x, QuorumNode y, Executor network) {
    int run = x.run;
    int term = x.term;
    ModelLog log = x.log;
    boolean tracked = tracksPermits;
    return () -> {
      boolean free =
          record.fenced() == null
              || record.fenced() == y.name
              || model.is(Weakening.SECOND_FENCE_REPLACES_THE_FIRST);
      if (!free
          || (log.precedes(record.floor()) && !model.is(Weakening.FORMER_MEMBERS_MAY_FENCE))) {
        return;
      }
      record = record.fencing(y.name).with(record.permits().given(term, tracked));
      int epoch = record.epoch();
      StartVector known = model.is(Weakening.PERMIT_CARRIES_NO_STARTS) ? StartVector.NONE : starts;
      network.execute(() -> {
        if (x.run == run
            && x.term == term
            && x.role != Role.FOLLOWER
            && (epoch > x.permitEpoch || model.is(Weakening.LATE_PERMIT_IS_USED))
            && x.learn(known)) {
          x.permit = y.name;
          x.tracked = tracked;
          x.permitEpoch = epoch;
          x.liftLength = 0;
        }
      });
    };
  }

  /// Under a tracked permit, this is the commit. Any start since the permit voids it, for that may
  /// have forgotten its reply.
  Runnable raiseHighWater(QuorumNode x, int length, Runnable apply) {
    int run = x.run;
    int term = x.term;
    int epoch = x.permitEpoch;
    ModelLog log = x.log.prefix(length);
    return () -> {
      if (record.epoch() == epoch || model.is(Weakening.HIGH_WATER_IGNORES_THE_EPOCH)) {
        record = record.with(record.permits().committed(log));
        model.acknowledge(log);
        if (x.run == run && x.term == term) {
          apply.run();
        }
      }
    };
  }

  /// The leader gives up its permit, and then commits an entry, which so needs all three.
  boolean beginLift(QuorumNode x) {
    if (!x.ready() || x.permit == null) {
      return false;
    }
    if (!model.is(Weakening.LIFT_KEEPS_THE_PERMIT)) {
      x.permit = null;
    }
    if (model.is(Weakening.LIFT_COMMITS_NO_ENTRY)) {
      sendLift(x);
    } else {
      x.log = x.log.withCommand(x.term);
      x.liftLength = x.log.length;
    }
    return true;
  }

  void sendLift(QuorumNode x) {
    int epoch = x.permitEpoch;
    x.liftLength = 0;
    model.delayed.add(() -> {
      if (record.epoch() == epoch || model.is(Weakening.LIFT_IGNORES_THE_EPOCH)) {
        record = record.fencing(null);
      }
    });
  }

  /// Records the members of a partition that has committed its switch.
  boolean adopt(QuorumNode x) {
    ModelLog log = model.is(Weakening.ADOPTS_AN_UNCOMMITTED_SWITCH) ? x.log : x.committed();
    return x.ready()
        && log.threeDisks
        && !record.adopted()
        && model.delayed.add(
            () -> record = record.adopted() ? record : record.adopting(log.members));
  }

  /// A replica that is in sync stops, and has the catalog continue its log in a higher term. This
  /// is every change of members, and with none it lets a plan cover the survivor's tail.
  ///
  /// @param leaving the members to replace, by nodes that have copied what is committed
  boolean seal(QuorumNode x, Set<NodeName> leaving) {
    QuorumRecord read = record;
    boolean vouches =
        (x.running() || (x.up() && model.is(Weakening.SEAL_BY_A_RESTARTED_REPLICA)))
            && (read.isInSync(x.name)
                || (read.members().contains(x.name)
                    && model.is(Weakening.SEAL_BY_THE_FENCED_REPLICA)))
            && x.log.length > 0
            && !x.log.precedes(read.floor());
    if (!vouches) {
      return false;
    }
    // A plan applies sealed entries, which no quorum may hold.
    boolean onlySealed =
        x.commit <= read.floor().length && !model.is(Weakening.BASE_IS_WHAT_IS_APPLIED);
    ModelLog committed = onlySealed ? read.base() : x.committed();
    Set<NodeName> copies =
        model.names(it ->
            it.up()
                && (it.log.contains(committed)
                    || model.is(Weakening.NEWCOMERS_COPY_AFTER_THE_SEAL)));
    Set<NodeName> members = EnumSet.copyOf(read.members());
    members.removeAll(leaving);
    copies.stream()
        .filter(it -> !read.members().contains(it))
        .limit(GROUP_SIZE - members.size())
        .forEach(members::add);
    if (members.size() < GROUP_SIZE) {
      return false;
    }
    if (!model.is(Weakening.NEWCOMER_DELETES_THE_BASE)) {
      // Having shown its copy, a newcomer must ask again before it deletes it.
      members.stream()
          .filter(it -> !read.members().contains(it))
          .forEach(it -> model.node(it).record = null);
    }
    NodeName fenced = read.fenced();
    boolean staysFenced = fenced != null && members.contains(fenced) && !copies.contains(fenced);
    ModelLog seed = model.is(Weakening.SEAL_DROPS_THE_TAIL) ? x.committed() : x.log;
    ModelLog base = model.is(Weakening.TAIL_STAYS_ON_THE_SURVIVOR) ? seed : committed;
    boolean trustsSeal =
        model.is(Weakening.SEALED_TAIL_COUNTS_AS_BASE) && x.commit < read.floor().length;
    int term = model.is(Weakening.SEAL_KEEPS_THE_TERM) ? seed.term : x.term + 1;
    ModelLog floor = seed.withList(term, members, Set.of()).withCommand(term);
    if (!model.is(Weakening.SEAL_WITHOUT_STOPPING)) {
      x.stop();
    }
    return model.delayed.add(() -> {
      if (record.epoch() == read.epoch()) {
        require(seed.contains(model.acknowledged()), "a seal lost an acknowledged entry");
        record =
            new QuorumRecord(
                read.epoch() + 1,
                members,
                staysFenced ? fenced : null,
                trustsSeal ? read.floor() : base,
                floor,
                QuorumRecord.Permits.NONE);
        model.raft.claim(term);
        model.acknowledge(floor);
      }
    });
  }
}
