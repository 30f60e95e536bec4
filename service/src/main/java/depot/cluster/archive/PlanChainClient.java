package depot.cluster.archive;

import depot.cluster.catalog.Catalog;
import java.time.Duration;
import tools.jackson.databind.json.JsonMapper;

/// The [PlanChain], from any node. Reads pass through the catalog's log, so none is stale.
record PlanChainClient(Catalog catalog) {
  PlanChainReply submit(PlanChainCommand command, Duration timeout)
      throws ArchiveUnavailableException {
    byte[] reply =
        catalog
            .submit(PlanChain.NAME, JsonMapper.shared().writeValueAsBytes(command), timeout)
            .orElseThrow(() ->
                new ArchiveUnavailableException(
                    "the catalog did not answer within %s ms".formatted(timeout.toMillis())));
    return JsonMapper.shared().readValue(reply, PlanChainReply.class);
  }
}
