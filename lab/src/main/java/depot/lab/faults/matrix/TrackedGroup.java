package depot.lab.faults.matrix;

import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.ReplicaFiles;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.ratis.server.protocol.TermIndex;
import tools.jackson.databind.JsonNode;

/// A Raft group as one client knows it: what it has acknowledged, and the wrong answers it gave.
/// Each request is one attempt, and returns whether it was answered.
abstract sealed class TrackedGroup permits TrackedPartition, TrackedCatalog {
  private final String name;
  private final Queue<String> wrongAnswers = new ConcurrentLinkedQueue<>();

  TrackedGroup(String name) {
    this.name = name;
  }

  /// Adds an entry to the log.
  abstract boolean append(FaultyMachine via);

  /// Adds something that must never be lost.
  abstract boolean save(FaultyMachine via);

  /// Reads back what was acknowledged, and notes any difference.
  abstract boolean read(FaultyMachine via);

  /// Its part of `GET /v1/status`.
  abstract JsonNode statusIn(JsonNode clusterStatus);

  /// Checks what the checksums of the log and the checkpoint cannot show.
  abstract void verifyContent(ReplicaFiles replica) throws IOException;

  final String name() {
    return name;
  }

  /// Whether the status shows the machine's replica as caught up since its start.
  final boolean takesPart(FaultyMachine machine, JsonNode clusterStatus) {
    return statusIn(clusterStatus)
        .path("replicas")
        .valueStream()
        .anyMatch(copy ->
            copy.path("node").asString().equals(machine.id()) && copy.path("caughtUp").asBoolean());
  }

  final ReplicaFiles on(FaultyMachine machine) {
    return new ReplicaFiles(machine.disk(), name);
  }

  /// @throws IOException unless every disk holds a good copy, and all end at the same entry
  final void verifyCopies(List<FaultyMachine> machines) throws IOException {
    TermIndex expected = null;
    for (FaultyMachine machine : machines) {
      try {
        TermIndex last = on(machine).verify();
        verifyContent(on(machine));
        if (expected != null && !last.equals(expected)) {
          throw new IOException("its log ends at %s, another at %s".formatted(last, expected));
        }
        expected = last;
      } catch (IOException problem) {
        throw new IOException("on the disk of %s: %s".formatted(machine, problem), problem);
      }
    }
  }

  final void noteWrongAnswer(String what) {
    wrongAnswers.add(what);
  }

  final List<String> wrongAnswers() {
    return List.copyOf(wrongAnswers);
  }
}
