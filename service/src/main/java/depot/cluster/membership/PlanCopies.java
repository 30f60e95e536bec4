package depot.cluster.membership;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/// A count of the published plans' copies on the nodes' disks.
///
/// @param missingCopies how many must be made before every plan that is not lost has all its own
/// @param lacking the ids of the plans that lack a copy
/// @param lost the ids of the plans of which no holder has a sound copy
/// @param inOneZone the ids of the plans whose sound copies are all in one of several zones
/// @param listedByNode for how many plans the catalog names each node as a holder
/// @param roadMapsLacking the hashes of the road maps that lack a copy; absent if none does
@JsonInclude(JsonInclude.Include.NON_ABSENT)
public record PlanCopies(
    long count,
    long missingCopies,
    List<Long> lacking,
    List<Long> lost,
    List<Long> inOneZone,
    Map<String, Long> listedByNode,
    Optional<List<String>> roadMapsLacking) {
  public PlanCopies withRoadMapsLacking(List<String> hashes) {
    return new PlanCopies(
        count,
        missingCopies,
        lacking,
        lost,
        inOneZone,
        listedByNode,
        Optional.of(hashes).filter(it -> !it.isEmpty()));
  }
}
