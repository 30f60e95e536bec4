package depot.cluster.archive;

import depot.cluster.FormatSamples;
import depot.formats.CertificateHeader;
import depot.geometry.Space;
import depot.plan.Assignment;
import depot.plan.Certificate;
import depot.plan.Question;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class ArchiveFormatTest {
  @Test
  void everySampleIsReadAndWrittenBackUnchanged() throws IOException {
    FormatSamples.checkJson("archive entry", PlanChainCommand.class);
    FormatSamples.checkJson("records entry", RecordCommand.class);
    FormatSamples.checkJson("archive reply", PlanChainReply.class);
    FormatSamples.checkCodec("stored plans", PlanBodyClient.Stored.class);
    FormatSamples.checkCodec("body request", PlanBodyClient.BodyRequest.class);
    FormatSamples.checkBinary(
        "assignment",
        Assignment.class,
        bytes ->
            AssignmentCodec.read(
                AssignmentCodec.take(ByteBuffer.wrap(bytes)).orElseThrow(), Space.GEO),
        AssignmentCodec::bytes);
    FormatSamples.checkBinary(
        "priced boxes",
        Certificate.class,
        bytes ->
            CertificateCodec.read(
                new CertificateHeader(Space.GEO, 1, Certificate.Centres.ANYWHERE, 0, false, 0),
                ByteBuffer.wrap(bytes)),
        certificate -> {
          var bytes = ByteBuffer.allocate(CertificateCodec.sizeBytes(certificate));
          CertificateCodec.write(certificate, bytes);
          return bytes.array();
        });
    FormatSamples.checkJson("question kinds", Question.Kind[].class);
    FormatSamples.check(
        "archive checkpoint",
        PlanChain.class,
        saved -> {
          var chain = new PlanChain();
          chain.restore(saved);
          return chain;
        },
        PlanChain::save);
  }
}
