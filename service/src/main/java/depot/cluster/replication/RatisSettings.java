package depot.cluster.replication;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;

/// How Ratis is tuned. `journal/ratis-settings.md` has the reasons and the measurements.
final class RatisSettings {
  /// A follower looks at the clock only once a timeout, so it may take two to miss its leader.
  static final Duration MIN_ELECTION_TIMEOUT = Duration.ofMillis(800);

  static final Duration MAX_ELECTION_TIMEOUT = Duration.ofMillis(1200);

  /// The largest command, and the entry around it.
  static final int MAX_APPEND_BYTES = Replica.MAX_COMMAND_BYTES + 1024;

  private static final long MIN_LOG_FILE_BYTES = 128 << 10;
  private static final long MAX_LOG_FILE_BYTES = 4 << 20;

  private RatisSettings() {}

  static RaftProperties create(Path root) {
    var properties = new RaftProperties();
    BiConsumer<String, Object> set =
        (key, value) -> properties.set("raft.server." + key, value.toString());
    RaftConfigKeys.Rpc.setType(properties, new RatisTransport.Type());
    RaftServerConfigKeys.setStorageDir(properties, List.of(root.toFile()));

    set.accept("rpc.timeout.min", MIN_ELECTION_TIMEOUT.toMillis() + "ms");
    set.accept("rpc.timeout.max", MAX_ELECTION_TIMEOUT.toMillis() + "ms");
    // Pre-vote keeps an eager newcomer from disturbing a leader.
    set.accept("rpc.first-election.timeout.min", "150ms");
    hurryFirstElections(properties, MAX_ELECTION_TIMEOUT);
    // The deposed leader may be the only one that can win the next election.
    set.accept("leader.step-down.wait-time", "2s");
    set.accept("staging.catchup.gap", 64);

    set.accept("log.unsafe-flush.enabled", false);
    set.accept("log.async-flush.enabled", false);
    // With this on, a re-sent append can be acknowledged and never stored.
    set.accept("log.append-entries.compose.enabled", false);
    // Recording the commit index doubles the syncs, and a new leader finds it anyway.
    set.accept("log.log-metadata.enabled", false);

    set.accept("log.appender.buffer.byte-limit", MAX_APPEND_BYTES);
    set.accept("log.write.buffer.size", MAX_APPEND_BYTES + 8);
    set.accept("log.segment.cache.num.max", 0);
    set.accept("log.preallocated.size", "256KB");
    set.accept("log.purge.gap", 1);
    // Requests are never repeated under one call id, so nothing is looked up there.
    set.accept("retrycache.expirytime", "1s");
    set.accept("threadpool.server.size", 1);
    return properties;
  }

  /// Ratis reads this anew at each round of a group's first election.
  static void hurryFirstElections(RaftProperties properties, Duration maxElectionTimeout) {
    properties.set(
        "raft.server.rpc.first-election.timeout.max", maxElectionTimeout.toMillis() / 2 + "ms");
  }

  /// Ratis reads these as it starts a group. It caches about two log files of each, so they are
  /// sized to fit all the groups into a quarter of the heap.
  static void aimAt(RaftProperties properties, Home home, int groups) {
    RaftServerConfigKeys.setStorageDir(properties, List.of(home.directory().toFile()));
    long share = Runtime.getRuntime().maxMemory() / 8 / Math.max(1, groups);
    RaftServerConfigKeys.Log.setSegmentSizeMax(
        properties, SizeInBytes.valueOf(Math.clamp(share, MIN_LOG_FILE_BYTES, MAX_LOG_FILE_BYTES)));
  }
}
