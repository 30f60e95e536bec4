package depot.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.JsonValue;
import depot.formats.SettingsJson;
import depot.server.http.HttpReply;
import depot.server.http.Router;
import java.io.InputStream;
import java.util.Objects;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// `/openapi.json`. It is written by hand, except for a question's settings. `ApiIT` checks the
/// routes and their replies against it.
public final class ApiDescription {
  private ApiDescription() {}

  public static void addTo(Router router) {
    router.get(
        "/openapi.json",
        _ -> {
          try (InputStream json = ApiDescription.class.getResourceAsStream("openapi.json")) {
            JsonNode description =
                JsonValue.parse(Objects.requireNonNull(json).readAllBytes()).node();
            SettingsJson.describe(
                (ObjectNode) description.at("/components/schemas/Question/properties"));
            return HttpReply.of(
                200, "application/json", description.toPrettyString().getBytes(UTF_8));
          }
        });
  }
}
