package depot.formats;

import depot.geometry.Space;
import depot.plan.Certificate;

/// What `plan.json` says of a certificate whose rows are kept elsewhere.
///
/// @param discs how many solid discs it has
/// @param ownKernels whether their kernels are in `kernels.txt`
public record CertificateHeader(
    Space space, double lowerBound, Certificate.Centres centres, int discs, boolean ownKernels) {
  public CertificateHeader {
    if (discs < 0) {
      throw new IllegalArgumentException("certificate.discs is " + discs);
    }
  }
}
