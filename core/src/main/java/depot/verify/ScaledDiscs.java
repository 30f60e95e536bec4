package depot.verify;

import static depot.verify.ReferenceGeometry.EARTH_RADIUS_METRES;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.DiscKernel;
import depot.plan.SolidDiscs;
import depot.verify.lemma.CoveringLemma;
import depot.verify.lemma.KernelTable;
import depot.verify.lemma.RadialSpline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// A certificate's solid discs, each with its kernel and its scale ρ.
///
/// On the sphere the lemma is applied in the azimuthal equidistant projection about the disc's
/// centre. Within the angle θ = (R + 1)ρ/E it stretches lengths by at most θ/sin θ, and ρ is the
/// scale at which a ball of radius L + δ, so stretched, just fits in a ball of radius ρ.
final class ScaledDiscs {
  /// The greatest sin θ that a disc may have.
  private static final double MAX_SINE = 0.5;

  /// A bound on the error of a kernel's computed value, for distances that are right to a part in
  /// 1e13. A kernel is of the order of 1.
  static final double KERNEL_ERROR = 1e-9;

  /// A disc that is out of range, or whose kernel is not proved.
  static final class InvalidDiscException extends Exception {
    InvalidDiscException(String message) {
      super(message);
    }
  }

  private final SolidDiscs discs;
  private final ReferenceGeometry geometry;
  private final RadialSpline[] kernels;
  private final double[] scales;

  /// @param threads for the proof of any kernels that the certificate brings with it
  ScaledDiscs(Certificate certificate, int threads) throws InvalidDiscException {
    discs = certificate.discs();
    geometry = new ReferenceGeometry(certificate.rows().space());
    // Files are checked as they are read, but a caller of the library can pass any coordinates.
    Optional<String> error =
        discs.isEmpty() || centres().space() == geometry.space()
            ? centres().firstError()
            : Optional.of("it is not of space " + geometry.space());
    if (error.isPresent()) {
      throw new InvalidDiscException("a disc's centre is invalid: " + error.get());
    }
    kernels = new RadialSpline[discs.count()];
    scales = new double[discs.count()];
    Map<Double, RadialSpline> bySize = new HashMap<>();
    for (DiscKernel kernel : provedKernels(discs.kernelTables(), threads)) {
      bySize.put(kernel.size(), RadialSpline.of(kernel));
    }
    for (int disc = 0; disc < discs.count(); disc++) {
      double size = discs.sizes()[disc];
      RadialSpline kernel = bySize.get(size);
      if (kernel == null) {
        throw new InvalidDiscException(
            "%s has the size %s, for which there is no kernel".formatted(name(disc), size));
      }
      kernels[disc] = kernel;
      scales[disc] = scale(disc, size, certificate.lowerBound() + hole(disc));
    }
  }

  int count() {
    return discs.count();
  }

  Points centres() {
    return discs.centres();
  }

  RadialSpline kernel(int disc) {
    return kernels[disc];
  }

  double scale(int disc) {
    return scales[disc];
  }

  double hole(int disc) {
    return discs.holes()[disc];
  }

  long weight(int disc) {
    return discs.weights()[disc];
  }

  /// The radius within which it claims that drops fill the area.
  double solidRadius(int disc) {
    return discs.sizes()[disc] * scales[disc];
  }

  /// The distance from which its kernel is zero. That is a little beyond (R + 1)ρ.
  double supportRadius(int disc) {
    return kernels[disc].end() * scales[disc];
  }

  double maxSupportRadius() {
    return IntStream.range(0, count()).mapToDouble(this::supportRadius).max().orElse(0);
  }

  String name(int disc) {
    return "the disc at " + Verifier.text(discs.centres(), disc);
  }

  /// The weight that new sites must take from the discs, rounded down. Fixed depots account for the
  /// rest.
  double totalWeight(@Nullable Points fixed) {
    Points depots = fixed == null ? Points.of(geometry.space()) : fixed;
    VantagePointTree.Search search =
        new VantagePointTree(geometry.vectors(depots), 2 * geometry.chordError())
        .new Search(geometry.vectors(centres()));
    double total = 0;
    for (int disc = 0; disc < count(); disc++) {
      double taken = 0;
      for (int depot : search.within(disc, geometry.chord(supportRadius(disc)))) {
        double distance = geometry.distance(centres(), disc, depots, depot);
        taken += kernels[disc].at(distance / scales[disc]) + KERNEL_ERROR;
      }
      total += weight(disc) * Math.max(0, 1 - taken);
    }
    return total * (1 - Math.ulp(1.0) * (count() + depots.size()));
  }

  private double scale(int disc, double size, double ballRadius) throws InvalidDiscException {
    boolean geo = geometry.space() == Space.GEO;
    double sine = (size + 1) * ballRadius / EARTH_RADIUS_METRES;
    if (geo
        ? sine > MAX_SINE
        : !(ballRadius >= ReferenceGeometry.MIN_LENGTH
            && ballRadius <= ReferenceGeometry.MAX_LENGTH)) {
      throw new InvalidDiscException(
          "%s is out of range: its size is %s, and the bound plus its hole is %s"
              .formatted(name(disc), size, ballRadius));
    }
    return geo ? EARTH_RADIUS_METRES * Math.asin(sine) / (size + 1) : ballRadius;
  }

  private static List<DiscKernel> provedKernels(@Nullable String kernelTables, int threads)
      throws InvalidDiscException {
    if (kernelTables == null) {
      return DiscKernel.PROVED;
    }
    List<KernelTable> tables;
    try {
      tables = KernelTable.parse(kernelTables);
    } catch (IllegalArgumentException e) {
      throw new InvalidDiscException("kernels.txt is malformed: " + e.getMessage());
    }
    for (KernelTable table : tables) {
      Optional<String> objection =
          DiscKernel.PROVED.contains(table.kernel())
              ? Optional.empty()
              : CoveringLemma.objection(table, threads);
      if (objection.isPresent()) {
        throw new InvalidDiscException(
            "the kernel of size %s in kernels.txt is not proved: %s"
                .formatted(table.kernel().size(), objection.get()));
      }
    }
    return tables.stream().map(KernelTable::kernel).toList();
  }
}
