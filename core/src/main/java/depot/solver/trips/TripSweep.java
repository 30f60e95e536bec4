package depot.solver.trips;

import depot.geometry.Points;
import depot.search.Problem;
import depot.search.schedule.Scheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/// One pass of local search for k-median that keeps the known drops covered. Sites that no drop
/// needs go where they gain most, and the others shift towards the median of their cells. A site
/// keeps its index, and new ones come last.
final class TripSweep {
  /// For each depot, this many of its cells are tried as the place of another.
  private static final int OPENINGS_PER_DEPOT = 4;

  private record Opening(Points place, double gain) {}

  private record Closing(int site, double loss, BitSet heirs) {}

  private final Problem problem;
  private final TripCosts costs;
  private final TripCosts.Assignment assignment;
  private final SitePlaces places;
  private final KnownDrops known;
  private final double reach;
  private final double minGain;
  private final Scheduler scheduler;
  private final List<Points> sites = new ArrayList<>();
  private final BitSet moved;

  /// @param moved the sites that count towards the problem's limit on moves already
  TripSweep(
      Problem problem,
      Points start,
      BitSet moved,
      TripCosts costs,
      TripCosts.Assignment assignment,
      SitePlaces places,
      KnownDrops known,
      double reach,
      double minGain,
      Scheduler scheduler) {
    this.problem = problem;
    this.moved = moved;
    this.costs = costs;
    this.assignment = assignment;
    this.places = places;
    this.known = known;
    this.reach = reach;
    this.minGain = minGain;
    this.scheduler = scheduler;
    IntStream.range(0, start.size()).forEach(site -> sites.add(start.select(site)));
  }

  Points relocate() {
    PriorityQueue<Opening> openings = null;
    double[] chords = assignment.chords.clone();
    var heirs = new BitSet();
    var closed = new BitSet();
    for (Closing closing : closings()) {
      int site = closing.site();
      boolean isNew = site >= sites.size();
      if (scheduler.isOver()) {
        break;
      }
      // A loss is right only while the depots that would take the site's cells stay.
      if (!mayMove(site)
          || heirs.get(depot(site))
          || closing.heirs().intersects(closed)
          || !(isNew || known.tetherOf(vector(site)).isFree())) {
        continue;
      }
      openings = openings == null ? openings(chords) : openings;
      Opening best = refreshBest(openings, chords);
      if (best.gain() <= closing.loss() + minGain) {
        break;
      }
      double[] to = SitePlaces.vectorOf(best.place());
      costs.tree.within(
          to, 0, reach, cell -> chords[cell] = Math.min(chords[cell], costs.chord(cell, to, 0)));
      heirs.or(closing.heirs());
      closed.set(depot(site));
      move(site, best.place());
    }
    return sites();
  }

  /// The busiest sites go first, since they get the slack that neighbours share.
  Points shift() {
    double[] cost =
        IntStream.range(0, sites.size())
            .mapToDouble(site -> costs.of(assignment.served[depot(site)], vector(site)))
            .toArray();
    List<Integer> order =
        IntStream.range(0, sites.size())
            .filter(site -> cost[site] > minGain)
            .boxed()
            .sorted(Comparator.comparingDouble(site -> -cost[site]))
            .toList();
    for (int site : order) {
      if (scheduler.isOver()) {
        break;
      }
      if (mayMove(site)) {
        shift(site, cost[site] - minGain);
      }
    }
    return sites();
  }

  private void shift(int site, double costToBeat) {
    int[] served = assignment.served[depot(site)];
    KnownDrops.Tether tether = known.tetherOf(vector(site));
    double least = costToBeat;
    for (Points place : places.proposals(vector(site), served, tether)) {
      double[] to = SitePlaces.vectorOf(place);
      double cost = tether.allows(to) ? costs.of(served, to) : least;
      if (cost < least) {
        least = cost;
        move(site, place);
      }
    }
  }

  /// The sites that are yet to be placed, and then those that no drop needs, by what they save.
  private List<Closing> closings() {
    var closings = new ArrayList<Closing>();
    for (int site = sites.size(); site < problem.k(); site++) {
      closings.add(new Closing(site, 0, new BitSet()));
    }
    for (int site = 0; site < sites.size() && !scheduler.isOver(); site++) {
      if (assignment.depots.size() > 1 && known.tetherOf(vector(site)).isFree()) {
        closings.add(closing(site));
      }
    }
    closings.sort(Comparator.comparingDouble(Closing::loss));
    return closings;
  }

  private Closing closing(int site) {
    var heirs = new BitSet();
    double loss = 0;
    for (int cell : assignment.served[depot(site)]) {
      int heir =
          assignment.depotTree.nearestExcept(
              costs.cells.values(), costs.cells.offset(cell), depot(site));
      double chord = costs.chord(cell, assignment.depots.values(), assignment.depots.offset(heir));
      loss += costs.weights[cell] * (chord - assignment.chords[cell]);
      heirs.set(heir);
    }
    return new Closing(site, loss, heirs);
  }

  /// The cells at even steps through each depot's cost. No gain is known yet.
  private PriorityQueue<Opening> openings(double[] chords) {
    var openings = new PriorityQueue<>(Comparator.comparingDouble((Opening it) -> -it.gain()));
    double meanStep = assignment.total / problem.k() / OPENINGS_PER_DEPOT;
    for (int[] served : assignment.served) {
      double cost =
          IntStream.of(served).mapToDouble(cell -> costs.weights[cell] * chords[cell]).sum();
      double step = Math.min(cost / OPENINGS_PER_DEPOT, meanStep);
      double passed = step / 2;
      for (int cell : served) {
        passed += costs.weights[cell] * chords[cell];
        if (step > 0 && passed >= step) {
          passed %= step;
          openings.add(new Opening(places.nearestTo(cell), Double.POSITIVE_INFINITY));
        }
      }
    }
    openings.add(new Opening(places.nearestTo(0), Double.POSITIVE_INFINITY));
    return openings;
  }

  /// Lazy greedy: a gain only falls as depots open, so one that is still the greatest when it has
  /// been computed again is the best. Out of time, it gives an opening that gains nothing.
  private Opening refreshBest(PriorityQueue<Opening> openings, double[] chords) {
    while (!scheduler.isOver()) {
      Opening stale = openings.remove();
      double[] at = SitePlaces.vectorOf(stale.place());
      var gain = new double[1];
      costs.tree.within(
          at,
          0,
          reach,
          cell ->
              gain[0] +=
                  costs.weights[cell] * Math.max(0, chords[cell] - costs.chord(cell, at, 0)));
      var fresh = new Opening(stale.place(), gain[0]);
      openings.add(fresh);
      if (openings.element().gain() <= fresh.gain()) {
        return fresh;
      }
    }
    return new Opening(openings.element().place(), 0);
  }

  private boolean mayMove(int site) {
    return moved.get(site) || moved.cardinality() < problem.maxMoved();
  }

  private void move(int site, Points place) {
    if (site < sites.size()) {
      known.close(vector(site));
      sites.set(site, place);
    } else {
      sites.add(place);
    }
    known.open(SitePlaces.vectorOf(place));
    moved.set(site);
  }

  private int depot(int site) {
    return problem.fixed().size() + site;
  }

  private double[] vector(int site) {
    return SitePlaces.vectorOf(sites.get(site));
  }

  private Points sites() {
    var all = new Points.Builder(problem.space(), sites.size());
    sites.forEach(all::addAll);
    return all.build();
  }
}
