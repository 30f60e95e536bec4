package depot.lab.benchmark;

import depot.client.BatchAcknowledgment;
import depot.geometry.Points;
import java.io.IOException;

/// Saves a benchmark's small batches.
interface BatchSaver {
  BatchAcknowledgment save(int partition, String id, Points drops) throws IOException;
}
