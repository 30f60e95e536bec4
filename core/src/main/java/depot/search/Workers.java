package depot.search;

import java.util.List;

/// The [Worker]s that one plan may use. Safe to call from several threads.
public interface Workers {
  Workers NONE = List::of;

  /// Those that are expected to answer now, always in the same order. It does not block.
  List<Worker> ready();
}
