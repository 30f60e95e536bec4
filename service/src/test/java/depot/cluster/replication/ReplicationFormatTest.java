package depot.cluster.replication;

import depot.cluster.FormatSamples;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ReplicationFormatTest {
  @Test
  void everySampleIsReadAndWrittenBackUnchanged() throws IOException {
    FormatSamples.check("checkpoint manifest", Manifest.class, Manifest::decode, Manifest::encode);
    FormatSamples.check(
        "replica states",
        Call.Standings.class,
        bytes -> Json.decode(bytes, Call.Standings.class),
        Json::encode);
    FormatSamples.check(
        "replica state kinds",
        Standing.Kind[].class,
        bytes -> Json.decode(bytes, Standing.Kind[].class),
        Json::encode);
    FormatSamples.check(
        "group names",
        Call.Groups.class,
        bytes -> Json.decode(bytes, Call.Groups.class),
        Json::encode);
    FormatSamples.check(
        "invitation",
        Call.Summons.class,
        bytes -> Json.decode(bytes, Call.Summons.class),
        Json::encode);
    FormatSamples.check(
        "entries request",
        Call.EntriesAfter.class,
        bytes -> Json.decode(bytes, Call.EntriesAfter.class),
        Json::encode);
    FormatSamples.check(
        "file request",
        Call.FileRange.class,
        bytes -> Json.decode(bytes, Call.FileRange.class),
        Json::encode);
  }
}
