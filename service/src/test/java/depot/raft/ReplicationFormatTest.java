package depot.raft;

import depot.cluster.FormatSamples;
import depot.raft.storage.CheckpointManifest;
import depot.raft.storage.PeerState;
import depot.raft.storage.ReplicationJson;
import depot.raft.transport.PeerMethod;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ReplicationFormatTest {
  @Test
  void everySampleIsReadAndWrittenBackUnchanged() throws IOException {
    FormatSamples.check(
        "checkpoint manifest",
        CheckpointManifest.class,
        CheckpointManifest::decode,
        CheckpointManifest::encode);
    FormatSamples.check(
        "replica states",
        PeerMethod.PeerStates.class,
        bytes -> ReplicationJson.decode(bytes, PeerMethod.PeerStates.class),
        ReplicationJson::encode);
    FormatSamples.check(
        "replica state kinds",
        PeerState.Kind[].class,
        bytes -> ReplicationJson.decode(bytes, PeerState.Kind[].class),
        ReplicationJson::encode);
    FormatSamples.check(
        "group names",
        PeerMethod.Groups.class,
        bytes -> ReplicationJson.decode(bytes, PeerMethod.Groups.class),
        ReplicationJson::encode);
    FormatSamples.check(
        "invitation",
        PeerMethod.LeaderNotice.class,
        bytes -> ReplicationJson.decode(bytes, PeerMethod.LeaderNotice.class),
        ReplicationJson::encode);
    FormatSamples.check(
        "entries request",
        PeerMethod.EntriesAfter.class,
        bytes -> ReplicationJson.decode(bytes, PeerMethod.EntriesAfter.class),
        ReplicationJson::encode);
    FormatSamples.check(
        "file request",
        PeerMethod.FileRange.class,
        bytes -> ReplicationJson.decode(bytes, PeerMethod.FileRange.class),
        ReplicationJson::encode);
  }
}
