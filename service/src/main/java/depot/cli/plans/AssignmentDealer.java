package depot.cli.plans;

import depot.assign.AssignmentBoxes;
import depot.assign.Trips;
import depot.geometry.Points;
import depot.plan.Assignment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/// Deals rows of drops to the sites of an [Assignment], in their order. Each box fills its sites in
/// proportion, in whole drops while they fit. So the plan's own drops give every site exactly its
/// weight, and any part of them gives it its share of each box, to within a drop.
final class AssignmentDealer {
  /// @param weight in thousandths
  record Part(int site, long weight) {}

  private final Assignment assignment;
  private final AssignmentBoxes boxes;
  private final long[] room;
  private final long[] boxWeights;
  private final long[] boxRoom;
  private long offeredWeight;

  AssignmentDealer(Assignment assignment, AssignmentBoxes boxes) {
    this.assignment = assignment;
    this.boxes = boxes;
    room = assignment.weights().clone();
    boxWeights = IntStream.range(0, boxes.size()).mapToLong(boxes::weight).toArray();
    boxRoom = boxWeights.clone();
  }

  /// What is beyond the assignment comes last, with [Trips#NO_SITE].
  List<Part> deal(Points places, int place, long count, long weight) {
    var parts = new ArrayList<Part>(1);
    int box = boxes.boxOf(places, place);
    long left = weight;
    offeredWeight += weight;
    if (box >= 0) {
      long due = Math.min(weight, boxRoom[box]);
      boxRoom[box] -= due;
      left -= due;
      for (long drop = Math.ceilDiv(weight, count); due > 0; ) {
        int row = farthestBehind(box);
        long drops = Math.max(1, Math.ceilDiv(Math.round(shortfall(box, row)), drop));
        long part = Math.min(drops * drop, Math.min(due, room[row]));
        parts.add(new Part(assignment.sites()[row], part));
        due -= part;
        room[row] -= part;
      }
    }
    if (left > 0) {
      parts.add(new Part(Trips.NO_SITE, left));
    }
    return parts;
  }

  /// Among the rows that have room.
  private int farthestBehind(int box) {
    int farthest = -1;
    for (int row = boxes.start(box); row < boxes.end(box); row++) {
      if (room[row] > 0 && (farthest < 0 || shortfall(box, row) > shortfall(box, farthest))) {
        farthest = row;
      }
    }
    return farthest;
  }

  /// The weight by which a row lags behind its share of what its box has taken.
  private double shortfall(int box, int row) {
    return room[row] - (double) assignment.weights()[row] * boxRoom[box] / boxWeights[box];
  }

  /// Whether another dealer, given the rest of the plan's drops, might fill the same room again.
  ///
  /// @param unservedWeight what the plan's cover gives to no site
  boolean sharesRoomWithOtherRows(long unservedWeight) {
    return unservedWeight > 0
        ? offeredWeight < Arrays.stream(boxWeights).sum() + unservedWeight
        : IntStream.range(0, boxRoom.length)
            .anyMatch(box ->
                boxes.end(box) - boxes.start(box) > 1
                    && boxRoom[box] > 0
                    && boxRoom[box] < boxWeights[box]);
  }
}
