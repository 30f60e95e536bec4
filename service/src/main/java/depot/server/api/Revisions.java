package depot.server.api;

import static depot.formats.RequestIntegrity.REVISION_HEADER;

import depot.cluster.catalog.ExpectedRevision;
import depot.server.http.HttpCall;
import depot.server.http.ProblemException;
import depot.server.http.Router;

/// An [ExpectedRevision] over HTTP.
final class Revisions {
  private Revisions() {}

  static ExpectedRevision expectedBy(HttpCall call) {
    return call.header(REVISION_HEADER).map(Revisions::parse).orElse(ExpectedRevision.NONE);
  }

  static boolean isNamedBy(HttpCall call) {
    return !expectedBy(call).equals(ExpectedRevision.NONE);
  }

  private static ExpectedRevision parse(String text) {
    if (!text.matches("\\d{1,18}")) {
      throw new ProblemException(
          400,
          "%s must be 0, or the revision that a 412 or a 428 gave, not '%s'; nothing was changed"
              .formatted(REVISION_HEADER, text));
    }
    return new ExpectedRevision(Long.parseLong(text));
  }

  /// Answers with the current revision: 412 if the request expects another, and 428 if it names
  /// none.
  static Router.Route orStale(Router.Route route) {
    return call -> {
      try {
        return route.answer(call);
      } catch (ExpectedRevision.StaleException stale) {
        boolean named = isNamedBy(call);
        String reason =
            named
                ? "this request names another revision than the current one"
                : "this request must name a revision, so that a late copy of it does nothing";
        throw new ProblemException(
                named ? 412 : 428,
                "%s. If you still want the change, send it again with '%s: %s'"
                    .formatted(reason, REVISION_HEADER, stale.current()))
            .with("revision", stale.current())
            .with("mayBeUndone", stale.mayBeUndone());
      }
    };
  }
}
