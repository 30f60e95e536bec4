package depot.cluster.backup;

import depot.cluster.FormatSamples;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class BackupFormatTest {
  @Test
  void everySampleIsReadAndWrittenBackUnchanged() throws IOException {
    FormatSamples.checkCodec("backup index", BackupIndex.class);
    FormatSamples.checkCodec("backup contents", BackupContents.class);
    FormatSamples.checkCodec("backup job", BackupJob.class);
    FormatSamples.checkCodec("backup upload", PartitionTransfers.Upload.class);
    FormatSamples.checkCodec("backup download", PartitionTransfers.Download.class);
    FormatSamples.checkCodec("backup check", RemoteFileCheck.Request.class);
    FormatSamples.checkCodec("backup task", TaskState.class);
  }
}
