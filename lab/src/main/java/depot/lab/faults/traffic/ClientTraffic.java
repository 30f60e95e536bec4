package depot.lab.faults.traffic;

import static depot.lab.faults.history.Promise.RECOVERS;

import depot.geometry.Space;
import depot.lab.faults.history.History;
import depot.lab.faults.history.HttpExchangeRecord;
import depot.lab.faults.history.Violation;
import depot.lab.faults.traffic.RecordingClient.Request;
import depot.workload.Workload;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/// Writers, planners and readers at work on a cluster, which they know only by its URLs.
public final class ClientTraffic implements AutoCloseable {
  private static final int MAX_PLANS_AT_ONCE = 8;
  private static final int MAX_READS_AT_ONCE = 100;
  private static final int REPEATS_AT_ONCE = 32;
  private static final double REMOVAL_SEQUENCES_PER_SECOND = 1.5;
  private static final int MAX_REMOVAL_SEQUENCES_AT_ONCE = 6;
  private static final double NIGHTS_PER_SECOND = 3;
  private static final double ADDED_BATCHES_PER_SECOND = 1;

  private interface ClientAction {
    void run(long number, SplittableRandom random) throws InterruptedException;
  }

  private final RecordingClient clients;
  private final Workload workload;
  private final WriteTraffic writers;
  private final PlanTraffic planners;

  /// Asks the what-ifs. It has its own ids and randomness, so that it does not weaken the checks of
  /// the other plans.
  private final PlanTraffic whatIfPlanners;

  private final WhatIfGenerator whatIfs;
  private final SplittableRandom whatIfSeeds;
  private final TrafficRates rates;
  private final Semaphore smallPlans = new Semaphore(MAX_PLANS_AT_ONCE);
  private final SplittableRandom seeds;
  private final AtomicBoolean removing = new AtomicBoolean();
  private final AtomicBoolean dating = new AtomicBoolean();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  public ClientTraffic(
      RecordingClient clients, Space space, int partitions, TrafficRates rates, long seed) {
    this.clients = clients;
    this.rates = rates;
    String name = space == Space.GEO ? "courier" : "uniform-" + space.axes() + "d";
    workload = Workload.named(name, 10_000L * partitions, partitions, seed);
    var farDrops = new FarDrops(space);
    writers = new WriteTraffic(clients, workload, farDrops, rates, seed);
    planners = new PlanTraffic(clients, farDrops);
    whatIfPlanners = new PlanTraffic(clients, farDrops);
    whatIfs = new WhatIfGenerator(workload, farDrops);
    whatIfSeeds = new SplittableRandom(~seed);
    seeds = new SplittableRandom(seed);
  }

  /// Sends traffic at the given rates until [#finish]. A batch in each partition comes first, so
  /// that no plan can be refused for lack of drops.
  public void start() throws InterruptedException {
    var _ = probe(Duration.ofMinutes(1));
    repeat(
        rates.batchesPerSecond(),
        rates.maxUnsaved() * workload.partitions() + 1,
        (number, random) -> writers.write(number, random, threads));
    repeat(rates.plansPerSecond(), MAX_PLANS_AT_ONCE, (_, random) -> planners.plan(random));
    repeat(rates.readsPerSecond(), MAX_READS_AT_ONCE, (_, random) -> planners.readLatest(random));
    repeat(
        rates.plansPerSecond() / 2,
        MAX_PLANS_AT_ONCE,
        whatIfSeeds,
        (_, random) -> whatIfPlanners.ask(clients.anyNode(random), whatIfs.draw(random), random));
  }

  /// From now on, drops are also retracted and erased.
  public void startRemovals() {
    if (!removing.getAndSet(true)) {
      var removals = new RemovalTraffic(clients, writers, workload);
      repeat(REMOVAL_SEQUENCES_PER_SECOND, MAX_REMOVAL_SEQUENCES_AT_ONCE, removals::addAndRemove);
    }
  }

  /// From now on, some drops have dates and weights, some plans have windows, and months expire.
  public void startDates() {
    if (!dating.getAndSet(true)) {
      var dated = new DatedTraffic(clients, writers, whatIfPlanners, workload);
      repeat(NIGHTS_PER_SECOND, 1, (_, random) -> dated.nextNight(random));
    }
  }

  /// Asks for more partitions, and from now on writes remote drops to those as well. Until they are
  /// open, such a batch is sent again and again.
  public HttpExchangeRecord addPartitions(int first, int total) throws InterruptedException {
    SplittableRandom nodes = nextRandom();
    HttpExchangeRecord answer =
        clients.sendUntilAnswered(
            new Request("POST", History.GROWTH_TARGET + total, "", WriteTraffic.ATTEMPT_TIMEOUT),
            () -> clients.answeringNode(nodes));
    if (answer.succeeded()) {
      repeat(
          ADDED_BATCHES_PER_SECOND,
          REPEATS_AT_ONCE,
          (_, random) ->
              clients.sendUntilAnswered(
                  writers.remote(random.nextInt(first, total)), () -> clients.anyNode(random)));
    }
    return answer;
  }

  /// Writes a remote drop, and says whether it was acknowledged in time.
  public boolean writeRemote(int partition, Duration timeout) throws InterruptedException {
    return sendAllUntilAnswered(List.of(writers.remote(partition)), timeout).isEmpty();
  }

  /// Asks any node, once, for a complete plan.
  public HttpExchangeRecord plan(double seconds) {
    return plan(clients.answeringNode(nextRandom()), seconds);
  }

  public HttpExchangeRecord plan(URI node, double seconds) {
    return planners.planCompletely(node, seconds, nextRandom());
  }

  /// Writes a new batch, and says whether it was acknowledged in time.
  public boolean write(int partition, int drops, Duration timeout) throws InterruptedException {
    return sendAllUntilAnswered(List.of(writers.extra(partition, drops, nextRandom())), timeout)
        .isEmpty();
  }

  /// Sends a new batch and a request for the latest plan to one node, which may be paused. Returns
  /// at once.
  public void sendWriteAndRead(URI node, int partition) {
    Request batch = writers.extra(partition, 1, nextRandom());
    threads.execute(() -> clients.send(node, batch));
    threads.execute(() -> planners.readLatest(node, ""));
  }

  /// Asks one node for a small plan, unless many such requests are in progress. Returns at once.
  public void askForPlan(URI node) {
    if (smallPlans.tryAcquire()) {
      spawn(
          threads,
          (_, random) -> planners.planSmall(node, random),
          0,
          nextRandom(),
          smallPlans::release);
    }
  }

  /// Writes a new batch to every partition, and reports a violation if one does not acknowledge it
  /// in time.
  public Optional<Violation> probe(Duration timeout) throws InterruptedException {
    return sendAllUntilAnswered(
        IntStream.range(0, workload.partitions())
            .mapToObj(p -> writers.extra(p, 1, nextRandom()))
            .toList(),
        timeout);
  }

  /// Stops the traffic. Then sends every batch again, to settle those in doubt and expose any that
  /// were lost; reads every plan again; and asks for a last plan, which must cover everything.
  public List<Violation> finish(Duration timeout) throws InterruptedException {
    stop();
    var violations = new ArrayList<Violation>();
    sendAllUntilAnswered(writers.sent(), timeout).ifPresent(violations::add);
    sendAllUntilAnswered(planners.archive(), timeout).ifPresent(violations::add);
    sendAllUntilAnswered(whatIfPlanners.archive(), timeout).ifPresent(violations::add);
    HttpExchangeRecord last = plan(0);
    for (long end = clients.nowMicros() + timeout.toNanos() / 1_000;
        last.inconclusive() && clients.nowMicros() < end; ) {
      Thread.sleep(Duration.ofSeconds(1));
      last = plan(0);
    }
    if (!last.succeeded()) {
      violations.add(RECOVERS.broken("the last plan, %s, got %s", last, last.response()));
    }
    return violations;
  }

  public RecordingClient clients() {
    return clients;
  }

  public History history() {
    return clients.history(workload.space(), workload.partitions());
  }

  @Override
  public void close() {
    stop();
  }

  private void stop() {
    threads.shutdownNow();
    threads.close();
  }

  private void repeat(double perSecond, int maxAtOnce, ClientAction action) {
    repeat(perSecond, maxAtOnce, nextRandom(), action);
  }

  private void repeat(
      double perSecond, int maxAtOnce, SplittableRandom random, ClientAction action) {
    var permits = new Semaphore(maxAtOnce);
    long startMicros = clients.nowMicros();
    ClientAction schedule =
        (_, _) -> {
          for (long number = 0; !threads.isShutdown(); number++) {
            double dueMicros = startMicros + (number + random.nextDouble()) * 1e6 / perSecond;
            TimeUnit.MICROSECONDS.sleep((long) dueMicros - clients.nowMicros());
            SplittableRandom own = random.split();
            if (permits.tryAcquire()) {
              spawn(threads, action, number, own, permits::release);
            }
          }
        };
    spawn(threads, schedule, 0, random, () -> {});
  }

  /// Gives up once `timeout` passes without any request being settled.
  private Optional<Violation> sendAllUntilAnswered(List<Request> requests, Duration timeout)
      throws InterruptedException {
    var open = ConcurrentHashMap.<String>newKeySet();
    var permits = new Semaphore(REPEATS_AT_ONCE);
    var settled = new CountDownLatch(requests.size());
    try (var senders = Executors.newVirtualThreadPerTaskExecutor()) {
      boolean moving = true;
      for (int i = 0; i < requests.size() && moving; i++) {
        Request request = requests.get(i);
        open.add(request.target());
        ClientAction action =
            (_, random) -> {
              clients.sendUntilAnswered(request, () -> clients.answeringNode(random));
              open.remove(request.target());
              settled.countDown();
            };
        moving = permits.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS);
        spawn(senders, action, i, nextRandom(), permits::release);
      }
      boolean all = moving && settled.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
      senders.shutdownNow();
      return all
          ? Optional.empty()
          : Optional.of(RECOVERS.broken("no answer in %d s to %s", timeout.toSeconds(), open));
    }
  }

  private static void spawn(
      ExecutorService threads,
      ClientAction action,
      long number,
      SplittableRandom random,
      Runnable after) {
    threads.execute(() -> {
      try {
        action.run(number, random);
      } catch (InterruptedException | RejectedExecutionException stopped) {
        // The traffic has been stopped.
      } finally {
        after.run();
      }
    });
  }

  private synchronized SplittableRandom nextRandom() {
    return seeds.split();
  }
}
