package depot.cluster.jobs;

import depot.cluster.archive.CertificateCodec;
import depot.cluster.rpc.HeaderAndPayload;
import depot.cluster.rpc.MessageCodec;
import depot.formats.CertificateHeader;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.planner.SearchDraft;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// What a planner sends its standby: a draft, less the parts that the standby has already. The
/// certificate may be megabytes and seldom changes, while the sites are small and often do.
///
/// ```
/// header | the sites' coordinates f64... | the spare sites' f64... | the certificate
/// ```
///
/// @param proofId names one certificate together with the cut on which it holds
/// @param secondsLeft of the plan's time
record DraftUpdate(
    Standby.Key key,
    String proofId,
    double secondsLeft,
    Optional<Sites> sites,
    Optional<Proof> proof) {
  static final MessageCodec<DraftUpdate> CODEC =
      MessageCodec.packed(Header.class).as(DraftUpdate::unpack, DraftUpdate::pack);

  record Sites(Points placed, double radius, Points spare) {
    static Sites of(SearchDraft draft) {
      return new Sites(draft.sites(), draft.radius(), draft.spareSites());
    }

    int sizeBytes() {
      return Double.BYTES * (placed.coordinates().length + spare.coordinates().length);
    }
  }

  record Proof(Coverage cut, Certificate certificate) {
    static Proof of(SearchDraft draft) {
      return new Proof(draft.cut(), draft.certificate());
    }

    int sizeBytes() {
      return CertificateCodec.sizeBytes(certificate);
    }
  }

  record Header(
      Standby.Key key,
      String proofId,
      double secondsLeft,
      @Nullable SitesHeader sites,
      @Nullable ProofHeader proof) {}

  record SitesHeader(Space space, int placed, double radius, int spare) {}

  record ProofHeader(
      Coverage cut, Space space, double lowerBound, Certificate.Centres centres, int discs) {}

  int sizeBytes() {
    return sites.map(Sites::sizeBytes).orElse(0) + proof.map(Proof::sizeBytes).orElse(0);
  }

  private HeaderAndPayload<Header> pack() {
    return HeaderAndPayload.of(header(), payload());
  }

  ByteBuffer payload() {
    var payload = ByteBuffer.allocate(sizeBytes());
    sites.ifPresent(it -> CertificateCodec.writePoints(it.placed().concat(it.spare()), payload));
    proof.ifPresent(it -> CertificateCodec.write(it.certificate(), payload));
    return payload.flip();
  }

  Header header() {
    SitesHeader sitesHeader = null;
    if (sites.orElse(null) instanceof Sites(Points placed, double radius, Points spare)) {
      sitesHeader = new SitesHeader(placed.space(), placed.size(), radius, spare.size());
    }
    ProofHeader proofHeader = null;
    if (proof.orElse(null) instanceof Proof(Coverage cut, Certificate it)) {
      proofHeader =
          new ProofHeader(
              cut, it.rows().space(), it.lowerBound(), it.centres(), it.discs().count());
    }
    return new Header(key, proofId, secondsLeft, sitesHeader, proofHeader);
  }

  private static DraftUpdate unpack(HeaderAndPayload<Header> message) {
    return read(message.header(), message.payload());
  }

  static DraftUpdate read(Header header, ByteBuffer in) {
    Optional<Sites> sites =
        Optional.ofNullable(header.sites())
            .map(it ->
                new Sites(
                    CertificateCodec.readPoints(in, it.space(), it.placed()),
                    it.radius(),
                    CertificateCodec.readPoints(in, it.space(), it.spare())));
    Optional<Proof> proof =
        Optional.ofNullable(header.proof())
            .map(it -> {
              var certificate =
                  new CertificateHeader(
                      it.space(), it.lowerBound(), it.centres(), it.discs(), false, 0);
              return new Proof(it.cut(), CertificateCodec.read(certificate, in));
            });
    return new DraftUpdate(header.key(), header.proofId(), header.secondsLeft(), sites, proof);
  }
}
