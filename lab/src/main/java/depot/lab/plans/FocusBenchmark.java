package depot.lab.plans;

import depot.cut.NetCache;
import depot.plan.Question;
import depot.planner.DraftHandover;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.planner.SearchDraft;
import depot.planner.SearchFocus;
import depot.planner.SearchTask;
import depot.query.DropSource;
import depot.search.Deadline;
import depot.workload.Workload;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// `lab/run focus`: what each way of dividing a helping planner's threads reaches.
@Command(
    name = "focus",
    description = "Runs one helper's search of each focus side by side, in one process.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class FocusBenchmark implements Runnable {
  private static final int PARTITIONS = 96;
  private static final int REHEARSALS = 2;

  @Parameters(defaultValue = "courier-dense")
  private String workload = "";

  @Option(names = "--points")
  private long points = 667_000_000;

  @Option(names = "--seed")
  private long seed = 1;

  @Option(names = "-k")
  private int k = 2_000;

  @Option(names = "--seconds", split = ",", description = "One round for each.")
  private List<Double> rounds = List.of(7.5, 7.5, 7.5);

  @Option(names = "--threads", description = "Of each search.")
  private int threads = 8;

  @Override
  public void run() {
    DropSource drops = GeneratedDrops.drops(Workload.named(workload, points, PARTITIONS, seed, k));
    Question question = Question.of(k, Question.DEFAULT_SECONDS).withThreads(threads);
    var cache = new NetCache();
    for (int rehearsal = 0; rehearsal < REHEARSALS; rehearsal++) {
      var _ = planner(drops, cache).answer(question, after(question.seconds()), null, _ -> {});
    }
    var task = new SearchTask(question, 0, drops.pin(after(1)));
    for (double seconds : rounds) {
      List<CompletableFuture<String>> results =
          List.of(SearchFocus.values()).stream()
              .map(focus ->
                  CompletableFuture.supplyAsync(
                      () -> search(planner(drops, cache), task, focus, seconds),
                      Thread.ofPlatform()::start))
              .toList();
      System.out.printf(
          "%s s: %s%n", seconds, results.stream().map(CompletableFuture::join).toList());
    }
  }

  private static String search(
      Planner planner, SearchTask task, SearchFocus focus, double seconds) {
    var drafts =
        new DraftHandover() {
          volatile Optional<SearchDraft> latest = Optional.empty();

          @Override
          public Optional<SearchDraft> inherited() {
            return Optional.empty();
          }

          @Override
          public void offer(SearchDraft draft) {
            latest = Optional.of(draft);
          }
        };
    Deadline deadline = after(seconds);
    var _ = planner.help(task, focus, deadline, null, drafts, _ -> {});
    SearchDraft last = drafts.latest.orElseThrow();
    return "%s %.5g / %.5g in %.2f"
        .formatted(
            focus, last.radius(), last.certificate().lowerBound(), deadline.secondsElapsed());
  }

  private static Planner planner(DropSource drops, NetCache cache) {
    return new Planner(
        drops, PlanPublisher.ALONE, cache, 4L << 30, InstantSource.system(), System.nanoTime());
  }

  private static Deadline after(double seconds) {
    return Deadline.after(seconds, System::nanoTime);
  }
}
