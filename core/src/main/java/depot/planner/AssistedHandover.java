package depot.planner;

import depot.search.Workers;
import java.util.Optional;

/// A handover of drafts, with the help that a cluster gives to the same search.
record AssistedHandover(DraftHandover drafts, Optional<SearchDraft> prepared, Workers workers)
    implements DraftHandover {
  @Override
  public Optional<SearchDraft> inherited() {
    return drafts.inherited();
  }

  @Override
  public void offer(SearchDraft draft) {
    drafts.offer(draft);
  }

  @Override
  public DraftHandover forK(int k) {
    return drafts.forK(k);
  }
}
