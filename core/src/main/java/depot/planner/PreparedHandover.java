package depot.planner;

import java.util.Optional;

/// A handover of drafts, with that of a background search.
record PreparedHandover(DraftHandover drafts, Optional<SearchDraft> prepared)
    implements DraftHandover {
  @Override
  public Optional<SearchDraft> inherited() {
    return drafts.inherited();
  }

  @Override
  public Optional<HelpingPlanners> helpers() {
    return drafts.helpers();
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
