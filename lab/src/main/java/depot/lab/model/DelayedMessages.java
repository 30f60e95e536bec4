package depot.lab.model;

import static depot.lab.model.Model.now;

import java.util.ArrayList;
import java.util.List;

/// Messages that may arrive at any later step, in any order, and more than once.
final class DelayedMessages {
  private static final int MAX_MESSAGES = NodeName.values().length;

  private final List<Runnable> messages = new ArrayList<>();

  /// The oldest of too many is lost.
  boolean add(Runnable message) {
    if (messages.size() == MAX_MESSAGES) {
      messages.removeFirst();
    }
    return messages.add(message);
  }

  boolean deliver(int position) {
    return position < messages.size() && now(messages.remove(position));
  }

  boolean deliverAndRepeat(int position) {
    return position < messages.size() && now(messages.get(position));
  }

  void clear() {
    messages.clear();
  }
}
