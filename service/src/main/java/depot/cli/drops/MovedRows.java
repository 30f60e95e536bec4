package depot.cli.drops;

import depot.client.LoadClient;
import depot.files.DropFile;
import depot.load.Load;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;

/// Finds the files that were saved under their id before, and whose rows have since moved to a
/// partition where they had none. No partition can see that alone: one is not asked, and to the
/// other the load is new.
final class MovedRows {
  private MovedRows() {}

  /// Why each such file must not be sent.
  ///
  /// @param checks of all loads of a command whose files name their partitions in a column
  static Map<DropFile, String> among(List<LoadCheck> checks, String id, LoadClient client)
      throws IOException {
    var refusals = new HashMap<DropFile, String>();
    // One that is new in all its partitions may be any other file under the same id.
    List<List<LoadCheck>> doubtful =
        checks.stream().collect(Collectors.groupingBy(it -> it.part().file())).values().stream()
            .filter(file -> file.stream().anyMatch(it -> it.sameId().isEmpty()))
            .filter(file -> file.stream().anyMatch(it -> it.sameId().isPresent()))
            .toList();
    if (doubtful.isEmpty()) {
      return refusals;
    }
    Set<Integer> fed = checks.stream().map(it -> it.part().partition()).collect(Collectors.toSet());
    List<Load> left =
        client.withId(OptionalInt.empty(), id).stream()
            .filter(load -> !fed.contains(load.partition()) && load.claimsRows())
            .toList();
    for (List<LoadCheck> file : left.isEmpty() ? List.<List<LoadCheck>>of() : doubtful) {
      LoadCheck added = file.stream().filter(it -> it.sameId().isEmpty()).findFirst().orElseThrow();
      refusals.put(
          added.part().file(),
          "%s was sent under this id before. It now has rows for partition %s, where it had none, and none for %s. Rows that have moved would count twice: first retract the file as it was. If that load is another file's, give --repeats"
              .formatted(
                  added.part().file(),
                  added.part().partition(),
                  LoadCheck.describe(left.getFirst())));
    }
    return refusals;
  }
}
