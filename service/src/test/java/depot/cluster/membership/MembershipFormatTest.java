package depot.cluster.membership;

import depot.cluster.FormatSamples;
import depot.raft.ReplicaStatus;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class MembershipFormatTest {
  @Test
  void everySampleIsReadAndWrittenBackUnchanged() throws IOException {
    FormatSamples.checkCodec("hello", BootstrapMessage.class);
    FormatSamples.checkCodec("greeting", Bootstrap.Greeting.class);
    FormatSamples.checkCodec("node reports", StatusCollector.Reports.class);
    FormatSamples.checkCodec("declared loss", LostNodes.Declaration.class);
    FormatSamples.checkCodec("activation", LostNodes.Activation.class);
    FormatSamples.checkCodec("replica report", NodeReporter.OneReplica.class);
    FormatSamples.checkCodec("replica phases", ReplicaStatus.Phase[].class);
    FormatSamples.checkCodec("new address", AddressAnnouncements.Notice.class);
  }
}
