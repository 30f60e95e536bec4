package depot.search.cells;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.plan.Siting;
import depot.search.IntList;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Where a site may stand: anywhere, or at one of a list of places.
public final class AllowedPlaces {
  private final Points places;
  private final Vectors vectors;
  private final KdTree tree;

  private AllowedPlaces(Points places) {
    this.places = places;
    this.vectors = Vectors.of(places);
    this.tree = new KdTree(vectors);
  }

  /// Sites at drops get one drop of each cell to choose from.
  public static AllowedPlaces of(Siting siting, CellBalls cells, CellRefiner refiner) {
    return new AllowedPlaces(
        switch (siting) {
          case Siting.Anywhere _ -> Points.of(cells.boxes().space());
          case Siting.AtDrops _ -> refiner.shrink(cells, _ -> 1).lows();
          case Siting.Among among -> among.candidates();
        });
  }

  public boolean isAnywhere() {
    return places.isEmpty();
  }

  /// The allowed vector nearest to one of the space.
  public double[] nearest(double[] vector) {
    return isAnywhere() ? vector : vector(tree.nearest(vector, 0));
  }

  /// The listed places within a chord of a vector.
  public Points within(double[] vector, double chord) {
    var near = new IntList();
    tree.within(vector, 0, chord, near::add);
    return places.select(near.toArray());
  }

  /// A listed vector within a chord of one, at random; or else the nearest.
  public double[] anyWithin(double[] vector, double chord, SplittableRandom random) {
    var near = new IntList();
    tree.within(vector, 0, chord, near::add);
    return near.size() == 0 ? nearest(vector) : vector(near.get(random.nextInt(near.size())));
  }

  /// The listed vector nearest to a wanted one, other than a site's own if there is another.
  public double[] nearestOther(double[] wanted, double[] own) {
    int place = tree.nearestExcept(wanted, 0, tree.nearest(own, 0));
    return place < 0 ? own : vector(place);
  }

  /// An allowed vector about a step from a site, at random.
  public double[] displaced(double[] site, double step, SplittableRandom random) {
    var moved = new double[3];
    double square = 0;
    for (int component = 0; component < vectors.components(); component++) {
      moved[component] = site[component] + step * (2 * random.nextDouble() - 1);
      square += moved[component] * moved[component];
    }
    if (places.space() == Space.GEO) {
      double toSphere = Sphere.RADIUS_METRES / Math.sqrt(square);
      for (int component = 0; component < moved.length; component++) {
        moved[component] *= toSphere;
      }
    }
    return isAnywhere() ? moved : nearestOther(moved, site);
  }

  /// Adds the allowed place nearest to a cell's middle.
  public void addNearest(CellBalls cells, int cell, Points.Builder sites) {
    if (isAnywhere()) {
      sites.add(cells.middles(), cell);
    } else {
      sites.add(places, tree.nearest(cells.centre(cell), 0));
    }
  }

  /// The allowed places nearest to some vectors.
  public Points locate(double[][] sites) {
    if (!isAnywhere()) {
      return places.select(Stream.of(sites).mapToInt(site -> tree.nearest(site, 0)).toArray());
    }
    var coordinates = new double[2 * sites.length];
    for (int site = 0; site < sites.length; site++) {
      places.space().locate(sites[site], 0, coordinates, 2 * site);
    }
    return new Points(places.space(), coordinates);
  }

  /// Moves each site to the nearest allowed place.
  public Points snap(Points sites) {
    return isAnywhere() ? sites : locate(vectorsOf(sites));
  }

  public static double[][] vectorsOf(Points sites) {
    return IntStream.range(0, sites.size())
        .mapToObj(site -> CellBalls.vectorOf(sites, site))
        .toArray(double[][]::new);
  }

  private double[] vector(int place) {
    var vector = new double[3];
    System.arraycopy(vectors.values(), vectors.offset(place), vector, 0, vectors.components());
    return vector;
  }
}
