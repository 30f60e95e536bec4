package depot.search.schedule;

import depot.search.Worker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// A search's own threads and its [Worker]s. It divides each [SharedJob] among them by their
/// measured speeds, and stops using a worker that does not pay. For the search's main thread.
public final class WorkerGroup {
  /// Speeds are relative to one of the search's own threads. A worker's includes its messages.
  private static final double FIRST_WORKER_SPEED = 0.6;

  private static final double MIN_WORKER_SPEED = 0.1;
  private static final double MAX_SPEED = 3;

  /// The weight of the latest measurement in a speed.
  private static final double SPEED_SMOOTHING = 0.4;

  /// Messages and waiting cost the search's own threads about as much as this many workers each
  /// would add.
  private static final double MIN_WORKERS_PER_THREAD = 1;

  /// A thread that takes one part of each job.
  static final class Member {
    /// Null for one of the search's own threads.
    final @Nullable Worker worker;

    double speed;

    Member(@Nullable Worker worker, double speed) {
      this.worker = worker;
      this.speed = speed;
    }

    void noteSpeed(double measured) {
      speed += SPEED_SMOOTHING * (Math.min(measured, MAX_SPEED) - speed);
    }
  }

  private final ParallelLoop loop;
  private final Supplier<WorkerTask> newTask;
  private final List<Member> threads = new ArrayList<>();
  private final List<TaskHost> hosts = new ArrayList<>();
  private final Map<Worker, Member> members = new HashMap<>();

  /// @param newTask makes what the workers run, for this process's threads
  public WorkerGroup(ParallelLoop loop, Supplier<WorkerTask> newTask) {
    this.loop = loop;
    this.newTask = newTask;
  }

  /// About how many threads like its own a search has for shared jobs, with its workers.
  static double expectedThreads(Scheduler scheduler, int maxParts) {
    int threads = scheduler.threads();
    int workers = Math.min(scheduler.workers().ready().size(), maxParts - threads);
    return threads + (pays(workers, threads) ? FIRST_WORKER_SPEED * workers : 0);
  }

  static boolean pays(int workers, int threads) {
    return workers >= MIN_WORKERS_PER_THREAD * threads;
  }

  /// Empty if the search's own threads would be quicker without workers.
  public Optional<SharedJob> begin(int maxParts) {
    List<Member> remote =
        loop.scheduler().workers().ready().stream()
            .map(worker ->
                members.computeIfAbsent(worker, _ -> new Member(worker, FIRST_WORKER_SPEED)))
            .filter(member -> member.speed >= MIN_WORKER_SPEED)
            .limit(Math.max(0, maxParts - loop.threads()))
            .toList();
    if (!pays(remote.size(), loop.threads())) {
      return Optional.empty();
    }
    while (threads.size() < loop.threads()) {
      threads.add(new Member(null, 1));
      hosts.add(new TaskHost(newTask.get()));
    }
    var all = new ArrayList<>(remote);
    all.addAll(threads);
    return Optional.of(new SharedJob(loop, all, hosts, newTask));
  }
}
