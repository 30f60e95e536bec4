package depot.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.plan.Question;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DemoCommandTest {
  @ParameterizedTest
  @CsvSource({"503, 2, 3, true", "503, 99, 5, false", "422, 1, 1, false"})
  void itAsksAgainWithMoreSecondsOnlyAfterA503AndSaysSo(
      int status, int refusals, int questions, boolean answered) throws IOException {
    var seconds = new ArrayList<Double>();
    var notes = new ArrayList<String>();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", call -> call.sendResponseHeaders(status, -1));
    node.start();
    try (var connection =
        ClusterConnection.to(URI.create("http://127.0.0.1:" + node.getAddress().getPort()))) {
      DemoCommand.Asker<?> cluster =
          question -> {
            seconds.add(question.seconds());
            return seconds.size() > refusals
                ? "a plan"
                : connection.send(ApiRequest.get("/").retryingOnly(_ -> false));
          };

      Throwable failure =
          catchThrowable(
              () -> DemoCommand.askUntilAnswered(Question.of(3, 1), cluster, notes::add));

      assertThat(failure == null).as("%s", failure).isEqualTo(answered);
      assertThat(seconds).hasSize(questions).isSorted().doesNotHaveDuplicates();
      assertThat(notes).hasSize(questions - 1);
    } finally {
      node.stop(0);
    }
  }
}
