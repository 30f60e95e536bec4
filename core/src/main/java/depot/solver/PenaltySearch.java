package depot.solver;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

final class PenaltySearch {
  private static final double BASE = Tune.of("base", 48),
      RIM = Tune.of("rim", 1.2),
      SLOPE = Tune.of("slope", 1.5),
      TRIALS = Tune.of("trials", 0.4),
      HEAT = Tune.of("heat", 2),
      PAIR = Tune.of("pair", 1.5),
      PCT = Tune.of("pct", 0.9),
      SHIFT = Tune.of("shift", 0.6),
      MOST = Tune.of("most", 4),
      SCREEN = Tune.of("screen", 0),
      SOFT = Tune.of("soft", 0.25);
  private static final int RELAX = (int) Tune.of("relax", 8),
      PATCH = (int) Tune.of("patch", 24),
      TP = (int) Tune.of("tp", 13),
      E1 = (int) Tune.of("e1", 7),
      E2 = (int) Tune.of("e2", 12);
  private final Crew crew;
  private final SplittableRandom random;
  private final ThreadLocal<Patch> patches = ThreadLocal.withInitial(Patch::new);
  private final int k;
  private WorkingSet known;
  private double[][] sites;
  double radius, worst, coarsen = 1;
  int drops, applied, paired;
  long tCells, tRelax, tTrial, sweeps;

  PenaltySearch(
      WorkingSet known,
      double[][] sites,
      int k,
      double radius,
      Crew crew,
      SplittableRandom random) {
    this.known = known;
    this.sites = sites;
    this.k = k;
    this.radius = radius;
    this.crew = crew;
    this.random = random;
  }

  void use(WorkingSet finer) {
    known = finer;
  }

  double[][] sites() {
    return sites;
  }

  Cells cells(double band) {
    long t = System.nanoTime();
    long base = (long) (BASE * k) << known.space().axes() - 2;
    var grading =
        new Cells.Grading(
            radius, known.spacingOf(base), coarsen * RIM * band * radius, coarsen * SLOPE);
    var cells = new Cells(known, sites, grading, crew);
    drops = cells.drops();
    coarsen = Math.max(1, coarsen * Math.pow(drops / (MOST * base), 0.25));
    double[] radii = cells.radii();
    worst = radii[radii.length - 1];
    radius = Math.max(radii[(int) (PCT * radii.length)], worst * (1 - 2 * band));
    tCells += System.nanoTime() - t;
    return cells;
  }

  /// One sweep; heat below zero means no trials.
  void sweep(Penalty penalty, double heat) {
    sweeps++;
    Cells cells = cells(penalty.band());
    long t = System.nanoTime();
    relax(cells, penalty);
    tRelax += System.nanoTime() - t;
    if (heat >= 0 && TRIALS > 0) {
      cells = cells(penalty.band());
      t = System.nanoTime();
      relocate(cells, penalty, heat);
      tTrial += System.nanoTime() - t;
    }
  }

  private void relax(Cells cells, Penalty penalty) {
    var taken = new boolean[sites.length];
    var groups = new ArrayList<int[]>();
    var order = new ArrayList<>(IntStream.range(0, sites.length).boxed().toList());
    Collections.shuffle(order, random);
    for (int seed : order) {
      if (!taken[seed]) {
        int[] group = cells.around(seed, PATCH, known.space().axes(), site -> !taken[site]);
        Arrays.stream(group).forEach(site -> taken[site] = true);
        groups.add(group);
      }
    }
    var moved = sites.clone();
    crew.forEach(
        groups.size(),
        index -> {
          int[] group = groups.get(index);
          Patch patch = patches.get();
          double[] start = patch.load(cells, group, false, Math.max(0, 1 - 2.5 * penalty.band()));
          double[] end = Lbfgs.descend(patch, penalty, start, RELAX, penalty.band() / 3).position();
          for (int i = 0; i < group.length; i++) {
            moved[group[i]] = Arrows.grounded(known.space(), patch.vector(end, i));
          }
        });
    sites = moved;
  }

  private record Trial(int[] before, double[][] after, double change) {
    int added() {
      return after.length - before.length;
    }
  }

  private void relocate(Cells cells, Penalty penalty, double heat) {
    var costs = new double[sites.length];
    crew.forEach(
        sites.length,
        site -> {
          Cells.Cell cell = cells.cell(site);
          for (int row = 0; row < cell.size; row++)
            costs[site] += penalty.cost(cell.rows[row * Cells.Cell.STRIDE + 4]);
        });
    double temperature =
        heat
            * HEAT
            * Arrays.stream(costs)
                .sorted()
                .limit(costs.length - costs.length / 50)
                .average()
                .orElse(0);
    long seed = random.nextLong();
    List<Trial> trials =
        new ArrayList<>(
            crew.map(
                Math.max(2 * crew.size(), (int) (TRIALS * k)),
                i -> trial(cells, penalty, costs, temperature, new SplittableRandom(seed + i))));
    trials.sort(Comparator.comparingDouble(Trial::change));
    var taken = new boolean[sites.length];
    var next = new ArrayList<double[]>();
    var removals = trials.stream().filter(t -> t.added() < 0).iterator();
    int spare = k - sites.length;
    for (Trial insertion : trials) {
      if (insertion.added() > 0 && free(insertion, taken)) {
        if (spare > 0) {
          spare--;
          apply(insertion, taken, next);
          continue;
        }
        mark(insertion, taken, true);
        Trial removal = null;
        while (removal == null && removals.hasNext()) {
          Trial t = removals.next();
          if (free(t, taken)) removal = t;
        }
        mark(insertion, taken, false);
        if (removal == null
            || removal.change() > -insertion.change() * (1 + (PAIR - 1) * Math.min(1, heat * 2)))
          break;
        apply(insertion, taken, next);
        apply(removal, taken, next);
        paired++;
      }
    }
    for (Trial trial : trials) {
      if (trial.added() == 0
          && trial.change() < temperature * random.nextExponential()
          && free(trial, taken)) {
        apply(trial, taken, next);
        applied++;
      }
    }
    for (int site = 0; site < sites.length; site++) {
      if (!taken[site]) next.add(sites[site]);
    }
    sites = next.toArray(double[][]::new);
  }

  private static boolean free(Trial trial, boolean[] taken) {
    return Arrays.stream(trial.before()).noneMatch(site -> taken[site]);
  }

  private static void mark(Trial trial, boolean[] taken, boolean value) {
    Arrays.stream(trial.before()).forEach(site -> taken[site] = value);
  }

  private static void apply(Trial trial, boolean[] taken, List<double[]> next) {
    mark(trial, taken, true);
    next.addAll(Arrays.asList(trial.after()));
  }

  private static final int TOUR = (int) Tune.of("tour", 2);

  private Trial trial(
      Cells cells, Penalty penalty, double[] costs, double temperature, SplittableRandom random) {
    double kind = random.nextDouble();
    boolean remove = kind > (1 + SHIFT) / 2;
    int centre = random.nextInt(sites.length);
    for (int i = 1; i < TOUR; i++) {
      int other = random.nextInt(sites.length);
      if (costs[other] > costs[centre] != remove) centre = other;
    }
    int[] group = cells.around(centre, TP, known.space().axes(), _ -> true);
    Patch patch = patches.get();
    double[] before = patch.load(cells, group, true, 0);
    double[] start;
    if (remove) {
      start = Arrays.copyOfRange(before, 4, before.length);
    } else {
      Cells.Cell cell = cells.cell(centre);
      int row = cell.farthest;
      if (cell.size > 0 && random.nextBoolean()) {
        row = random.nextInt(cell.size);
        for (int i = 0; i < 4; i++) {
          int other = random.nextInt(cell.size);
          if (cell.rows[other * 8 + 4] > cell.rows[row * 8 + 4]) row = other;
        }
      }
      start = Arrays.copyOf(before, before.length + (kind < SHIFT ? 0 : 4));
      int mover = kind < SHIFT ? random.nextInt(Math.min(group.length, 6)) : group.length;
      for (int c = 0; c < 4; c++) start[4 * mover + c] = cell.rows[row * 8 + c];
    }
    if (start.length == 0) {
      return new Trial(group, new double[0][], Double.POSITIVE_INFINITY);
    }
    start =
        Lbfgs.descend(patch, new Penalty(Math.max(SOFT, penalty.band()), 0), start, E1, 0.4)
            .position();
    patch.load(cells, group, false, 0);
    Lbfgs.State end = Lbfgs.descend(patch, penalty, start, E2, 0.15);
    double old = 0;
    for (int site : group) old += costs[site];
    var after = new double[start.length / 4][];
    Arrays.setAll(after, i -> Arrows.grounded(known.space(), patch.vector(end.position(), i)));
    return new Trial(group, after, end.cost() - old);
  }
}
