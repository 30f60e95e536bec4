package depot.cluster.archive;

import depot.cluster.catalog.Catalog;
import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.LeaderTime;
import depot.shard.ShardTree;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.BiConsumer;

/// The plan chain under the worst conditions: every command applies twice, to a state that has been
/// through a checkpoint in between. Its leader's clock moves a microsecond with each command, and
/// otherwise only when told to.
public final class FakeCatalog implements Catalog {
  public interface Log {
    Optional<byte[]> submit(String table, byte[] command, Duration timeout);
  }

  private PlanChain chain = new PlanChain();
  private long term = 1;
  private String process = "leader";
  private long nanos;
  public volatile BiConsumer<Integer, ShardTree> onSplit = (_, _) -> {};
  private int grownTo;
  private Optional<ClusterMap> map = Optional.empty();
  private Instant timeOfDay = Instant.parse("2027-01-04T02:00:00Z");

  @Override
  public synchronized Optional<byte[]> submit(String table, byte[] command, Duration timeout) {
    advance(Duration.ofNanos(1_000));
    chain.apply(command, now());
    byte[] saved = chain.save();
    chain = new PlanChain();
    chain.restore(saved);
    chain.partitionsAdded(grownTo);
    map.ifPresent(chain::mapChanged);
    return Optional.of(chain.apply(command, now()));
  }

  @Override
  public synchronized Optional<LeaderTime> leaderTime(Duration timeout) {
    advance(Duration.ofNanos(1_000));
    return Optional.of(now());
  }

  @Override
  public boolean openSplits(int partition, ShardTree tree, Duration timeout) {
    onSplit.accept(partition, tree);
    return true;
  }

  /// A catalog with this one's clock, whose commands go to `log`.
  public Catalog withLog(Log log) {
    return new Catalog() {
      @Override
      public Optional<byte[]> submit(String table, byte[] command, Duration timeout) {
        return log.submit(table, command, timeout);
      }

      @Override
      public Optional<LeaderTime> leaderTime(Duration timeout) {
        return FakeCatalog.this.leaderTime(timeout);
      }
    };
  }

  /// A negative time stands for a command that was stamped long before it was appended.
  public synchronized void advance(Duration time) {
    nanos += time.toNanos();
    timeOfDay = timeOfDay.plus(time);
  }

  public synchronized void setMap(ClusterMap own) {
    map = Optional.of(own);
  }

  public synchronized void growTo(int partitions) {
    grownTo = partitions;
    chain.partitionsAdded(partitions);
  }

  synchronized String checkpoint() {
    return new String(chain.save(), StandardCharsets.UTF_8);
  }

  synchronized void jumpTimeOfDay(Duration jump) {
    timeOfDay = timeOfDay.plus(jump);
  }

  /// The same process may be elected again, with its clock running on.
  synchronized void changeTerm(int by) {
    term += by;
  }

  /// Another process leads, whose clock is unrelated to the last one's.
  public synchronized void replaceLeader() {
    term++;
    process += "'";
    nanos -= Duration.ofDays(3).toNanos();
  }

  private LeaderTime now() {
    return new LeaderTime(term, process, nanos, timeOfDay);
  }
}
