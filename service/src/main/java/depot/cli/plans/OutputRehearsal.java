package depot.cli.plans;

import depot.cli.common.PlanSummaryText;
import depot.formats.CertificateCsv;
import depot.formats.PlanJson;
import depot.formats.SiteFormats;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.Question;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.query.WarmUpDropSource;
import depot.runtime.Threads;
import depot.search.Deadline;
import depot.web.MapPage;
import java.nio.ByteBuffer;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.InstantSource;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import javax.crypto.Cipher;
import javax.crypto.KeyGenerator;
import javax.crypto.SecretKey;
import tools.jackson.databind.node.NullNode;

/// While a command waits for a cluster's plan, this reads and formats a made-up one in memory. In a
/// new JVM the real plan would otherwise take over a second longer to reach its files.
final class OutputRehearsal implements AutoCloseable {
  /// A shorter wait would end before the rehearsal had gained anything.
  private static final double MIN_WAIT_SECONDS = 2;

  private static final int SITES = 200;
  private static final int ROWS = 50_000;
  private static final int ROUNDS = 4;
  private static final int RECORDS = 10_000;
  private static final int RECORD_BYTES = 16_384;

  private volatile boolean closed;

  OutputRehearsal(Space space, double waitSeconds) {
    if (waitSeconds >= MIN_WAIT_SECONDS) {
      Threads.daemon("output-rehearsal").start(() -> run(space));
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  private void run(Space space) {
    rehearseDecryption();
    PlanOutcome outcome =
        new Planner(new WarmUpDropSource(space), PlanPublisher.ALONE, InstantSource.system(), 0)
            .answer(
                Question.of(SITES, 0).withThreads(1),
                Deadline.after(0, System::nanoTime).orWhen(() -> closed),
                null,
                _ -> {});
    for (int round = 0;
        round < ROUNDS && !closed && outcome instanceof PlanOutcome.Issued(Plan plan);
        round++) {
      rehearse(withManyRows(plan));
    }
  }

  /// Only compiled code uses the processor's instructions for TLS and for a reply's digest.
  private void rehearseDecryption() {
    try {
      SecretKey key = KeyGenerator.getInstance("AES").generateKey();
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(Cipher.ENCRYPT_MODE, key);
      AlgorithmParameters nonce = cipher.getParameters();
      byte[] sealed = cipher.doFinal(new byte[RECORD_BYTES]);
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      ByteBuffer plain = ByteBuffer.allocate(RECORD_BYTES);
      for (int record = 0; record < RECORDS && !closed; record++) {
        cipher.init(Cipher.DECRYPT_MODE, key, nonce);
        cipher.doFinal(ByteBuffer.wrap(sealed), plain.clear());
        digest.update(plain.flip());
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM and SHA-256", e);
    }
  }

  private static Plan withManyRows(Plan plan) {
    Certificate few = plan.certificate();
    int[] repeated = IntStream.range(0, ROWS).map(row -> row % few.rows().size()).toArray();
    return plan.toBuilder()
        .certificate(
            new Certificate(
                few.rows().select(repeated),
                LongStream.rangeClosed(1, ROWS).toArray(),
                few.lowerBound()))
        .build();
  }

  private static void rehearse(Plan written) {
    Map<String, byte[]> files = CertificateCsv.files(written.certificate());
    Plan plan =
        PlanJson.read(PlanJson.write(written), name -> Objects.requireNonNull(files.get(name)));
    var _ = PlanSummaryText.of(plan);
    var _ = MapPage.standalone(plan, NullNode.getInstance());
    var _ = SiteFormats.csv(plan);
    if (plan.space() == Space.GEO) {
      var _ = SiteFormats.geoJson(plan);
    }
  }
}
