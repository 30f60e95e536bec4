package depot.cli.drops;

import depot.client.LoadClient;
import depot.files.DropFile;
import depot.load.Load;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;

/// Finds the rows that were saved under their id before, and may since have moved to a partition
/// where that id had none. No partition can see that alone: to the second the load is new. A
/// command's files are taken together, since an export may have one for each partition.
final class MovedRows {
  private MovedRows() {}

  /// Why each such file must not be sent.
  ///
  /// @param checks of all loads of a command whose files name their partitions in a column
  static Map<DropFile, String> among(List<LoadCheck> checks, String id, LoadClient client)
      throws IOException {
    var refusals = new HashMap<DropFile, String>();
    List<LoadCheck> added = checks.stream().filter(it -> it.sameId().isEmpty()).toList();
    // A command that is new in all its partitions may be any other under the same id.
    if (added.isEmpty() || added.size() == checks.size()) {
      return refusals;
    }
    Optional<Load> origin = changed(checks);
    if (origin.isEmpty()) {
      origin = leftOut(checks, id, client);
    }
    if (origin.isPresent()) {
      for (LoadCheck check : added) {
        refusals.putIfAbsent(
            check.part().file(),
            "%s has rows for partition %s, which had none when this id was sent before, and the command no longer has the rows of %s. Rows that have moved would count twice: first retract the files as they were. If none has moved, give --repeats"
                .formatted(
                    check.part().file(),
                    check.part().partition(),
                    LoadCheck.describe(origin.get())));
      }
    }
    return refusals;
  }

  private static Optional<Load> changed(List<LoadCheck> checks) {
    return checks.stream()
        .filter(check -> check.refusal().isPresent())
        .flatMap(check -> check.sameId().stream())
        .filter(Load::claimsRows)
        .findFirst();
  }

  private static Optional<Load> leftOut(List<LoadCheck> checks, String id, LoadClient client)
      throws IOException {
    Set<Integer> fed = checks.stream().map(it -> it.part().partition()).collect(Collectors.toSet());
    return client.withId(OptionalInt.empty(), id).stream()
        .filter(load -> !fed.contains(load.partition()) && load.claimsRows())
        .findFirst();
  }
}
