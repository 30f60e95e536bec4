package depot.server.api;

import depot.server.http.HttpReply;
import depot.server.http.Router;
import java.io.InputStream;
import java.util.Objects;

/// `/openapi.json`. It is written by hand; `ApiIT` checks the routes and their replies against it.
public final class ApiDescription {
  private ApiDescription() {}

  public static void addTo(Router router) {
    router.get(
        "/openapi.json",
        _ -> {
          try (InputStream json = ApiDescription.class.getResourceAsStream("openapi.json")) {
            return HttpReply.of(
                200, "application/json", Objects.requireNonNull(json).readAllBytes());
          }
        });
  }
}
