package depot.runtime;

import java.time.Duration;

/// A node's timeouts and periods, each with its reason. Those of calls between nodes outside Raft
/// are in `depot.cluster.rpc.Timeouts`.
///
/// They decide how soon a fault is noticed and what the node costs when idle. A time that is part
/// of a promise or of one algorithm, such as the greatest age of a cut, stays with its class.
public final class Timing {
  /// A commit that a client waits for. It outlasts an election, so that the client sees a dead
  /// leader as a delay and not as an error.
  public static final Duration CLIENT_COMMIT = Duration.ofSeconds(8);

  /// For a long step of a restore: to found its shards, or for a leader to read a whole image.
  public static final Duration IMAGE_CHECK = Duration.ofMinutes(10);

  /// How long a read waits for the catalog, a partition or a plan's holders. With the reply that is
  /// under two seconds. A read is cheap to repeat, and another node may be better placed.
  public static final Duration CLIENT_READ = Duration.ofMillis(1_850);

  /// If every carrier has been blocked for this long, a virtual thread may never get one.
  public static final Duration CARRIER_CHECK_PERIOD = Duration.ofSeconds(2);

  private Timing() {}

  /// Elections, and a leader's calls to its followers. `journal/decisions/ratis-settings.md` has
  /// the measurements. `AdaptiveTimeout` lengthens several of these on overloaded machines.
  public static final class Raft {
    private Raft() {}

    /// A follower checks its clock only once a timeout, so it may take two to notice that its
    /// leader is gone.
    public static final Duration MIN_ELECTION_TIMEOUT = Duration.ofMillis(800);

    /// The spread keeps followers from becoming candidates together.
    public static final Duration MAX_ELECTION_TIMEOUT = Duration.ofMillis(1200);

    /// Where votes are slow, the timeout grows up to this.
    public static final Duration MAX_SLOW_ELECTION_TIMEOUT = Duration.ofSeconds(30);

    /// A voter syncs twice, and each sync may take as long as an append's.
    public static final Duration VOTE_CALL = Duration.ofSeconds(20);

    /// A group that has just started has no leader to wait for. Pre-vote keeps a replica that has
    /// just started from disturbing a leader.
    public static final Duration MIN_FIRST_ELECTION_TIMEOUT = Duration.ofMillis(150);

    /// A replica that starts beside a running peer leaves the election to it for this long. As the
    /// leader, it would take no write until it had replayed its log.
    public static final Duration CAMPAIGN_DEFERRAL = MAX_ELECTION_TIMEOUT.plusMillis(300);

    /// Two heartbeats fall within the shortest election timeout.
    public static final Duration HEARTBEAT_PERIOD = MIN_ELECTION_TIMEOUT.dividedBy(2);

    /// The period between two nodes while one sends the other entries, of any group. Traffic and
    /// plans then wait less for a takeover, and an idle node does not pay for it.
    public static final Duration BUSY_HEARTBEAT_PERIOD = Duration.ofMillis(100);

    /// How long that lasts after the latest entry. A follower counts on half of it, which spans a
    /// ten-second plan from its first pin to its last.
    public static final Duration BUSY_AFTER_ENTRIES = Duration.ofSeconds(24);

    /// A leader is replaced once its heartbeat is this late, or its disk this far behind its
    /// followers'. It is also the shortest delay that `AdaptiveTimeout` learns from, so every
    /// needless takeover counts towards lengthening it.
    public static final Duration TAKEOVER_AFTER = Duration.ofMillis(300);

    /// A vote or an acknowledgment is awaited for this long after the majority's, before the
    /// catalog is asked to stand in. Zones seldom differ by more, and a frozen member costs writes
    /// this once.
    public static final Duration WITNESS_AFTER = Duration.ofMillis(50);

    /// Between the polls of a follower that misses its leader.
    public static final Duration TAKEOVER_POLL_INTERVAL = Duration.ofMillis(40);

    /// Between polls that only keep two followers' connection open. In a large network the first
    /// packet after half a minute of silence can take seconds, while the peer's address is
    /// resolved.
    public static final Duration FOLLOWER_KEEP_ALIVE_DELAY = Duration.ofSeconds(10);

    /// A follower that was slow to sync is not offered the leadership for this long.
    public static final Duration SLOW_FOLLOWER_PROBATION = Duration.ofSeconds(10);

    /// Writes are refused during a transfer of leadership, so Ratis gives it up early.
    public static final Duration TRANSFER_TIMEOUT = MIN_ELECTION_TIMEOUT.multipliedBy(2);

    /// How long a deposed leader stays out of elections. It is short, because that replica may be
    /// the only one that can win.
    public static final Duration STEP_DOWN_WAIT = Duration.ofSeconds(2);

    /// A leader that no majority has answered for this long resigns. Ratis checks that only when
    /// idle, so such a leader would never step down while it has traffic.
    public static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(3);

    /// A candidate that asks for no vote, or a leader that commits nothing that a majority holds,
    /// counts as stuck after this long. It is several election timeouts.
    public static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(5);

    /// A call that carries no entries. A peer that is merely slow is given time, since the calls
    /// that follow a timeout would slow it further.
    public static final Duration SMALL_CALL = Duration.ofSeconds(2);

    /// A call whose duration is a sample for the `AdaptiveTimeout`, so late answers must still
    /// arrive.
    public static final Duration PROBE = Duration.ofSeconds(3);

    /// A call that moves entries or a piece of a checkpoint, and waits for the peer's disk.
    public static final Duration BULK_CALL = Duration.ofSeconds(10);

    /// After a failed append. A follower that returns hears from its leader well within an election
    /// timeout.
    public static final Duration APPEND_RETRY_DELAY = Duration.ofMillis(150);

    /// Even while heartbeats are accepted, an append compares the two logs this often.
    public static final Duration MAX_APPEND_INTERVAL = Duration.ofSeconds(20);

    /// How long a new commit index waits for an entry to travel with. To send each at once would
    /// double the appends of small batches.
    public static final Duration COMMIT_LINGER = Duration.ofMillis(100);

    /// How long an append waits for the one before it. It is less than [#SMALL_CALL], so the leader
    /// gets the reason.
    public static final Duration APPEND_LOCK_TIMEOUT = Duration.ofSeconds(1);

    /// A disk that has not synced an append in this time counts as failed, and the replica
    /// restarts.
    public static final Duration LOG_SYNC_TIMEOUT = Duration.ofSeconds(60);

    /// A connection that is unavailable, and has had no reply for this long, is replaced. This
    /// limits the rate of attempts on a dead peer.
    public static final Duration RECONNECT_AFTER = Duration.ofMillis(250);

    /// The same for a connection on which a call has timed out, whose peer may only be slow.
    public static final Duration DEAD_CONNECTION = Duration.ofSeconds(3);
  }

  /// A replica's recovery, and its background work while it runs.
  public static final class Replicas {
    private Replicas() {}

    /// How often a running replica is checked. It is less than an election timeout, because the
    /// check may postpone an election.
    public static final Duration MAINTENANCE_PERIOD = Duration.ofMillis(500);

    /// The first delay before a step of a recovery or of a change of members is tried again. A
    /// recovery's delay also grows by this much each time.
    public static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);

    /// A waiting replica notices within this time that its peers are back.
    public static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);

    /// After a failure, so that a full or broken disk is not retried in a tight loop.
    public static final Duration RESTART_DELAY = Duration.ofSeconds(2);

    /// After a failure that followed a short run. The group's leader has stepped down by then if it
    /// needs this replica, and has time to prepare a rebuild.
    public static final Duration RELAPSE_DELAY = Duration.ofSeconds(8);

    /// A replica that has failed has recovered once it has run for this long.
    public static final Duration STABLE_RUN = Duration.ofSeconds(10);

    /// A replica that waits reads its disk again this often: a read error may have passed, or a
    /// file may have been damaged or restored meanwhile.
    public static final Duration REREAD_INTERVAL = Duration.ofSeconds(20);

    /// A replica that is not a member runs for this long after a leader last asked it to join. That
    /// spans several attempts at the change.
    public static final Duration INVITATION_LIFETIME = Duration.ofSeconds(15);

    /// How long a request for a peer's state waits for those of other groups, to share one call.
    public static final Duration PEER_STATE_BATCH_DELAY = Duration.ofMillis(20);

    /// How long an answer to a starting replica waits for that start to be on the disk. It is well
    /// within [Raft#PROBE], since a node with a hung disk must still answer.
    public static final Duration SAVE_STARTS_TIMEOUT = Duration.ofSeconds(1);

    /// A replica that has seen no leader for this long, which is many elections, asks its peers
    /// whether it is behind.
    public static final Duration PEER_CHECK_PERIOD = Duration.ofSeconds(10);

    /// Once a starting node or replica has the answers that it needs, it waits only this long for
    /// others.
    public static final Duration SPARE_ANSWER_WAIT = Duration.ofMillis(200);

    /// A follower that is silent for this long is fenced or, in the catalog, dropped. That is two
    /// missed heartbeats, and a mistake costs only a few small commits.
    public static final Duration FENCE_AFTER = Duration.ofSeconds(1);

    /// How long a peer's request for data waits for other copies. The other half of the call is
    /// left for reading and sending.
    public static final Duration COPY_PERMIT_TIMEOUT = Raft.BULK_CALL.dividedBy(2);
  }

  /// When checkpoints are taken, and how long the log before them is kept.
  public static final class Checkpoints {
    private Checkpoints() {}

    /// After this long without a checkpoint, far less new log is enough to take one.
    public static final Duration IDLE_INTERVAL = Duration.ofSeconds(20);

    /// After this long, less still is enough, so that a start replays weeks of nightly loads, and
    /// not years.
    public static final Duration QUIET_INTERVAL = Duration.ofMinutes(10);

    /// For this long after a checkpoint, a follower that is a little behind still finds its
    /// entries.
    public static final Duration TRIM_DELAY = Duration.ofSeconds(10);

    /// A peer's copy that has asked for nothing for this long no longer delays trimming.
    public static final Duration COPY_IDLE_TIMEOUT = Duration.ofSeconds(5);

    /// For this long after serving a copy, a leader keeps its log for a member that is starting.
    public static final Duration START_AFTER_COPY = Duration.ofSeconds(30);
  }

  /// Pauses between the background passes over a node's files.
  public static final class Disk {
    private Disk() {}

    /// Between checks that every file exists, which read only names and metadata.
    public static final Duration EXISTENCE_SCRUB_DELAY = Duration.ofSeconds(5);

    /// Between checks of the files' contents. These are also throttled, so on a full node the pause
    /// hardly matters.
    public static final Duration CONTENTS_SCRUB_DELAY = Duration.ofSeconds(10);

    /// After a pass in which no partition had a merge due.
    public static final Duration MERGE_DELAY = Duration.ofSeconds(1);

    /// A renewed certificate is in use within this time.
    public static final Duration TLS_RELOAD_DELAY = Duration.ofSeconds(5);
  }

  /// The catalog's changes, and the loops that make the cluster match its map.
  public static final class Membership {
    private Membership() {}

    /// How often a node gossips, and compares its replicas with the map. A change of the map wakes
    /// the comparison earlier.
    public static final Duration RECONCILE_PERIOD = Duration.ofSeconds(1);

    /// How long empty seeds wait to be greeted by an existing cluster, before they take `depot
    /// init`. It spans two greetings of each node that greets, and adds to a cluster's first start.
    public static final Duration LISTEN_BEFORE_FOUNDING =
        RECONCILE_PERIOD.multipliedBy(2).plusMillis(500);

    /// A background task's change to the catalog or to a group's members. It outlasts most
    /// elections, and the next round repeats it.
    public static final Duration BACKGROUND_COMMIT = Duration.ofSeconds(5);

    /// A change of a node's own record: its joining, or an operator's command. It outlasts several
    /// elections.
    public static final Duration NODE_STATE_COMMIT = Duration.ofSeconds(10);

    /// A move of leadership to the preferred node. Writes wait meanwhile, so it is short.
    public static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(2);

    /// For the same reason, a group's leadership is not moved again soon.
    public static final Duration MIN_HANDOVER_INTERVAL = Duration.ofSeconds(20);
  }

  /// A planner's background work.
  public static final class Planning {
    private Planning() {}

    /// Between calls that keep the tree's connections open. It is well below the time for which an
    /// idle connection is kept.
    public static final Duration TREE_KEEP_ALIVE_DELAY = Duration.ofSeconds(10);

    /// Between pins of the partitions that a plan has lately missed, to learn when they are back.
    public static final Duration OUTAGE_PROBE_DELAY = Duration.ofMillis(250);

    /// How long each of those waits. It allows for a slow commit.
    public static final Duration OUTAGE_PROBE_TIMEOUT = Duration.ofSeconds(1);

    /// A planner's standby gets a better draft at most this long after it was found.
    public static final Duration DRAFT_PERIOD = Duration.ofMillis(50);

    /// Between a planner's checks that the request which it is working on is still open. Each costs
    /// a commit in the catalog.
    public static final Duration CLOSURE_CHECK_DELAY = Duration.ofSeconds(2);

    /// A scheduled plan is requested at most this long after it is due.
    public static final Duration SCHEDULE_CHECK_DELAY = Duration.ofSeconds(1);

    /// Between two looks at whether a month has outlived the retention period.
    public static final Duration RETENTION_CHECK_DELAY = Duration.ofSeconds(20);

    /// Between a planner's looks at the partitions' versions, while it has no background work.
    public static final Duration IDLE_SURVEY_DELAY = Duration.ofSeconds(10);

    /// The same while that work waits for the end of a backfill or of a question.
    public static final Duration BUSY_SURVEY_DELAY = Duration.ofSeconds(1);

    /// Summaries that lack only a few drops are brought up to date this seldom. It takes a pin, and
    /// each pin may push out that of an old plan.
    public static final Duration MAX_SUMMARY_AGE = Duration.ofHours(1);

    /// Between the rounds in which a data node brings its own summaries up to date.
    public static final Duration SUMMARY_UPKEEP_DELAY = Duration.ofSeconds(15);

    /// Background work begins after this long with no question on any planner.
    public static final Duration QUIET_BEFORE_BACKGROUND_WORK = Duration.ofMillis(500);

    /// After this long it no longer waits for short what-ifs on other planners, which may never
    /// end.
    public static final Duration MAX_YIELDING_TO_WHAT_IFS = Duration.ofMinutes(2);

    /// Between its checks for questions.
    public static final Duration QUESTION_WATCH_DELAY = Duration.ofMillis(40);
  }

  /// Publishing plans, and repairing their copies.
  public static final class Archive {
    private Archive() {}

    /// Between searches for named plans that have expired: a tenth of their retention, from a
    /// second to ten minutes.
    public static Duration expiryDelay(Duration retention) {
      return Duration.ofSeconds(Math.clamp(retention.toSeconds() / 10, 1, 600));
    }

    /// Between a finished plan's polls while it waits for those ahead. Each costs a commit in the
    /// catalog, and the pause adds to the plan's lateness.
    public static final Duration QUEUE_POLL_PAUSE = Duration.ofMillis(30);

    /// Before a planner asks again for a place in a full publication queue.
    public static final Duration FULL_QUEUE_PAUSE = Duration.ofMillis(100);

    /// How often a planner that was overtaken too often shows that it is alive. Three renewals in a
    /// row must be late before it is evicted.
    public static final Duration RENEWAL_PERIOD = Duration.ofMillis(150);

    /// One try to find the plan from which a question starts, and one to read it. No complete plan
    /// is published without it, so a try must outlast an election, or a commit on a starved
    /// machine.
    public static final Duration WARM_START_TIMEOUT = Duration.ofSeconds(3);

    /// Asking the holders of a plan that could not be read whether it is lost.
    public static final Duration LOSS_CHECK_TIMEOUT = Duration.ofSeconds(1);

    /// Between two such tries.
    public static final Duration WARM_START_PAUSE = Duration.ofMillis(100);

    /// Listing the plans to count their copies. The status waits for it, so it is short.
    public static final Duration COUNT_TIMEOUT = Duration.ofSeconds(3);

    /// How long that count waits for a new plan's last copy, as the status does for a follower.
    public static final Duration LATE_COPY_WAIT = Duration.ofSeconds(2);

    /// Its pauses double from this.
    public static final Duration FIRST_RECOUNT_PAUSE = Duration.ofMillis(125);

    /// How often a node reads the clock of the catalog's leader. It costs one call and no commit.
    public static final Duration LEADER_CLOCK_PERIOD = Duration.ofSeconds(2);

    /// How often the catalog records the partitions' versions without a plan. A loss of changes
    /// that are newer than the last record goes unnoticed.
    public static final Duration RECORD_PERIOD = Duration.ofMinutes(1);

    /// Between rounds that look for missing copies of plans.
    public static final Duration REPAIR_INTERVAL = Duration.ofSeconds(5);

    /// Longer than a restart, which should not move all of a node's plans.
    public static final Duration SILENCE_BEFORE_REPLACING = Duration.ofSeconds(20);
  }

  /// The HTTP server's limits on slow clients, and on waiting for memory.
  public static final class Http {
    private Http() {}

    /// A silent connection is closed after this long.
    public static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

    /// The same between two calls of another node, which closes it sooner itself. It spans all work
    /// that recurs, and is less than the four minutes after which some networks forget a flow.
    public static final Duration PEER_IDLE_TIMEOUT = Duration.ofSeconds(230);

    /// For a TLS handshake or a request's headers, which come before any credentials are checked.
    public static final Duration HEADER_TIMEOUT = Duration.ofSeconds(10);

    /// A new connection is refused if it would wait longer for its turn. A handshake takes two
    /// turns, and an address may have a few nodes, so all end well within the time above.
    public static final Duration MAX_HANDSHAKE_TURN_WAIT = Duration.ofMillis(500);

    /// Each check visits every connection, so the timeout is enforced only to within a fifth.
    public static final Duration HEADER_CHECK_DELAY = HEADER_TIMEOUT.dividedBy(5);

    /// A body may take this long, plus a time in proportion to the bytes received.
    public static final Duration BODY_GRACE = Duration.ofSeconds(10);

    /// A body that takes longer to arrive is moved from memory to a temporary file.
    public static final Duration MAX_ARRIVAL_IN_MEMORY = Duration.ofSeconds(1);

    /// A complete body waits for memory as long as it took to arrive, since a refusal makes the
    /// client send it again. This is the lower limit.
    public static final Duration MIN_BODY_MEMORY_WAIT = Duration.ofMillis(500);

    /// The upper limit of that wait.
    public static final Duration MAX_BODY_MEMORY_WAIT = Duration.ofSeconds(10);

    /// How long a request waits for a turn to be parsed, or for memory for its reply, before it is
    /// refused.
    public static final Duration CAPACITY_WAIT = Duration.ofSeconds(5);

    /// The same for a page of drops. The wait is shorter, because any other node can serve it.
    public static final Duration PAGE_PERMIT_TIMEOUT = Duration.ofSeconds(2);

    /// The longest that a 429 is held in a flood. It is below the time after which our clients give
    /// up on a node.
    public static final Duration MAX_REFUSAL_DELAY = Duration.ofMillis(1_500);

    /// Requests with no token that follow each other sooner on one connection may be held.
    public static final Duration MIN_PROBE_GAP = Duration.ofMillis(900);

    /// A connection may update its TLS keys a few times in each such period.
    public static final Duration KEY_UPDATE_PERIOD = Duration.ofMinutes(1);

    /// How long a thread reads from one client before others have their turn.
    public static final Duration READ_SLICE = Duration.ofMillis(1);

    /// A node whose threads wait longer than this for a core works on fewer batches at once.
    public static final Duration MAX_LAG = Duration.ofMillis(25);

    public static final Duration LAG_CHECK_DELAY = Duration.ofMillis(50);

    /// A batch that has been under way for so long no longer holds up those of other partitions. It
    /// is less than they wait.
    public static final Duration BATCH_STUCK_AFTER = Duration.ofSeconds(1);

    /// How long a further batch then waits for its turn.
    public static final Duration BATCH_TURN_TIMEOUT = Duration.ofMillis(1_500);

    /// Repeated lines of the access log are counted, and written once in this time.
    public static final Duration ACCESS_LOG_FLUSH_DELAY = Duration.ofSeconds(10);
  }
}
