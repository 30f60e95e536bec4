package depot.cluster.backup;

import depot.cluster.archive.OutsideVersions;
import depot.cluster.partition.Marks;
import depot.runtime.Threads;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The stored versions that a node's plans must descend from, until the [RollbackCheck] has
/// compared them. Disks are put back only while their nodes are down, so once the store has had
/// none, it is not asked again until another process leads the catalog.
///
/// If the store does not answer, a member of the catalog that has run ever since it was cleared
/// [vouches][#vouches] in its place: every start of another member has caught up with it. With
/// neither, plans wait. See journal/decisions/waiting-for-evidence.md.
final class VersionsAtStart implements OutsideVersions {
  private static final Logger log = LoggerFactory.getLogger(VersionsAtStart.class);

  /// Stands for the catalog's leader while the cluster is not known to have had a store.
  static final String NO_STORE = "";

  /// What this node knows of the catalog.
  interface Catalog {
    /// The id of its leader's process, if that is known.
    Optional<String> leader();

    boolean includesThisNode();

    /// Whether any of its members [vouches][VersionsAtStart#vouches].
    boolean anyMemberVouches();
  }

  private final Callable<Marks> uncompared;
  private final Catalog catalog;
  private final Duration timeout;

  /// The leader under which this process was last cleared.
  private volatile Optional<String> doneUnder = Optional.empty();

  private volatile boolean clearedAsMember;

  /// A reading that has outlasted the timeout. No other begins beside it.
  private volatile @Nullable Future<Marks> overdue;

  VersionsAtStart(Callable<Marks> uncompared, Catalog catalog, Duration timeout) {
    this.uncompared = uncompared;
    this.catalog = catalog;
    this.timeout = timeout;
  }

  @Override
  public Marks get() throws UnreadException {
    Optional<String> leader = catalog.leader();
    if (leader.isPresent() && leader.equals(doneUnder)) {
      return Marks.NONE;
    }
    String failure;
    try {
      return read(leader);
    } catch (ExecutionException e) {
      failure = Objects.requireNonNullElse(e.getCause(), e).getMessage();
    } catch (TimeoutException _) {
      failure = "it does not answer";
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new UnreadException("the reading of the backup store was interrupted");
    }
    if (!vouches() && !catalog.anyMemberVouches()) {
      throw new UnreadException(
          ("the backup store has not been read since all of the catalog's members were started, and"
                  + " only it can show whether their disks were put back: %s. Mend it, or restart"
                  + " the nodes with another --backup-store, or none")
              .formatted(failure));
    }
    clear(leader);
    return Marks.NONE;
  }

  private Marks read(Optional<String> leader)
      throws ExecutionException, TimeoutException, InterruptedException {
    Future<Marks> earlier = overdue;
    if (earlier != null && !earlier.isDone()) {
      throw new TimeoutException();
    }
    var reading =
        new FutureTask<>(() -> {
          Marks versions = uncompared.call();
          if (versions.list().isEmpty()) {
            clear(leader);
          }
          return versions;
        });
    Threads.daemon("backup-versions").start(reading);
    try {
      return reading.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      overdue = reading;
      throw e;
    }
  }

  private void clear(Optional<String> leader) {
    if (!leader.equals(Optional.of(NO_STORE)) && catalog.includesThisNode()) {
      clearedAsMember = true;
    }
    doneUnder = leader;
  }

  /// Whether this process shows that the catalog has not gone back behind the store.
  boolean vouches() {
    return clearedAsMember && catalog.includesThisNode();
  }

  /// Call it now and then, so that members which make no plans can vouch too.
  void prepareToVouch() {
    try {
      if (!clearedAsMember && catalog.includesThisNode()) {
        doneUnder = Optional.empty();
        var _ = get();
      }
    } catch (UnreadException e) {
      log.warn("Plans wait: {}", e.getMessage());
    }
  }
}
