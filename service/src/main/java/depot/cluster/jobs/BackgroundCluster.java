package depot.cluster.jobs;

import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.PlanListing;
import depot.cluster.archive.Requester;
import depot.cluster.partition.Marks;
import depot.cluster.rpc.Timeouts;
import depot.cluster.tree.AggregationTree;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.query.DropSource;
import depot.runtime.Timing;
import java.io.IOException;
import java.util.Optional;
import java.util.SortedSet;
import java.util.function.BooleanSupplier;

/// The cluster as a [BackgroundPlanner] sees it.
///
/// @param busyHere whether this node is answering a question
record BackgroundCluster(
    AggregationTree tree,
    PlanArchive archive,
    PlannerClient planners,
    BackgroundTurns turns,
    BooleanSupplier busyHere)
    implements BackgroundPlanner.Cluster {

  @Override
  public BackgroundPlanner.Survey survey() {
    SortedSet<Integer> all = tree.drops().partitions();
    Coverage found =
        tree.compareLeaders(all, Marks.NONE, Timeouts.after(Timing.CLIENT_COMMIT)).coverage();
    return new BackgroundPlanner.Survey(found, all.size() - found.partitions().size());
  }

  @Override
  public DropSource drops(int turn) {
    return tree.backgroundDrops(turn);
  }

  @Override
  public boolean takeTurn(boolean queues) {
    return turns.take(queues);
  }

  @Override
  public void endTurn(double restSeconds, boolean keepsPlace) {
    turns.end(restSeconds, keepsPlace);
  }

  @Override
  public Optional<PlanListing> newestPlan() throws IOException {
    return archive.before(Long.MAX_VALUE, null, 1).first();
  }

  @Override
  public Optional<Plan> earlier(Question question) throws IOException {
    return archive.earlier(question);
  }

  @Override
  public BackgroundPlanner.Watch watch(boolean overdue) throws InterruptedException {
    var watch =
        new QuestionWatch(
            planners,
            busyHere,
            open ->
                !overdue
                    || open.requester() != Requester.USER
                    || open.seconds() > PlannerCapacity.LONG_SECONDS);
    try {
      Thread.sleep(Timing.Planning.QUIET_BEFORE_BACKGROUND_WORK);
      return watch;
    } catch (InterruptedException e) {
      watch.close();
      throw e;
    }
  }
}
