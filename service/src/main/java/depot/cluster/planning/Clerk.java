package depot.cluster.planning;

import depot.cluster.archive.Archive;
import depot.cluster.archive.Publication;
import depot.cluster.archive.Requester;
import depot.cluster.tree.Tree;
import depot.plan.Outcome;
import depot.plan.Plan;
import depot.plan.Progress;
import depot.plan.Publisher;
import depot.plan.Question;
import depot.plan.cut.NetMemory;
import depot.plan.planner.Planner;
import depot.search.Deadline;
import depot.search.Siting;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Does the work that a [Desk] takes: runs a [Planner] on the tree's drops, from the archive's
/// earlier plan, and has it publish there.
public final class Clerk implements Desk.Work {
  private static final Logger log = LoggerFactory.getLogger(Clerk.class);

  /// An ε that any first draft keeps.
  private static final double NO_REPAIRS = 100;

  private static final long DRY_HEAP_BYTES = 128 << 20;

  private final NetMemory nets = new NetMemory();
  private final Tree tree;
  private final Archive archive;
  private final InstantSource calendar;

  public Clerk(Tree tree, Archive archive, InstantSource calendar) {
    this.tree = tree;
    this.archive = archive;
    this.calendar = calendar;
  }

  /// Makes a first plan for the real drops and takes a turn, but publishes nothing. That leads
  /// every node through its part, and leaves the scale of the drops in memory.
  public Outcome runDry(int k, Deadline now) {
    archive
        .publisherFor("dry-run", Requester.USER)
        .awaitTurn(now.fromNow(1))
        .ifPresent(Publisher.Turn::close);
    var question = new Question(k, 0, 1, NO_REPAIRS, Siting.ANYWHERE, false, true, false, 0, null);
    var scratch = new NetMemory();
    Outcome outcome =
        new Planner(tree.drops(), Publisher.ALONE, scratch, DRY_HEAP_BYTES, calendar, 0)
            .answer(question, now, null, _ -> {});
    nets.noteScaleOf(scratch);
    log.info(
        "A dry run of {} gave {}",
        question,
        outcome instanceof Outcome.Issued ? "a plan" : outcome);
    return outcome;
  }

  @Override
  public RequestState answer(
      String request,
      Requester requester,
      Question question,
      Deadline deadline,
      long heapBytes,
      Consumer<Progress> progress) {
    Plan earlier = question.startsWarm() ? archive.earlier(question).orElse(null) : null;
    Publication publication = archive.publisherFor(request, requester);
    Tree.Priority priority =
        requester == Requester.USER ? Tree.Priority.NORMAL : Tree.Priority.SCHEDULED;
    var planner =
        new Planner(
            tree.drops(priority), publication, nets, heapBytes, calendar, request.hashCode());
    Outcome outcome = planner.answer(question, deadline, earlier, progress);
    if (outcome instanceof Outcome.Issued(Plan plan)) {
      log.info("Published plan {} for {}, with factor {}", plan.id(), question, plan.factor());
    } else if (deadline.cancelled().getAsBoolean()) {
      log.info("Stopped work on request {}", request);
    } else {
      log.warn("Refused {}: {}", question, outcome);
    }
    return switch (outcome) {
      case Outcome.Issued _ ->
          new RequestState.Published(
              publication.listing().orElseThrow(), publication.wasDuplicate());
      case Outcome.Unavailable(String reason, List<Integer> missing) ->
          new RequestState.Unavailable(reason, missing);
      case Outcome.Unanswerable(String reason) -> new RequestState.Unanswerable(reason);
    };
  }
}
