package depot.plan.cut;

import depot.geometry.Area;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.Scope;
import depot.plan.survey.AreaSurvey;
import depot.plan.survey.Covered;
import depot.plan.survey.Drops;
import depot.plan.survey.Survey;
import depot.search.Deadline;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// The drops of a [Scope]. The five steps see no others, so none can become a site or a row of a
/// certificate. Coverages still count all of a partition, which is how lost drops would show.
public record ScopedDrops(Drops all, SortedSet<Integer> partitions, @Nullable Area area)
    implements Drops {
  public static ScopedDrops of(Drops all, Scope scope) {
    return new ScopedDrops(
        all,
        scope.hasAllPartitions() ? all.partitions() : new TreeSet<>(scope.only()),
        scope.hasArea() ? new Area(all.space(), scope.within(), scope.exclude()) : null);
  }

  @Override
  public Space space() {
    return all.space();
  }

  @Override
  public Coverage pin(Deadline patience) {
    return all.pin(partitions, patience);
  }

  @Override
  public <R> Covered<R> ask(Coverage cut, Survey<R> survey, Deadline patience) {
    return all.ask(cut, area == null ? survey : new AreaSurvey<>(area, survey), patience);
  }

  @Override
  public Set<Integer> absentFor(double seconds) {
    return all.absentFor(seconds);
  }

  @Override
  public long bytesMoved() {
    return all.bytesMoved();
  }

  @Override
  public long summaryBytesMoved() {
    return all.summaryBytesMoved();
  }
}
