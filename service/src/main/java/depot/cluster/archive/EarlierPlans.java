package depot.cluster.archive;

import depot.legacy.Level4Subject;
import depot.plan.Plan;
import depot.plan.Question;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Optional;
import java.util.function.Predicate;

/// Finds the last plan of a question's [series][PlanSeries].
public final class EarlierPlans {
  private final PlanArchive archive;
  private final PlanChainClient chain;
  private volatile Predicate<Plan> unfitStart = _ -> false;

  EarlierPlans(PlanArchive archive, PlanChainClient chain) {
    this.archive = archive;
    this.chain = chain;
  }

  /// The plan from which a question warm-starts, and takes the ids of its sites, if there is one
  /// and it is not lost for good.
  ///
  /// @param timeout for finding it, and again for reading it
  public Optional<Plan> find(Question question, Duration timeout)
      throws ArchiveUnavailableException {
    String level4Subject = Level4Subject.of(question);
    String series = chain.seriesOf(question, timeout);
    var others = new ArrayList<Long>();
    while (true) {
      Optional<Plan> found =
          readFound(
              new PlanChainCommand.EarlierInSeries(series, level4Subject, question.name(), others),
              timeout);
      if (found.isEmpty() || found.get().question().isOfSameSeries(question)) {
        return found;
      }
      others.add(found.get().id());
    }
  }

  void neverStartFrom(Predicate<Plan> unfit) {
    unfitStart = unfit;
  }

  private Optional<Plan> readFound(PlanChainCommand search, Duration timeout)
      throws ArchiveUnavailableException {
    PlanListing found = chain.submit(search, timeout).first().orElse(null);
    if (found == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(archive.read(found, timeout)).filter(unfitStart.negate());
    } catch (ArchiveUnavailableException e) {
      if (archive.isLost(found)) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
