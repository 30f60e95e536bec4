package depot.cluster.partition;

import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.partition.LoadCommand.FindDays;
import depot.cluster.partition.ShardWalk.StoppedException;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import depot.store.RepeatCheck;
import java.util.Optional;

/// Chooses the check by which shard 0 keeps an opening from counting rows twice.
///
/// The drops on its days are sought before the opening, since other shards have them too. That is
/// no race: a plain batch that comes between the two is saved just as one after them is. See
/// journal/decisions/refusing-repeats.md.
record RepeatGuard(LoadWalks loads) {
  RepeatCheck checkFor(LoadManifest opening, ExpectedRevision expected)
      throws StoppedException, InterruptedException {
    if (loads.walk().topology().map().formatLevel() < FormatLevels.RELEASE_0_5) {
      return RepeatCheck.NONE;
    }
    Optional<LoadPeriod> days = daysToClaim(opening, expected);
    return days.isPresent() && hasDropsOn(days.get())
        ? RepeatCheck.DAYS_HAVE_DROPS
        : RepeatCheck.SAME_ROWS;
  }

  /// A load that was closed with no rows takes its old days back, which needs a revision.
  private Optional<LoadPeriod> daysToClaim(LoadManifest opening, ExpectedRevision expected)
      throws StoppedException, InterruptedException {
    if (opening.period().isEmpty() && expected.equals(ExpectedRevision.NONE)) {
      return Optional.empty();
    }
    Optional<Load> known = loads.inRoot(opening.id()).stream().findFirst();
    return known.filter(Load::claimsRows).isPresent()
        ? Optional.empty()
        : known.map(Load::manifest).orElse(opening).period();
  }

  private boolean hasDropsOn(LoadPeriod days) throws StoppedException, InterruptedException {
    PartitionReply first = loads.walk().at(new FindDays(loads.root(), days));
    return first.drops() > 0
        || (first.state().isSealed()
            && loads.walk().below(loads.root().partition(), it -> new FindDays(it, days)).stream()
                .anyMatch(reply -> reply.drops() > 0));
  }
}
