package depot.cli.plans;

import java.util.Arrays;
import java.util.stream.Stream;

/// How one plan's sites serve some drops, by site and by district. Weights are in thousandths. For
/// one thread.
final class TripTotals {
  private final int bands;
  private final TripSums[] bySite;
  private final TripSums[] byDistrict;
  private long drops;
  private long unplannedWeight;

  TripTotals(int sites, Districts districts, int bands) {
    this.bands = bands;
    bySite = sums(sites);
    byDistrict = sums(districts.rest() + 1);
  }

  private TripSums[] sums(int count) {
    return Stream.generate(() -> new TripSums(bands)).limit(count).toArray(TripSums[]::new);
  }

  TripSums ofSite(int site) {
    return bySite[site];
  }

  TripSums ofDistrict(int district) {
    return byDistrict[district];
  }

  /// Their trips are added apart.
  void addDrops(long count) {
    drops += count;
  }

  /// Notes that sites serve this weight, though the plan's assignment has no room for it.
  void addUnplanned(long thousandths) {
    unplannedWeight += thousandths;
  }

  void add(TripTotals other) {
    drops += other.drops;
    unplannedWeight += other.unplannedWeight;
    for (int site = 0; site < bySite.length; site++) {
      bySite[site].add(other.bySite[site]);
    }
    for (int district = 0; district < byDistrict.length; district++) {
      byDistrict[district].add(other.byDistrict[district]);
    }
  }

  TripSums all() {
    var all = new TripSums(bands);
    Arrays.stream(byDistrict).forEach(all::add);
    return all;
  }

  long drops() {
    return drops;
  }

  long unplannedWeight() {
    return unplannedWeight;
  }

  long greatestDemand() {
    return Arrays.stream(bySite).mapToLong(TripSums::weight).max().orElse(0);
  }
}
