package depot.cluster.archive;

import depot.legacy.Level4Subject;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Settings;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Finds the plan that a question starts from: the last of its [series][PlanSeries], or a base
/// plan.
public final class EarlierPlans {
  private final PlanArchive archive;
  private final PlanChainClient chain;
  private volatile Predicate<Plan> unfitStart = _ -> false;

  /// The plan to start from.
  ///
  /// @param isBase whether it answered another question
  public record Start(Plan plan, boolean isBase) {}

  private record ReadBase(long id, String body, Plan plan) {}

  /// Most what-ifs have the same base, whose certificate is megabytes.
  private volatile SoftReference<@Nullable ReadBase> lastBase = new SoftReference<>(null);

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
    return findUnnamed(question, false, timeout).map(Start::plan);
  }

  /// The base plan that a question names, or else what [#find] does, or else the default base. A
  /// default base that cannot be read now is passed over, unless the question needs one.
  ///
  /// @param takesDefault whether the default base will do
  public Optional<Start> findStart(Question question, boolean takesDefault, Duration timeout)
      throws ArchiveUnavailableException {
    Long named = question.settings().find(Settings.BASE_PLAN).orElse(null);
    if (named == null) {
      return findUnnamed(question, takesDefault && archive.hasBases(), timeout);
    }
    var search = new PlanChainCommand.Before(Math.max(named, named + 1), null, 1);
    PlanListing found =
        chain.submit(search, timeout).first().filter(it -> it.id() == named).orElse(null);
    return found == null ? Optional.empty() : readBase(found, timeout);
  }

  /// Forgets the last base, which may show a removed drop.
  public void forgetBase() {
    lastBase.clear();
  }

  private Optional<Start> findUnnamed(Question question, boolean takesBase, Duration timeout)
      throws ArchiveUnavailableException {
    if (question.needsBase() && !takesBase) {
      return Optional.empty();
    }
    // No plan has an empty subject.
    String level4Subject = question.needsBase() ? "" : Level4Subject.of(question);
    String series = question.needsBase() ? "" : chain.seriesOf(question, timeout);
    String family = takesBase ? chain.familyOf(question, timeout) : null;
    var others = new ArrayList<Long>();
    while (true) {
      var search =
          new PlanChainCommand.EarlierInSeries(
              series, level4Subject, question.name(), others, family);
      PlanListing found = chain.submit(search, timeout).first().orElse(null);
      if (found == null) {
        return Optional.empty();
      } else if (!search.matches(found)) {
        return question.needsBase() ? readBase(found, timeout) : readBaseIfQuick(found, timeout);
      }
      Optional<Plan> earlier = read(found, timeout);
      if (earlier.isEmpty() || earlier.get().question().isOfSameSeries(question)) {
        return earlier.map(plan -> new Start(plan, false));
      }
      others.add(found.id());
    }
  }

  private Optional<Start> readBaseIfQuick(PlanListing listing, Duration timeout) {
    try {
      return readBase(listing, timeout);
    } catch (ArchiveUnavailableException _) {
      return Optional.empty();
    }
  }

  private Optional<Start> readBase(PlanListing listing, Duration timeout)
      throws ArchiveUnavailableException {
    ReadBase last = lastBase.get();
    String body = listing.header().body();
    Optional<Plan> base =
        last != null && last.id == listing.id() && last.body.equals(body)
            ? Optional.of(last.plan).filter(unfitStart.negate())
            : read(listing, timeout);
    base.ifPresent(plan -> lastBase = new SoftReference<>(new ReadBase(listing.id(), body, plan)));
    return base.map(plan -> new Start(plan, true));
  }

  void neverStartFrom(Predicate<Plan> unfit) {
    unfitStart = unfit;
  }

  private Optional<Plan> read(PlanListing found, Duration timeout)
      throws ArchiveUnavailableException {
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
