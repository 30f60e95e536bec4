package depot.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.KnownBug;
import depot.cluster.FormatSamples;
import depot.cluster.rpc.JsonCodec;
import depot.geometry.Space;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class CatalogFormatTest {
  @Test
  void everySampleIsReadAndWrittenBackUnchanged() throws IOException {
    FormatSamples.checkCodec("catalog entry", CatalogState.Command.class);
    FormatSamples.checkCodec("map change", MapChange.class);
    FormatSamples.checkCodec("map", CatalogMap.Update.class);
    FormatSamples.checkCodec("roles", NodeRole[].class);
    FormatSamples.checkCodec("node states", NodeState[].class);
    FormatSamples.checkCodec("spaces", Space[].class);
    FormatSamples.checkCodec("catalog result", CatalogState.Verdict.class);
    FormatSamples.checkCodec("catalog reply", CatalogClient.Answer.class);
    FormatSamples.checkCodec("fences entry", FenceTable.Commands.class);
    FormatSamples.checkCodec("fences reply", FenceTable.Reply.class);
    FormatSamples.checkCodec("fences checkpoint", FenceTable.Saved.class);
    FormatSamples.checkCodec("map exchange", MapCache.Offer.class);
  }

  /// As 988b8e1 wrote it, also at format level 1, before nodes had zones.
  @Test
  void anEarlyEntryOfLevelOneIsRead() {
    byte[] entry =
        """
        \1{"change":"join","member":{"id":"n0","host":"h","port":1,"replicationPort":2,\
        "machine":"m","roles":["data"],"homes":[0],"formatLevels":{"oldest":1,"newest":1}}}\
        """
            .getBytes(UTF_8);

    KnownBug.expectFailure("KL29", "zone", () -> JsonCodec.decodeStored(entry, MapChange.class));
  }
}
