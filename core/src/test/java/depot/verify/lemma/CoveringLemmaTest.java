package depot.verify.lemma;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.plan.DiscKernel;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

class CoveringLemmaTest {
  private static final int THREADS = Runtime.getRuntime().availableProcessors();

  @Test
  void theShippedKernelsAreThoseOfTheTables() throws IOException {
    List<KernelTable> tables = KernelTable.parse(tables());
    assertThat(tables.stream().map(KernelTable::kernel))
        .containsExactlyElementsOf(DiscKernel.PROVED);
    tables.forEach(table -> assertThat(CoveringLemma.objectionWithoutTriangles(table)).isEmpty());
  }

  /// Gains the machine proof of the lemma on which certificates with discs rest. Off, because it
  /// takes 990 processor seconds. Turn it on after changing a kernel or the prover; `.ci/run`
  /// always does. See journal/decisions/verifying-discs.md.
  @Test
  @EnabledIfSystemProperty(named = "depot.proveKernels", matches = "true")
  void theLemmaHoldsForEveryShippedKernel() throws IOException {
    for (KernelTable table : KernelTable.parse(tables())) {
      assertThat(CoveringLemma.objection(table, THREADS)).as("%s", table.kernel()).isEmpty();
    }
  }

  @Test
  void aKernelLoweredByTwoPercentIsRejected() throws IOException {
    for (KernelTable table : KernelTable.parse(lowered(tables(), "K"))) {
      assertThat(CoveringLemma.objection(table, THREADS).orElseThrow()).contains("step 5");
    }
  }

  @Test
  void itIsRejectedEvenIfTheVertexFunctionIsLoweredWithIt() throws IOException {
    KernelTable table = KernelTable.parse(lowered(lowered(tables(), "K"), "g")).getFirst();
    assertThat(TriangleCharges.objection(table, THREADS).orElseThrow()).contains("step 4");
  }

  @Test
  void malformedTablesAreRefused() throws IOException {
    String tables = tables();
    for (String text : List.of("", tables.substring(0, 3000), tables + tables, tables + " 7")) {
      assertThatIllegalArgumentException().isThrownBy(() -> KernelTable.parse(text));
    }
  }

  private static String lowered(String tables, String function) {
    return Pattern.compile("(?m)^" + function + " (.*)$")
        .matcher(tables)
        .replaceAll(line ->
            Stream.of(line.group(1).split(" "))
                .map(value -> String.valueOf(Long.parseLong(value) * 98 / 100))
                .collect(joining(" ", function + " ", "")));
  }

  private static String tables() throws IOException {
    try (InputStream in = CoveringLemmaTest.class.getResourceAsStream("kernels.txt")) {
      return new String(requireNonNull(in).readAllBytes(), UTF_8);
    }
  }
}
