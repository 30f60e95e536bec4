package depot.server.http;

import java.util.List;
import java.util.Optional;

/// `If-Match`, as in RFC 9110, section 13. No reply has an entity tag, so a list of tags matches
/// nothing, and `*` matches whatever a `GET` finds.
final class Preconditions {
  static final String IF_MATCH = "If-Match";

  private Preconditions() {}

  /// The route, with the request's condition. A refusal that the request would get without its
  /// condition comes first, as far as it can be known without acting.
  ///
  /// @param ifMatch the header's values
  /// @param current what answers a `GET` of the same path
  static Router.Route guard(
      Router.Route route, String method, List<String> ifMatch, Optional<Router.Route> current) {
    boolean any = ifMatch.equals(List.of("*"));
    return call -> {
      if (current.isEmpty()) {
        throw failed("nothing can be read at this path");
      }
      HttpReply found = (Permission.reads(method) ? route : current.get()).answer(call);
      if (Permission.reads(method) && (any || found.status() / 100 != 2)) {
        return found;
      }
      if (found.status() >= 400) {
        return found;
      }
      // This frees what an unsent reply holds.
      found.whenSent().run();
      if (!any) {
        throw failed("nothing here has an entity tag");
      }
      return route.answer(call);
    };
  }

  private static ProblemException failed(String reason) {
    return new ProblemException(
        412, "%s does not hold, since %s. Nothing was done".formatted(IF_MATCH, reason));
  }
}
