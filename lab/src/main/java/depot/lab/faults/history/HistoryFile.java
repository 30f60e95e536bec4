package depot.lab.faults.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.json.JsonMapper;

/// A history as compressed JSON. Retries and readers repeat the same long bodies, so each is stored
/// once, and an exchange holds its place in that list.
public final class HistoryFile {
  private record Stored(History history, List<String> bodies) {}

  private HistoryFile() {}

  public static void write(History history, Path file) throws IOException {
    Map<String, String> places = new LinkedHashMap<>();
    var exchanges = new ArrayList<HttpExchangeRecord>();
    for (HttpExchangeRecord exchange : history.exchanges()) {
      exchanges.add(
          exchange.withBodies(
              places.computeIfAbsent(exchange.request(), _ -> Integer.toString(places.size())),
              places.computeIfAbsent(exchange.response(), _ -> Integer.toString(places.size()))));
    }
    try (var out = new GZIPOutputStream(Files.newOutputStream(file), 1 << 16)) {
      var stored = new Stored(history.withExchanges(exchanges), List.copyOf(places.keySet()));
      JsonMapper.shared().writeValue(out, stored);
    }
  }

  public static History read(Path file) throws IOException {
    try (var in = new GZIPInputStream(Files.newInputStream(file), 1 << 16)) {
      Stored stored = JsonMapper.shared().readValue(in, Stored.class);
      return stored.history.withExchanges(
          stored.history.exchanges().stream()
              .map(exchange ->
                  exchange.withBodies(
                      stored.bodies.get(Integer.parseInt(exchange.request())),
                      stored.bodies.get(Integer.parseInt(exchange.response()))))
              .toList());
    }
  }
}
