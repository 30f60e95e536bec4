package depot.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.AdaptiveTimeout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CallLimitTest {
  private final AtomicLong nanos = new AtomicLong();
  private final AdaptiveTimeout timeouts = new AdaptiveTimeout(nanos::get);
  private Crowd crowd = Crowd.NONE;
  private final CallLimit limit = new CallLimit(timeouts, false, () -> crowd, nanos::get);

  @Test
  void aBurstOpensOneConnectionAndDoublesThemAsTheyAreMade() throws InterruptedException {
    for (int expected : List.of(1, 2, 4, 8)) {
      assertThat(burst("save")).hasSize(expected).allSatisfy(CallLimit.Call::noteConnected);
    }
  }

  @Test
  void idleConnectionsAreUsedAtOnceUntilTheyClose() throws InterruptedException {
    connected(3).forEach(call -> call.end(true));

    List<CallLimit.Call> again = burst("save");
    assertThat(again).hasSize(7);
    again.forEach(CallLimit.Call::noteConnected);
    again.forEach(call -> call.end(true));

    pass(CallLimit.IDLE_CONNECTION_LIFETIME.plusSeconds(1));
    assertThat(burst("save")).hasSize(1);
  }

  @Test
  void overdueCallsHoldBackTheirOwnMethodUntilATrialIsAnswered() throws InterruptedException {
    connected(2).forEach(CallLimit.Call::noteGivenUp);
    assertThat(burst("save")).isEmpty();
    assertThat(burst("ping")).hasSize(1);

    pass(Duration.ofSeconds(5));
    List<CallLimit.Call> trial = burst("save");
    assertThat(trial).hasSize(1);
    trial.getFirst().noteConnected();
    assertThat(burst("save")).isEmpty();

    trial.getFirst().end(true);
    assertThat(burst("save")).isNotEmpty();
  }

  @Test
  void slowHandshakesLengthenTheTimeoutsAndFailedOnesDoNot() throws InterruptedException {
    for (boolean connects : List.of(false, true)) {
      for (int attempt = 0; attempt < 3; attempt++) {
        CallLimit.Call call = burst("save").getFirst();
        pass(Duration.ofSeconds(2));
        if (connects) {
          call.noteConnected();
        }
        call.end(false);
      }
      assertThat(timeouts.stretch(Duration.ofSeconds(1))).hasSeconds(connects ? 8 : 1);
    }
  }

  @Test
  void aNodeOfACrowdHasOneHandshakeWithAHubHoweverLongItTakes() throws InterruptedException {
    crowd = new Crowd(3_000, Set.of(), false);
    CallLimit.Call first = burst("save").getFirst();
    pass(Duration.ofSeconds(5));

    assertThat(burst("save")).isEmpty();
    assertThat(burst("ping")).isEmpty();
    first.noteConnected();
    assertThat(burst("ping")).hasSize(1);
  }

  @Test
  void aNodeThatAHubKeepsRefusingKeepsToItsShare() throws InterruptedException {
    crowd = new Crowd(3_000, Set.of(), false);
    int attempts = 0;
    for (int tenth = 0; tenth < 10_000; tenth++) {
      for (CallLimit.Call refused : burst("method-" + tenth % 3)) {
        refused.end(false);
        attempts++;
      }
      pass(Duration.ofMillis(100));
    }

    assertThat(attempts).as("in 1,000 s").isBetween(120, 320);
  }

  @Test
  void underTlsAllMethodsTogetherHaveTwoHandshakesWithAPeer() throws InterruptedException {
    var tls = new CallLimit(timeouts, true, () -> Crowd.NONE, nanos::get);
    int begun = 0;
    for (int second = 0; second < 9; second++) {
      begun += tls.begin("method-" + second % 3, Timeouts.after(Duration.ZERO)).isPresent() ? 1 : 0;
      pass(Duration.ofSeconds(1));
    }

    assertThat(begun).isEqualTo(2);
  }

  private List<CallLimit.Call> connected(int bursts) throws InterruptedException {
    var calls = new ArrayList<CallLimit.Call>();
    for (int burst = 0; burst < bursts; burst++) {
      calls.addAll(burst("save"));
      calls.forEach(CallLimit.Call::noteConnected);
    }
    return calls;
  }

  /// Those of a hundred calls that may be sent at once.
  private List<CallLimit.Call> burst(String method) throws InterruptedException {
    var sent = new ArrayList<CallLimit.Call>();
    for (int call = 0; call < 100; call++) {
      limit.begin(method, Timeouts.after(Duration.ZERO)).ifPresent(sent::add);
    }
    return sent;
  }

  private void pass(Duration time) {
    nanos.addAndGet(time.toNanos());
  }
}
