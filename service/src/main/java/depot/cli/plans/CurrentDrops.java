package depot.cli.plans;

import depot.cli.common.ParallelTasks;
import depot.cli.common.Terminal;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.geometry.Drops;
import depot.plan.Plan;
import depot.plan.Scope;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/// Reads a cluster's drops as they are now, since an old plan's own versions may be gone.
record CurrentDrops(ClusterConnection connection, int threads, Terminal terminal) {
  /// Those in a plan's partitions. A partition's share follows from its number alone, so the shares
  /// agree however the cluster changes between them.
  ///
  /// @return the version at which each partition was read
  SortedMap<Integer, Long> read(
      Plan plan, Share share, String work, BiConsumer<Integer, Drops> sink) throws IOException {
    var versions = new ConcurrentSkipListMap<Integer, Long>();
    long expected = (plan.coverage().drops() + plan.dropsLeftOut()) / share.count();
    LongConsumer meter = terminal.meter(work, expected, "drops");
    var client = new PartitionClient(connection);
    List<Integer> all = IntStream.range(0, client.confirmedCounts().open()).boxed().toList();
    Scope scope = plan.question().scope();
    scope.requireAmong(Set.copyOf(all));
    ParallelTasks.forEach(
        all.stream()
            .filter(it -> scope.includes(it) && it % share.count() == share.number() - 1)
            .toList(),
        threads,
        partition ->
            versions.put(
                partition,
                client.exportCurrent(
                    partition,
                    page -> {
                      sink.accept(partition, page.toDrops());
                      meter.accept(page.drops());
                    })));
    return versions;
  }
}
