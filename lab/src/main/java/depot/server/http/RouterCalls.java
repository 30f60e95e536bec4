package depot.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.RequestIntegrity;
import java.net.URLDecoder;
import java.net.http.HttpRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/// Lets the simulation call a node's routes without a socket.
public final class RouterCalls {
  private record Call(
      HttpRequest request, Map<String, String> values, byte[] content, BooleanSupplier callerIsGone)
      implements HttpCall {
    @Override
    public String path(String name) {
      return Objects.requireNonNull(values.get(name), name);
    }

    @Override
    public Optional<String> query(String name) {
      return Stream.ofNullable(request.uri().getRawQuery())
          .flatMap(query -> Arrays.stream(query.split("&", -1)))
          .filter(parameter -> parameter.startsWith(name + "="))
          .map(parameter -> URLDecoder.decode(parameter.substring(name.length() + 1), UTF_8))
          .findFirst();
    }

    @Override
    public List<String> queryNames() {
      return Stream.ofNullable(request.uri().getRawQuery())
          .flatMap(query -> Arrays.stream(query.split("&", -1)))
          .map(parameter -> parameter.split("=", 2)[0])
          .toList();
    }

    @Override
    public Optional<String> header(String name) {
      return request.headers().firstValue(name);
    }

    @Override
    public boolean isAdministrator() {
      return true;
    }

    @Override
    public byte[] body(int limitBytes) {
      return content.clone();
    }

    @Override
    public boolean clientDisconnected() {
      return callerIsGone.getAsBoolean();
    }

    @Override
    public void releaseBody() {}
  }

  private RouterCalls() {}

  public static HttpReply answer(
      Router router, HttpRequest request, byte[] body, BooleanSupplier callerIsGone) {
    Router.Match match = router.find(request.method(), Router.segments(request.uri().getPath()));
    HttpReply reply =
        Dispatcher.route(match, new Call(request, match.values(), body, callerIsGone));
    return router
        .identity()
        .map(identity -> reply.withHeader(RequestIntegrity.IDENTITY_HEADER, identity))
        .orElse(reply);
  }
}
