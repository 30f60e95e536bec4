package depot.audit;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.index.SegmentReader;
import depot.spatial.Slack;
import java.util.List;

/// Finds the drops whose distance to the nearest site is in the band of a [BandAudit], and counts
/// those beyond it by site. Subtrees that are nearer than the band stay unopened, and so do those
/// beyond it that have one candidate.
final class BandTraversal {
  /// Takes the drops at one place in the band.
  interface Sink {
    void add(double distance, int site, long drops, long weight);
  }

  private final BandAudit audit;
  private final Sink inBand;
  private final Points sites;
  private final Space space;
  private final CandidateSites candidates;
  private final TangentPlane plane;
  private final double[] vector;

  /// A drop with a shorter chord than the first is surely below the band, and one with a longer
  /// chord than the second is surely beyond it.
  private final double innerChord;

  private final double outerChord;
  private final long[] dropsBeyond;
  private final long[] weightsBeyond;

  BandTraversal(BandAudit audit, Sink inBand) {
    this.audit = audit;
    this.inBand = inBand;
    this.sites = audit.sites();
    this.space = sites.space();
    this.candidates = new CandidateSites(space, audit.tally().vectors());
    this.plane = new TangentPlane(audit.tally().vectors());
    this.vector = new double[space.components()];
    this.innerChord =
        Math.max(0, space.toChord(audit.low()) / Slack.CHORD_SUM - 4 * space.embeddingError());
    this.outerChord = Slack.widen(space, space.toChord(audit.high()), Slack.CHORD_SUM);
    this.dropsBeyond = new long[sites.size()];
    this.weightsBeyond = new long[sites.size()];
  }

  /// @param beyond gets the total of each site that has any, in order, at an infinite distance
  void run(List<Segment> segments, Sink beyond) {
    for (Segment segment : segments) {
      SegmentReader reader = segment.reader();
      reader.root().ifPresent(root -> visit(reader, root, 0, sites.size()));
    }
    for (int site = 0; site < sites.size(); site++) {
      if (dropsBeyond[site] > 0) {
        beyond.add(Double.POSITIVE_INFINITY, site, dropsBeyond[site], weightsBeyond[site]);
      }
    }
  }

  private void visit(SegmentReader reader, SegmentNode node, int inheritedFrom, int from) {
    BoundingBall ball = BoundingBall.around(node, space);
    int to = candidates.filter(ball, inheritedFrom, from);
    int site = candidates.get(from);
    double chord = chord(site, ball.centre());
    if (chord + ball.chord() < innerChord) {
      return;
    }
    if (to - from == 1 && chord / Slack.CHORD_SUM - ball.chord() > outerChord) {
      countBeyond(site, node.drops(), node.weight());
    } else if (!node.isLeaf()) {
      visit(reader, reader.left(node), from, to);
      visit(reader, reader.right(node), from, to);
    } else if (space == Space.GEO && to - from <= CandidateSites.MAX_TO_SCAN) {
      SegmentLeaf leaf = reader.places(node);
      plane.measure(leaf, node, ball, candidates, from, to);
      scanMeasured(leaf, site);
    } else {
      SegmentLeaf leaf = reader.places(node);
      for (int place = 0; place < leaf.size(); place++) {
        site = search(leaf, place, site);
      }
    }
  }

  private void scanMeasured(SegmentLeaf leaf, int guess) {
    double innerSquare = innerChord * innerChord;
    double outerSquare = outerChord * outerChord;
    for (int place = 0; place < leaf.size(); place++) {
      if (plane.isNearer(place, innerSquare)) {
        continue;
      }
      int site = plane.nearest(place);
      if (site == TangentPlane.UNCLEAR) {
        var _ = search(leaf, place, guess);
      } else if (plane.isFarther(place, outerSquare)) {
        countBeyond(site, leaf.count(place), leaf.weight(place));
      } else {
        addMeasured(leaf, place, site);
      }
    }
  }

  private void addMeasured(SegmentLeaf leaf, int place, int site) {
    double distance =
        space.distance(leaf.coordinates(), 2 * place, sites.coordinates(), sites.offset(site));
    if (distance > audit.high()) {
      countBeyond(site, leaf.count(place), leaf.weight(place));
    } else if (distance >= audit.low()) {
      inBand.add(distance, site, leaf.count(place), leaf.weight(place));
    }
  }

  /// Measures a place against all the sites, and returns one that is near it.
  private int search(SegmentLeaf leaf, int place, int guess) {
    space.embed(leaf.coordinates(), place * space.axes(), vector, 0);
    if (chord(guess, vector) < innerChord) {
      return guess;
    }
    int site = audit.tree().nearest(vector, 0);
    double chord = chord(site, vector);
    if (chord < innerChord) {
      return site;
    }
    var places = new Points(space, leaf.coordinates());
    double distance = Double.POSITIVE_INFINITY;
    if (chord <= outerChord || space.isTooShortForChords(chord * chord)) {
      site = audit.nearest().to(places, place);
      distance = places.distance(place, sites, site);
    }
    if (distance >= audit.low()) {
      int counted = audit.tally().siteOf(places, place, site);
      if (distance > audit.high()) {
        countBeyond(counted, leaf.count(place), leaf.weight(place));
      } else {
        inBand.add(distance, counted, leaf.count(place), leaf.weight(place));
      }
    }
    return site;
  }

  private void countBeyond(int site, long drops, long weight) {
    dropsBeyond[site] += drops;
    weightsBeyond[site] += weight;
  }

  private double chord(int site, double[] point) {
    return Math.sqrt(candidates.squaredChord(site, point));
  }
}
