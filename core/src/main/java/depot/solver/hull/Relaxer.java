package depot.solver.hull;

import depot.spatial.Vec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Changes the sites of one [Patch]. A *trial* inserts, removes or moves one site, and relaxes the
/// sites around it to a local minimum of the energy. It is then either kept or undone.
final class Relaxer {
  static final double OVER_RELAXATION = 1.35;
  static final double DAMPING = 0.05;

  private static final int MAX_SWEEPS = 16;

  /// A site that steps by more than this many bands has its neighbours relaxed again.
  private static final double WAKING_STEP_BANDS = 0.7;

  /// A trial is abandoned if this many sweeps with the last one's gain would not save it. The
  /// number falls to zero by the last sweep.
  private static final double EXPECTED_SWEEPS = 4;

  /// The first sweeps often raise the energy, so they are allowed this share of it as well.
  private static final int EARLY_SWEEPS = 3;

  private static final double EARLY_ALLOWANCE = 0.3;

  /// Energies of sites that stepped after their last evaluation may be wrong by about this much.
  private static final double ENERGY_ERROR = 0.5;

  /// A moved site that has come back to within this many radii has changed nothing.
  private static final double RETURN_RADII = 0.1;

  /// A site that has drifted by more than this many radii may have left rim points out of sight.
  private static final double DRIFT_RADII = 0.25;

  /// A site's state before the current trial.
  private record Saved(
      Site site,
      Frame frame,
      boolean present,
      Site[] neighbours,
      @Nullable PackedRim nearby,
      double energy,
      double farthest,
      boolean regular,
      boolean moved) {
    static Saved of(Site s) {
      return new Saved(
          s, s.frame, s.present, s.neighbours, s.nearby, s.energy, s.farthest, s.regular, s.moved);
    }

    void restore() {
      site.frame = frame;
      site.present = present;
      site.neighbours = neighbours;
      site.nearby = nearby;
      site.energy = energy;
      site.farthest = farthest;
      site.regular = regular;
      site.moved = moved;
    }
  }

  private final Patch patch;
  private final Objective objective;
  private final VoronoiCell cell;
  private final List<Saved> saved = new ArrayList<>();
  private List<Site> queue = new ArrayList<>();
  private List<Site> sweeping = new ArrayList<>();
  private int trial;
  private int sweep;
  private double energyChange;

  /// The site that the current trial inserts or moves.
  private @Nullable Site newcomer;

  /// A patch can have only one relaxer that makes trials.
  Relaxer(Patch patch, Objective objective) {
    this.patch = patch;
    this.objective = objective;
    this.cell = new VoronoiCell(objective);
  }

  Patch patch() {
    return patch;
  }

  /// The work since the last call.
  long takeOperations() {
    return cell.takeOperations();
  }

  /// The cell of a site, valid until the next call of any method. Its recorded energy stays as it
  /// is, so that the next trial is not credited with a change that it did not make.
  VoronoiCell inspect(Site site) {
    double energy = site.energy;
    cell.evaluate(site, null);
    site.energy = energy;
    return cell;
  }

  /// Records the energy of every site. Trials need that after a sweep.
  void evaluateAll() {
    for (Site site : patch.all()) {
      if (site.present && site.evaluated) {
        cell.evaluate(site, null);
      }
    }
  }

  /// Steps every movable site once.
  void sweepAll(double overRelaxation, double damping) {
    for (Site site : patch.own()) {
      if (site.present && site.movable) {
        inspect(site).features().step(site, overRelaxation, damping);
      }
    }
  }

  /// What the last trial added to the energy.
  double energyChange() {
    return energyChange;
  }

  /// By how many the last trial raised the number of sites that have moved.
  int movesAdded() {
    int added = 0;
    for (Saved state : saved) {
      added += state.site().present && state.site().moved ? 1 : 0;
      added -= state.present() && state.moved() ? 1 : 0;
    }
    return added;
  }

  /// Each `try` says whether the energy has risen by less than `limit`, and leaves the change in
  /// place. [#settle] must follow.
  boolean tryInsert(Frame at, double limit) {
    begin();
    var site = new Site(at, false);
    site.present = false;
    site.movable = true;
    site.evaluated = true;
    save(site);
    place(site, at);
    return relax(limit, null) && patch.contains(site.frame);
  }

  boolean tryRemove(Site site, double limit) {
    begin();
    lift(site);
    site.present = false;
    energyChange -= site.energy;
    site.energy = 0;
    return !losesRimPoint(saved.getFirst()) && relax(limit, null);
  }

  boolean tryMove(Site site, Frame to, double limit) {
    begin();
    lift(site);
    Frame from = site.frame;
    place(site, to);
    // A short move, as back to an earlier site's range, has nowhere to come back from.
    boolean far = from.squaredChord(to) > Vec.square(2 * RETURN_RADII * objective.radius());
    return !losesRimPoint(saved.getFirst())
        && relax(limit, far ? from : null)
        && patch.contains(site.frame);
  }

  /// Keeps the current trial or undoes it, and returns its argument.
  boolean settle(boolean keep) {
    if (!keep) {
      saved.forEach(Saved::restore);
    } else if (newcomer != null) {
      if (!saved.getFirst().present()) {
        patch.add(newcomer);
      }
      patch.introduce(newcomer);
    }
    return keep;
  }

  private void begin() {
    trial++;
    sweep++;
    saved.clear();
    queue.clear();
    energyChange = 0;
    newcomer = null;
  }

  /// Prepares to take a site from its place.
  private void lift(Site site) {
    save(site);
    inspect(site);
    enqueueAdjacent();
  }

  private void place(Site site, Frame at) {
    site.frame = at;
    site.present = true;
    patch.findNeighbours(site);
    newcomer = site;
    evaluate(site);
    enqueueAdjacent();
    enqueue(site);
  }

  /// @param origin where the newcomer came from, if it has moved
  private boolean relax(double limit, @Nullable Frame origin) {
    for (int done = 0; !queue.isEmpty(); done++) {
      double before = energyChange;
      sweepQueue(done);
      double hope =
          EXPECTED_SWEEPS * (MAX_SWEEPS - done) / MAX_SWEEPS * Math.max(0, before - energyChange)
              + (done < EARLY_SWEEPS ? EARLY_ALLOWANCE * Math.abs(energyChange) : 0);
      if (done > 0 && (energyChange - hope > limit + ENERGY_ERROR || hasReturned(origin))) {
        return false;
      }
    }
    if (energyChange > limit + 2 * ENERGY_ERROR) {
      return false;
    }
    for (Saved state : saved) {
      if (state.site().present) {
        evaluate(state.site());
      }
    }
    return energyChange < limit && saved.stream().noneMatch(this::hasDriftedFromRimPoint);
  }

  private void sweepQueue(int done) {
    List<Site> sites = queue;
    queue = sweeping;
    sweeping = sites;
    queue.clear();
    sweep++;
    double overRelaxation = done == 0 ? 1 : OVER_RELAXATION;
    for (Site site : sites) {
      if (site.present) {
        evaluate(site);
        if (done < MAX_SWEEPS
            && site.movable
            && cell.features().step(site, overRelaxation, DAMPING)
                > WAKING_STEP_BANDS * objective.band()) {
          enqueue(site);
          enqueueAdjacent();
        }
      }
    }
  }

  private boolean hasReturned(@Nullable Frame origin) {
    return origin != null
        && newcomer != null
        && origin.squaredChord(newcomer.frame) < Vec.square(RETURN_RADII * objective.radius());
  }

  private void evaluate(Site site) {
    save(site);
    energyChange -= site.energy;
    cell.evaluate(site, newcomer);
    energyChange += site.energy;
  }

  private void save(Site site) {
    if (site.savedInTrial != trial) {
      site.savedInTrial = trial;
      saved.add(Saved.of(site));
    }
  }

  private void enqueueAdjacent() {
    for (int i = 0; i < cell.adjacentCount(); i++) {
      enqueue(cell.adjacent(i));
    }
  }

  private void enqueue(Site site) {
    if (site.evaluated && site.queuedInSweep != sweep) {
      site.queuedInSweep = sweep;
      queue.add(site);
    }
  }

  private boolean hasDriftedFromRimPoint(Saved state) {
    double drift = state.frame().squaredChord(state.site().frame);
    return state.present()
        && drift > Vec.square(DRIFT_RADII * objective.radius())
        && losesRimPoint(state);
  }

  /// Whether a rim point that a site served before the trial is now out of every site's sight. It
  /// would cost no energy there, and so look like a gain.
  private boolean losesRimPoint(Saved before) {
    if (before.nearby() == null) {
      return false;
    }
    RimPoints.Nearby nearby = before.nearby().list();
    double served = 1.001 * Math.max(objective.radius(), before.farthest());
    double maxGap = served + Math.sqrt(before.frame().squaredChord(nearby.anchor()));
    double sight = Objective.MAX_GAP_RADII * objective.radius();
    for (int i = 0; i < nearby.gaps().length && nearby.gaps()[i] < maxGap; i++) {
      RimPoints.Block block = nearby.blocks()[i];
      if (isWithin(sight - block.radius(), before, block.x(), block.y(), block.z())) {
        continue;
      }
      double[] points = block.points();
      for (int at = 0; at < points.length; at += 3) {
        if (before.frame().squaredChord(points[at], points[at + 1], points[at + 2])
                < served * served
            && !isWithin(sight, before, points[at], points[at + 1], points[at + 2])) {
          return true;
        }
      }
    }
    return false;
  }

  /// Whether a point is within a range of a site, its former neighbours, or the newcomer.
  private boolean isWithin(double range, Saved before, double x, double y, double z) {
    if (reaches(before.site(), range, x, y, z) || reaches(newcomer, range, x, y, z)) {
      return true;
    }
    for (Site neighbour : before.neighbours()) {
      if (reaches(neighbour, range, x, y, z)) {
        return true;
      }
    }
    return false;
  }

  private static boolean reaches(@Nullable Site site, double range, double x, double y, double z) {
    return site != null && site.present && site.frame.squaredChord(x, y, z) < range * range;
  }
}
