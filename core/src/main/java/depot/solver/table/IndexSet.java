package depot.solver.table;

import java.util.Arrays;
import java.util.SplittableRandom;

/// A set of small numbers, from which one can be drawn at random.
final class IndexSet {
  private final int[] members;
  private final int[] positions;
  private int size;

  IndexSet(int limit) {
    members = new int[limit];
    positions = new int[limit];
    Arrays.fill(positions, -1);
  }

  int size() {
    return size;
  }

  int get(int position) {
    return members[position];
  }

  int any(SplittableRandom random) {
    return members[random.nextInt(size)];
  }

  /// A removal moves the last member into the gap.
  void set(int number, boolean isMember) {
    int position = positions[number];
    if (isMember && position < 0) {
      members[size] = number;
      positions[number] = size++;
    } else if (!isMember && position >= 0) {
      members[position] = members[--size];
      positions[members[position]] = position;
      positions[number] = -1;
    }
  }
}
