package depot.solver.median;

import depot.search.schedule.ParallelLoop;
import java.util.function.DoubleSupplier;

/// Where the sites of a [PriceAscent] come from, and what all of them together can earn.
sealed interface SitePool permits CandidatePool, CentrePool {
  /// A first working set, of about a site for each of some coarse cells.
  Sites first(DemandCells coarse);

  /// Column generation: adds the sites that would earn most, and drops closed ones that earn
  /// little.
  void renew(PriceAscent ascent, ParallelLoop loop);

  /// About how many rounds of iterations take as long as one proof, given their number of sites.
  double roundsPerProof(int working);

  /// Proves a bound from the ascent's mean prices. Its cells must be the finest. It may add the
  /// sites that cost the bound most.
  ///
  /// @param slack how much of the bound it may give away for speed. It may rise meanwhile
  ProvedPrices prove(PriceAscent ascent, DoubleSupplier slack, ParallelLoop loop);
}
