package depot.plan;

import depot.geometry.Grid;
import depot.geometry.Space;
import depot.search.Sampler;
import depot.summary.Net;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/// The merged nets of one cut, coarse first and finer on demand.
///
/// Asked only for a budget, each regional partition would fill all of it at its own far finer
/// scale. So the level is agreed first: a tiny net shows how fast cells multiply from level to
/// level, and each fetch goes only as deep as that predicts the budget to reach.
public final class Nets implements Sampler {
  private static final int FIRST_CELLS = 256;

  /// The finest net so far, and a budget in which the next level is known not to fit.
  private record Finest(Net net, int[] cellsByLevel, int overflows) {}

  private final Cut cut;
  private final Space space;
  private final ReentrantLock fetching = new ReentrantLock();
  private final Map<Integer, Net> coarser = new ConcurrentHashMap<>();
  private volatile @Nullable Finest finest;

  public Nets(Cut cut) {
    this.cut = cut;
    this.space = cut.drops().space();
  }

  /// Nets for a later cut. Those fetched so far still serve as samples if their drops are all in
  /// it, though their error then speaks of the earlier drops alone.
  Nets movedTo(Cut later) {
    var moved = new Nets(later);
    if (later.coverage().includes(cut.coverage())
        && later.coverage().drops() < 2 * cut.coverage().drops()) {
      moved.finest = finest;
      moved.coarser.putAll(coarser);
    }
    return moved;
  }

  @Override
  public Sample sample(double error, int budget) {
    Net net = net(Grid.levelFor(space, error), Math.clamp(budget, 1, NetSurvey.MOST_CELLS));
    return new Sample(net.points(), net.error());
  }

  private Net net(int wanted, int budget) {
    Finest known = finest;
    if (known == null || levelsToGo(known, wanted, budget) > 0) {
      known = deepen(wanted, budget);
    }
    Net net = known.net();
    int level = Math.min(wanted, net.level());
    while (known.cellsByLevel()[level] > budget) {
      level--;
    }
    return level == net.level()
        ? net
        : coarser.computeIfAbsent(level, coarse -> net.coarsened(coarse, budget));
  }

  private Finest deepen(int wanted, int budget) {
    fetching.lock();
    try {
      Finest known = finest;
      known = known != null ? known : fetch(Grid.FINEST, FIRST_CELLS);
      // Growth can stall and then resume, so the longest stride starts short and doubles.
      for (int stride = 12; levelsToGo(known, wanted, budget) > 0; stride *= 2) {
        known =
            fetch(
                known.net().level() + Math.min(stride, levelsToGo(known, wanted, budget)), budget);
      }
      return known;
    } finally {
      fetching.unlock();
    }
  }

  private Finest fetch(int level, int budget) {
    Net net = cut.ask(new NetSurvey(space, level, budget));
    var fetched = new Finest(net, net.cellsByLevel(), net.level() < level ? budget : 0);
    finest = fetched;
    return fetched;
  }

  /// How many more levels are wanted and are expected to fit, at the latest rate of growth.
  private int levelsToGo(Finest known, int wanted, int budget) {
    Net net = known.net();
    if (net.exhaustive() || net.size() >= budget || known.overflows() >= budget) {
      return 0;
    }
    int earlier = known.cellsByLevel()[Math.max(0, net.level() - space.axes())];
    double growthPerLevel = Math.log((double) net.size() / earlier) / space.axes();
    return (int)
        Math.min(wanted - net.level(), Math.log((double) budget / net.size()) / growthPerLevel);
  }
}
