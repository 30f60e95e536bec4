package depot.server;

import java.io.InputStream;
import java.util.Objects;

/// `/openapi.json`. It is written by hand; `ApiIT` holds the routes and their replies against it.
final class ApiDescription {
  private ApiDescription() {}

  static void addTo(Router router) {
    router.get(
        "/openapi.json",
        _ -> {
          try (InputStream json = ApiDescription.class.getResourceAsStream("openapi.json")) {
            return Reply.of(200, "application/json", Objects.requireNonNull(json).readAllBytes());
          }
        });
  }
}
