package depot.planner;

import java.util.Optional;

/// Passes the drafts of one question from a planner to the one that may have to replace it.
public interface DraftHandover {
  /// For a planner that has no predecessor and no standby.
  DraftHandover NONE =
      new DraftHandover() {
        @Override
        public Optional<SearchDraft> inherited() {
          return Optional.empty();
        }

        @Override
        public void offer(SearchDraft draft) {}
      };

  /// The last draft of a planner that was lost while it worked on this question.
  Optional<SearchDraft> inherited();

  /// The draft of a background search for the same goal, rules, scope and constraints. It serves
  /// only a cut that has all of its drops. It has no sites if they would not do as a start.
  default Optional<SearchDraft> prepared() {
    return Optional.empty();
  }

  /// Empty where no other planner could search too.
  default Optional<HelpingPlanners> helpers() {
    return Optional.empty();
  }

  /// The same handover, with a [#prepared] draft.
  default DraftHandover withPrepared(Optional<SearchDraft> prepared) {
    return new PreparedHandover(this, prepared);
  }

  /// Called by the searches with each better draft, so it must not block.
  void offer(SearchDraft draft);

  /// For a question with several values of k, the handover of one of them. Each has drafts of its
  /// own, since a certificate holds for no greater k.
  default DraftHandover forK(int k) {
    return NONE;
  }
}
