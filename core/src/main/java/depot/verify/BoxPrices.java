package depot.verify;

import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.PricedBoxes;
import depot.plan.Question;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/// What depots can earn from a certificate's [PricedBoxes]: the price of the dearest weight, up to
/// a capacity, among the boxes that a ball touches. Rounding only ever favours the depots.
final class BoxPrices {
  /// Some weight at one price.
  ///
  /// @param box that holds it, or [#SURE] once every ball of a region touches that
  private record Lot(int box, long demand, double price) {}

  private static final int SURE = -1;

  final TouchedBoxes boxes;
  private final ReferenceCapacities capacities;
  private final List<Lot> dearestFirst;

  /// Bounds the relative error of a sum over the boxes, and then over the fixed depots.
  private final double error;

  BoxPrices(PricedBoxes priced, ReferenceCapacities capacities, double radius) {
    this.capacities = capacities;
    boxes = new TouchedBoxes(priced.lows(), priced.highs(), priced.demands(), radius);
    dearestFirst =
        IntStream.range(0, priced.size())
            .mapToObj(
                box -> new Lot(box, priced.demands()[box], priced.prices()[box] / Weights.UNIT))
            .sorted(Comparator.comparingDouble(Lot::price).reversed())
            .toList();
    error = Math.ulp(1.0) * (priced.size() + Question.MAX_SITES);
  }

  /// No more than the new sites must earn together. It may be negative.
  ///
  /// @param allowed the weight that may be left out, in thousandths
  long owed(Points fixed, long allowed) {
    Map<Integer, List<Lot>> byDepot = lotsByCentre(fixed);
    double excused = earnings(dearestFirst, allowed);
    for (Map.Entry<Integer, List<Lot>> depot : byDepot.entrySet()) {
      excused += earnings(depot.getValue(), capacities.ofSite(depot.getKey()));
    }
    return (long)
        Math.floor(earnings(dearestFirst, Long.MAX_VALUE) * (1 - error) - excused * (1 + error));
  }

  /// No less than a new site earns at one of some centres.
  interface Earnings {
    long of(int centre, long capacity);
  }

  Earnings at(Points centres) {
    Map<Integer, List<Lot>> byCentre = lotsByCentre(centres);
    return (centre, capacity) ->
        (long)
            Math.ceil(earnings(byCentre.getOrDefault(centre, List.of()), capacity) * (1 + error));
  }

  /// What each centre's ball may touch, the dearest first.
  private Map<Integer, List<Lot>> lotsByCentre(Points centres) {
    var byCentre = new HashMap<Integer, List<Lot>>();
    IntFunction<int[]> touching = boxes.touching(centres);
    for (Lot lot : dearestFirst) {
      for (int centre : touching.apply(lot.box)) {
        byCentre.computeIfAbsent(centre, _ -> new ArrayList<>()).add(lot);
      }
    }
    return byCentre;
  }

  Offer everywhere() {
    return new Offer(dearestFirst);
  }

  /// The weight that the balls of some region of centres may touch, the dearest first.
  final class Offer {
    private final List<Lot> lots;
    private final long most;

    private Offer(List<Lot> lots) {
      this.lots = lots;
      this.most = roundedUp(capacities.greatest());
    }

    /// No new site there earns more.
    long most() {
      return most;
    }

    /// The same for some candidates.
    long mostAt(Points centres) {
      return IntStream.range(0, centres.size())
          .mapToLong(at -> roundedUp(capacities.ofNewSite(centres.select(at))))
          .max()
          .orElse(0);
    }

    /// For the centres within a chord of a vector. What is cheaper than a full depot of sure weight
    /// is dropped.
    Offer near(double[] centre, double spread) {
      if (lots.isEmpty()) {
        return this;
      }
      var kept = new ArrayList<Lot>();
      long room = capacities.greatest();
      int sure = -1;
      for (int i = 0; i < lots.size() && room > 0; i++) {
        Lot lot = lots.get(i);
        double gap = lot.box == SURE ? Double.NEGATIVE_INFINITY : boxes.gap(lot.box, centre);
        if (gap < -spread) {
          room -= lot.demand;
          if (sure >= 0 && kept.get(sure).price == lot.price) {
            kept.set(sure, new Lot(SURE, kept.get(sure).demand + lot.demand, lot.price));
          } else {
            sure = kept.size();
            kept.add(lot.box == SURE ? lot : new Lot(SURE, lot.demand, lot.price));
          }
        } else if (gap <= spread) {
          kept.add(lot);
        }
      }
      return new Offer(kept);
    }

    private long roundedUp(long capacity) {
      return (long) Math.ceil(earnings(lots, capacity) * (1 + error));
    }
  }

  private static double earnings(List<Lot> dearestFirst, long capacity) {
    double earned = 0;
    long room = capacity;
    for (Lot lot : dearestFirst) {
      if (lot.demand >= room) {
        return earned + lot.price * (double) room;
      }
      earned += lot.price * (double) lot.demand;
      room -= lot.demand;
    }
    return earned;
  }
}
