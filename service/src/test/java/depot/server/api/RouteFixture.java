package depot.server.api;

import depot.server.http.Credentials;
import depot.server.http.HttpServer;
import depot.server.http.Router;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/// Some routes on a port, with no tokens.
public final class RouteFixture implements AutoCloseable {
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final HttpServer server;

  public RouteFixture(Consumer<Router> routes) throws IOException {
    var router = new Router();
    routes.accept(router);
    server =
        new HttpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new Credentials(Optional.empty(), Map.of()),
            Optional.empty(),
            router,
            new PrometheusRegistry());
  }

  public CompletableFuture<HttpResponse<String>> get(String path) {
    return client.sendAsync(request(path).build(), HttpResponse.BodyHandlers.ofString());
  }

  public CompletableFuture<HttpResponse<String>> putCsv(String path, String body) {
    return client.sendAsync(
        request(path)
            .header("Content-Type", "text/csv")
            .PUT(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  /// @param headers names and values in turn
  public CompletableFuture<HttpResponse<String>> postJson(
      String path, String body, String... headers) {
    return client.sendAsync(
        request(path)
            .header("Content-Type", "application/json")
            .headers(headers)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path));
  }

  @Override
  public void close() throws IOException {
    client.shutdownNow();
    server.close();
  }
}
