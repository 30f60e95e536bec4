package depot.store;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.spatial.Area;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/// Before format level 3, the retraction of a restored batch could be recorded for drops that were
/// not there, and no merge could then apply it. This gives such a checkpoint the state that its log
/// now gives: the retraction takes only the drops that are there.
record RetractionRepair(Space space, RunSet runs, RemovalTable removals, Path directory) {
  void limitPendingRetractions() throws IOException {
    boolean changed = false;
    for (int index = 0; index < runs.live().size(); index++) {
      SortedRun run = runs.live().get(index);
      List<SortedRun> older = runs.live().subList(0, index);
      Optional<Removal> pending = removals.pendingIn(run);
      if (pending.isEmpty() || pending.get().takenEarly() > 0 || removals.isExpiry(run)) {
        continue;
      }
      if (pending.get().erased().isEmpty()) {
        changed |= limitRetraction(pending.get(), run, older);
      } else if (changed) {
        var area = new Area(space, pending.get().erased(), List.of());
        removals.erasureOf(area, older).ifPresent(removals::add);
      }
    }
  }

  /// Says whether it took more than there was.
  private boolean limitRetraction(Removal retraction, SortedRun run, List<SortedRun> older)
      throws IOException {
    Segment present = removals.presentIn(run.segment(), older, Segment.of(Points.of(space)));
    if (present.drops() == retraction.drops()) {
      return false;
    }
    try (RunWriter writer =
        new RunWriter(directory.resolve(run.range() + ".limited"), () -> false)) {
      Segment.merge(space, List.of(present), writer);
      run.receipts().stream().forEach(writer::add);
      runs.replace(writer.finish(run.range()));
    }
    removals.forgetRetraction(retraction.version());
    if (present.drops() > 0) {
      removals.add(
          new Removal(retraction.version(), retraction.since(), present.drops(), List.of()));
    }
    return true;
  }
}
