package depot.lab.splits;

import java.util.List;
import java.util.Optional;

/// The actors of a search. All but the last two are small enough for every schedule.
enum SplitScenario {
  IDS,
  PLANS,
  TWO_PLANS,
  ERASURES,
  EXPIRY,
  CLOSING,
  RETRACTION,
  BACKUP,
  ERASURE_AND_A_BACKUP,
  EXPIRY_AND_A_BACKUP,
  ERASURE_AND_A_LOST_SEAL,
  EXPIRY_AND_A_LOST_SEAL,
  LOST_SEAL,
  TWO_LOSSES,
  LOST_SPLIT,
  EVERYTHING,
  EVERYTHING_WITH_LOSSES;

  World begin(Optional<Hole> hole) {
    return new World(actors(), hole);
  }

  boolean isSmall() {
    return this != EVERYTHING && this != EVERYTHING_WITH_LOSSES;
  }

  private List<Actor> actors() {
    var once = new Splitter(List.of(0));
    var twice = new Splitter(List.of(0, 1));
    var first = new Sender(1);
    var second = new Sender(2);
    var planner = new Planner();
    var operator = new LossAcceptance();
    return switch (this) {
      case IDS -> List.of(twice, first, first, first, second);
      case PLANS -> List.of(twice, first, new Sender(4), planner);
      case TWO_PLANS -> List.of(once, first, second, planner, planner);
      case ERASURES -> List.of(once, first, second, new Eraser(1, 3), new Eraser(2, 0));
      case EXPIRY -> List.of(twice, first, first, second, new Expirer());
      case CLOSING -> List.of(twice, first, first, second, LoadFence.closing());
      case RETRACTION -> List.of(twice, first, first, second, LoadFence.retracting(3));
      case BACKUP -> List.of(once, first, first, new Backup(1));
      case ERASURE_AND_A_BACKUP -> List.of(once, first, second, new Eraser(1, 3), new Backup(3));
      case EXPIRY_AND_A_BACKUP -> List.of(once, first, second, new Expirer(), new Backup(3));
      case ERASURE_AND_A_LOST_SEAL ->
          List.of(once, first, new Eraser(1, 1), operator, new DiskFaults(1, false));
      case EXPIRY_AND_A_LOST_SEAL ->
          List.of(once, first, second, new Expirer(), operator, new DiskFaults(1, false));
      case LOST_SEAL ->
          List.of(once, first, first, second, planner, operator, new DiskFaults(1, false));
      case TWO_LOSSES -> List.of(once, first, first, planner, operator, new DiskFaults(2, false));
      case LOST_SPLIT -> List.of(twice, first, planner, new DiskFaults(1, true));
      case EVERYTHING -> everything();
      case EVERYTHING_WITH_LOSSES ->
          World.concat(everything(), List.of(operator, new DiskFaults(3, false)));
    };
  }

  private static List<Actor> everything() {
    List<Actor> senders = List.of(new Sender(1), new Sender(2), new Sender(4), new Sender(8));
    return World.concat(
        World.concat(senders, World.concat(senders, senders)),
        List.of(
            new Splitter(List.of(0, 1, 2)),
            new Planner(),
            new Planner(),
            new Planner(),
            new Eraser(1, 0b0101),
            new Eraser(2, 0b0011),
            LoadFence.closing(),
            LoadFence.retracting(0b1111),
            new Backup(0b1111)));
  }
}
