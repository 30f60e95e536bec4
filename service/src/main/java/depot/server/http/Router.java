package depot.server.http;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/// Maps a method and a path to the code that answers. In a pattern such as `/v1/plans/{id}`, each
/// `{name}` matches one segment. The first route added that matches wins.
public final class Router {
  /// The pattern of a request that matches no route.
  static final String NO_PATTERN = "unknown";

  /// Runs on a virtual thread of its own, and may block. Refuses by throwing [ProblemException];
  /// any other exception is logged and answered with a 500.
  @FunctionalInterface
  public interface Route {
    HttpReply answer(HttpCall call) throws Exception;
  }

  /// A route, with the values that the path gave to its pattern's names.
  record Match(String pattern, Route route, Map<String, String> values) {}

  private record Entry(String method, String pattern, List<String> segments, Route route) {
    Optional<Match> match(List<String> path) {
      if (path.size() != segments.size()) {
        return Optional.empty();
      }
      var values = new HashMap<String, String>();
      for (int i = 0; i < path.size(); i++) {
        String segment = segments.get(i);
        if (segment.startsWith("{") && !path.get(i).isEmpty()) {
          values.put(segment.substring(1, segment.length() - 1), path.get(i));
        } else if (!segment.equals(path.get(i))) {
          return Optional.empty();
        }
      }
      return Optional.of(new Match(pattern, route, values));
    }
  }

  private final List<Entry> entries = new CopyOnWriteArrayList<>();
  private final Supplier<Optional<String>> incomplete;
  private volatile Optional<String> identity = Optional.empty();

  public Router() {
    this(Optional::empty);
  }

  /// @param incomplete supplies the reason why not all routes are added yet; while there is one, an
  ///   unknown path gets 503, not 404
  public Router(Supplier<Optional<String>> incomplete) {
    this.incomplete = incomplete;
  }

  /// Names the cluster whose routes these are. Call it before adding any that touch its data.
  public void setIdentity(String identity) {
    this.identity = Optional.of(identity);
  }

  Optional<String> identity() {
    return identity;
  }

  public Router get(String pattern, Route route) {
    return add("GET", pattern, route);
  }

  public Router put(String pattern, Route route) {
    return add("PUT", pattern, route);
  }

  public Router post(String pattern, Route route) {
    return add("POST", pattern, route);
  }

  public Router delete(String pattern, Route route) {
    return add("DELETE", pattern, route);
  }

  private Router add(String method, String pattern, Route route) {
    entries.add(new Entry(method, pattern, segments(pattern), route));
    return this;
  }

  static List<String> segments(String path) {
    return List.of(path.split("/", -1));
  }

  /// The route for a request; failing that, one that answers 404 or 405.
  Match find(String method, List<String> path) {
    Optional<String> starting = incomplete.get();
    var allowed = new TreeSet<String>();
    for (Entry entry : entries) {
      Optional<Match> match = entry.match(path);
      if (match.isPresent() && entry.method().equals(method.equals("HEAD") ? "GET" : method)) {
        return match.get();
      }
      if (match.isPresent()) {
        allowed.addAll(
            entry.method().equals("GET") ? Set.of("GET", "HEAD") : Set.of(entry.method()));
      }
    }
    HttpReply refusal =
        starting
            .map(reason -> new ProblemException(503, reason).with("missing", List.of()).reply())
            .orElseGet(() -> refusal(method, String.join("/", path), allowed));
    return new Match(NO_PATTERN, _ -> refusal, Map.of());
  }

  private static HttpReply refusal(String method, String path, Set<String> allowed) {
    return allowed.isEmpty()
        ? new ProblemException(404, "there is nothing at " + path).reply()
        : new ProblemException(405, "%s takes %s, not %s".formatted(path, allowed, method))
            .reply()
            .withHeader("Allow", String.join(", ", allowed));
  }
}
