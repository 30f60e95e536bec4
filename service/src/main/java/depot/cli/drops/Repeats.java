package depot.cli.drops;

import depot.cli.common.Parallel;
import depot.client.PartitionClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/// Finds, before anything is saved, the files that would bring a partition drops that it has.
final class Repeats {
  private static final int QUESTIONS_AT_ONCE = 32;
  private static final String REMEDY =
      "nothing was saved. Put the new rows in a file of their own, or give --label NAME if all are new deliveries";

  private record Share(Consignment file, int partition) {}

  private Repeats() {}

  /// Returns how many of the files were sent before just as they are, and so are safe to send
  /// again.
  ///
  /// @throws IOException if one repeats rows of a different file
  static int check(List<Consignment> files, PartitionClient client) throws IOException {
    requireUnlikeEachOther(files);
    Set<Consignment> sentBefore = ConcurrentHashMap.newKeySet();
    List<Share> shares =
        files.stream()
            .flatMap(
                file -> file.partitions().stream().map(partition -> new Share(file, partition)))
            .toList();
    Parallel.forEach(
        shares,
        QUESTIONS_AT_ONCE,
        share -> {
          if (wasSent(share.file(), share.partition(), client)) {
            sentBefore.add(share.file());
          }
        });
    return sentBefore.size();
  }

  private static boolean wasSent(Consignment file, int partition, PartitionClient client)
      throws IOException {
    long alike = client.firstMarked(partition, file.marksSought());
    if (alike > 0 && client.firstMarked(partition, List.of(file.name())) == 0) {
      throw new IOException(
          "%s repeats rows of a different file, which partition %s has had since version %s; %s"
              .formatted(file.file(), partition, alike, REMEDY));
    }
    return alike > 0;
  }

  private static void requireUnlikeEachOther(List<Consignment> files) throws IOException {
    var byMark = new HashMap<String, List<Consignment>>();
    for (Consignment file : files) {
      file.marksLeft()
          .forEach(mark -> byMark.computeIfAbsent(mark, _ -> new ArrayList<>()).add(file));
    }
    for (Consignment file : files) {
      for (String mark : file.marksSought()) {
        for (Consignment other : byMark.getOrDefault(mark, List.of())) {
          if (!other.equals(file) && !Collections.disjoint(file.partitions(), other.partitions())) {
            throw new IOException(
                "%s repeats rows of %s; nothing was saved. If both are to count, ingest one by itself with --label NAME"
                    .formatted(file.file(), other.file()));
          }
        }
      }
    }
  }
}
