package depot.cluster.catalog;

/// Makes a change as a client does: it asks for the revision, and then names it.
public final class CurrentRevision {
  public interface Change<T> {
    T at(ExpectedRevision expected) throws Exception;
  }

  private CurrentRevision() {}

  public static <T> T atCurrentRevision(Change<T> change) throws Exception {
    try {
      return change.at(ExpectedRevision.NONE);
    } catch (ExpectedRevision.StaleException stale) {
      return change.at(new ExpectedRevision(stale.current()));
    }
  }
}
