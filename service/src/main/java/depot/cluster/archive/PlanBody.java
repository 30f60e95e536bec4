package depot.cluster.archive;

import com.fasterxml.jackson.annotation.JsonProperty;
import depot.formats.CertificateHeader;
import depot.formats.PlanJson;
import depot.geometry.Points;
import depot.plan.Assignment;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.store.Digest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/// A plan as the archive stores and sends it, before it has an id.
///
/// ```
/// front: format u8 | length of the JSON i32 | the plan's JSON
/// back:  how many coordinates of candidate sites i32 | those f64...
///        | any assignment, as AssignmentCodec writes it
///        | for each smaller plan: the length of its certificate i32 | that certificate
///        | the certificate, as CertificateCodec writes it
/// ```
///
/// The back can be a hundred times the front, and most readers want only the front. So each has its
/// own checksum, and the two together are the body's key, so any file or reply can be verified
/// against the key alone.
///
/// @param bytes both parts, or the front alone
record PlanBody(byte[] bytes) {
  static final int PREFIX_BYTES = 1 + Integer.BYTES;

  private static final byte FORMAT = 2;
  private static final int DIGEST_BYTES = 16;
  private static final Pattern KEY = Pattern.compile("[0-9a-f]{64}");

  /// How much of a body is wanted.
  enum Extent {
    @JsonProperty("front")
    FRONT,
    @JsonProperty("whole")
    WHOLE
  }

  static PlanBody of(Plan plan) {
    byte[] json = PlanJson.write(plan);
    return of(
        ByteBuffer.allocate(PREFIX_BYTES + json.length)
            .put(FORMAT)
            .putInt(json.length)
            .put(json)
            .array(),
        back(
            plan.question(),
            plan.details(Assignment.class).map(AssignmentCodec::bytes).orElse(new byte[0]),
            plan.smallerPlans().stream().map(Plan::certificate).toList(),
            plan.certificate()));
  }

  static PlanBody of(byte[] front, byte[] back) {
    return new PlanBody(
        ByteBuffer.allocate(front.length + back.length).put(front).put(back).array());
  }

  static byte[] back(Question question, List<Certificate> ofSmallerPlans, Certificate certificate) {
    return back(question, new byte[0], ofSmallerPlans, certificate);
  }

  private static byte[] back(
      Question question,
      byte[] assignment,
      List<Certificate> ofSmallerPlans,
      Certificate certificate) {
    double[] candidates =
        question.siting() instanceof Siting.Among among
            ? among.candidates().coordinates()
            : new double[0];
    var bytes =
        ByteBuffer.allocate(
            Integer.BYTES
                + Double.BYTES * candidates.length
                + assignment.length
                + ofSmallerPlans.stream()
                    .mapToInt(it -> Integer.BYTES + CertificateCodec.sizeBytes(it))
                    .sum()
                + CertificateCodec.sizeBytes(certificate));
    bytes.putInt(candidates.length);
    Arrays.stream(candidates).forEachOrdered(bytes::putDouble);
    bytes.put(assignment);
    for (Certificate smaller : ofSmallerPlans) {
      bytes.putInt(CertificateCodec.sizeBytes(smaller));
      CertificateCodec.write(smaller, bytes);
    }
    CertificateCodec.write(certificate, bytes);
    return bytes.array();
  }

  /// The second half of the key of any body with this back.
  static String digestOfBack(byte[] back) {
    return new PlanBody(back).digest(0, back.length);
  }

  static String digestOfBack(String key) {
    return requireKey(key).substring(2 * DIGEST_BYTES);
  }

  static boolean isKey(String key) {
    return KEY.matcher(key).matches();
  }

  static String requireKey(String key) {
    if (!isKey(key)) {
      throw new IllegalArgumentException("'%s' is not the key of a body".formatted(key));
    }
    return key;
  }

  /// Where the front ends, according to a prefix that may be damaged: never beyond `available`.
  static int frontLength(byte[] prefix, long available) {
    long claimed =
        prefix.length < PREFIX_BYTES ? 0 : PREFIX_BYTES + (long) ByteBuffer.wrap(prefix).getInt(1);
    return Math.clamp(claimed, 0, (int) Math.min(available, Integer.MAX_VALUE));
  }

  String key() {
    return digest(0, frontLength()) + digest(frontLength(), bytes.length);
  }

  boolean matches(String key, Extent extent) {
    return switch (extent) {
      case FRONT -> frontLength() == bytes.length && key.startsWith(digest(0, bytes.length));
      case WHOLE -> key.equals(key());
    };
  }

  /// The plan of a body that has been checked. From the front alone its certificate has no rows, it
  /// has no assignment, and its own sites stand in for any candidates.
  Plan plan() {
    var back = ByteBuffer.wrap(bytes).position(frontLength());
    if (back.hasRemaining()) {
      int candidateBytes = Double.BYTES * candidateCoordinates(back);
      back.position(back.position() + candidateBytes);
    }
    Optional<ByteBuffer> assignment = AssignmentCodec.take(back);
    Plan plan = PlanJson.read(json(), header -> nextCertificate(header, back), this::candidates);
    return assignment
        .map(rows ->
            plan.toBuilder().addDetails(List.of(AssignmentCodec.read(rows, plan.space()))).build())
        .orElse(plan);
  }

  /// The plan's JSON, in which the id is 0.
  byte[] json() {
    if (frontLength() < PREFIX_BYTES || bytes[0] != FORMAT) {
      throw new IllegalArgumentException(
          "%s bytes that are no body in format %s".formatted(bytes.length, FORMAT));
    }
    return Arrays.copyOfRange(bytes, PREFIX_BYTES, frontLength());
  }

  private Points candidates(Points sites) {
    var back = ByteBuffer.wrap(bytes).position(frontLength());
    if (!back.hasRemaining()) {
      return sites;
    }
    var coordinates = new double[candidateCoordinates(back)];
    back.asDoubleBuffer().get(coordinates);
    return new Points(sites.space(), coordinates);
  }

  private static int candidateCoordinates(ByteBuffer back) {
    int count = back.remaining() < Integer.BYTES ? -1 : back.getInt();
    if (count < 0 || count > back.remaining() / Double.BYTES) {
      throw new IllegalArgumentException(
          "%s coordinates in %s bytes".formatted(count, back.remaining()));
    }
    return count;
  }

  private Certificate nextCertificate(CertificateHeader header, ByteBuffer back) {
    if (frontLength() == bytes.length) {
      return header.withoutRows();
    }
    if (header.smallerK() == 0) {
      return CertificateCodec.read(header, back);
    }
    int length = back.remaining() < Integer.BYTES ? -1 : back.getInt();
    if (length < 0 || length > back.remaining()) {
      throw new IllegalArgumentException(
          "a certificate of %s bytes in %s".formatted(length, back.remaining()));
    }
    ByteBuffer own = back.slice(back.position(), length);
    back.position(back.position() + length);
    return CertificateCodec.read(header, own);
  }

  int frontLength() {
    return frontLength(bytes, bytes.length);
  }

  private String digest(int from, int to) {
    var sha = Digest.sha256();
    sha.update(bytes, from, to - from);
    return HexFormat.of().formatHex(sha.digest(), 0, DIGEST_BYTES);
  }
}
