package depot.verify;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.plan.SuspectSite;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/// Checks every statement of a plan against the raw drops, of which it keeps few. That includes the
/// plans for any smaller values of k. The drops cannot show how a plan was made: its id, times,
/// steps and versions, its sites' labels, or the sites of an earlier plan.
///
/// Give it all the drops, in any order and from any number of threads, and then call [#finish].
///
/// Several verifiers of one plan can each take a *share* of the drops. Each ends its passes with
/// [#writeBorderDrops], and then calls [#writeShare]. One more joins them: it reads every share,
/// then every share's border drops, once for each of its own passes, and finishes.
public final class Verifier {
  /// A closed ball lies in any larger open one. This factor is far above the rounding error.
  private static final double OPEN_BALL_FACTOR = 1 + 1e-9;

  private final Plan plan;
  private final ReferenceScope scope;
  private final ClaimedDrops certificateRows;
  private final ClaimedDrops sitesAtDrops;
  private final CoverageCheck coverage;
  private final CertificateCheck certificate;

  /// One for each of the question's rules, in their order.
  private final List<RuleCheck> rules;

  /// One for each of the plan's smaller values of k.
  private final List<Verifier> smaller;

  private boolean inFirstPass = true;

  /// In a later pass, whether this plan's own discs need it.
  private boolean discsNeedPass;

  /// A verifier for one pass. It keeps drops until they fill the certificate's solid discs, however
  /// many that takes.
  public Verifier(Plan plan) {
    this(plan, Long.MAX_VALUE);
  }

  /// A verifier that keeps about this many bytes of drops at most, and so may need [more
  /// passes][#beginAnotherPass].
  public Verifier(Plan plan, long maxDiscBytes) {
    this(plan, maxDiscBytes, Math.max(1, plansWithDiscs(plan)));
  }

  private static long plansWithDiscs(Plan plan) {
    return plan.forEachK().stream().filter(one -> !one.certificate().discs().isEmpty()).count();
  }

  private Verifier(Plan plan, long allDiscBytes, long plansWithDiscs) {
    this.plan = plan;
    long maxDiscBytes = allDiscBytes / plansWithDiscs;
    smaller =
        plan.smallerPlans().stream()
            .map(one -> new Verifier(one, allDiscBytes, plansWithDiscs))
            .toList();
    coverage = new CoverageCheck(plan);

    scope = new ReferenceScope(plan.question().scope());
    rules = plan.question().rules().all().stream().map(rule -> RuleCheck.of(rule, plan)).toList();
    Points none = Points.of(plan.space());
    boolean checkedByRule = rules.stream().anyMatch(RuleCheck::ownsCertificate);
    certificate =
        checkedByRule
            ? new CertificateCheck(Certificate.none(plan.space()), 0, Siting.ANYWHERE, null)
            : certificateCheck(plan, maxDiscBytes);
    certificateRows = new ClaimedDrops(checkedByRule ? none : plan.certificate().rows());
    sitesAtDrops =
        new ClaimedDrops(
            plan.question().siting() instanceof Siting.AtDrops ? plan.newSites() : none);
  }

  /// Takes some drops of a partition, one at each point.
  public void accept(int partition, Points drops) {
    accept(partition, Drops.of(drops));
  }

  /// Takes some drops of a partition.
  public void accept(int partition, Drops rows) {
    accept(partition, OrderedDrops.of(rows));
  }

  /// Takes some drops of a partition, which other verifiers may be given too.
  public void accept(int partition, OrderedDrops rows) {
    smaller.forEach(one -> one.accept(partition, rows));
    if (!includes(partition, rows.places)) {
      return;
    }
    if (!inFirstPass) {
      if (discsNeedPass) {
        certificate.acceptForDiscs(scope.select(rows));
      }
      return;
    }
    OrderedDrops kept = rules.getFirst().withoutLeftOut(scope.select(rows));
    coverage.addLeftOut(partition, rows.count() - kept.count());
    coverage.addDrops(partition, kept.count());
    certificate.acceptAsCentres(kept.places);
    certificate.acceptForDiscs(kept);
    var inScope = new RuleCheck.DropsInScope(partition, kept);
    rules.forEach(rule -> rule.accept(inScope));
    certificateRows.markSeen(kept);
    sitesAtDrops.markSeen(kept);
  }

  /// After a pass over all the drops, says whether to give them all again before [#finish]. They
  /// are not counted again, and only fill the discs for which there was no room.
  public boolean beginAnotherPass() {
    inFirstPass = false;
    discsNeedPass = certificate.beginAnotherPass();
    boolean needed = discsNeedPass;
    for (Verifier one : smaller) {
      needed |= one.beginAnotherPass();
    }
    return needed;
  }

  /// Ends a share's pass, in place of [#beginAnotherPass], and says whether it needs another. It
  /// writes the drops that may fill some part of a solid disc only together with those of other
  /// shares. All passes must write to the same output.
  public boolean writeBorderDrops(DataOutput out) throws IOException {
    boolean needed = false;
    for (Verifier one : forEachK()) {
      DiscSolidityCheck discs = one.certificate.solidity();
      if (discs != null) {
        boolean wasRead = one.inFirstPass || one.discsNeedPass;
        one.discsNeedPass = discs.writeBorderDrops(wasRead, out);
      }
      one.inFirstPass = false;
      needed |= one.discsNeedPass;
    }
    out.writeBoolean(needed);
    return needed;
  }

  /// After a share's last pass, writes all else that it has learnt from its drops.
  public void writeShare(DataOutput out) throws IOException {
    for (Verifier one : forEachK()) {
      one.scope.writeShare(out);
      one.coverage.writeShare(out);
      one.certificateRows.writeShare(out);
      one.sitesAtDrops.writeShare(out);
      one.certificate.writeShare(out);
      for (RuleCheck rule : one.rules) {
        rule.writeShare(out);
      }
    }
  }

  /// Adds a share of the same plan. Call it from one thread, and before giving any drops.
  public void readShare(DataInput in) throws IOException {
    for (Verifier one : forEachK()) {
      one.scope.readShare(in);
      one.coverage.readShare(in);
      one.certificateRows.readShare(in);
      one.sitesAtDrops.readShare(in);
      one.certificate.readShare(in);
      for (RuleCheck rule : one.rules) {
        rule.readShare(in);
      }
    }
  }

  /// Takes the border drops of all of a share's passes. Safe for any number of threads.
  public void readBorderDrops(DataInput in) throws IOException {
    do {
      for (Verifier one : forEachK()) {
        DiscSolidityCheck discs = one.certificate.solidity();
        if (discs != null) {
          discs.readBorderDrops(one.inFirstPass || one.discsNeedPass, in);
        }
      }
    } while (in.readBoolean());
  }

  private List<Verifier> forEachK() {
    return Stream.concat(Stream.of(this), smaller.stream().flatMap(one -> one.forEachK().stream()))
        .toList();
  }

  /// @param partitions all that exist, empty or not; the plan must cover each in its scope, or say
  ///   it is missing
  /// @param threads for the check of the certificate
  public VerificationResult finish(Set<Integer> partitions, int threads) {
    var errors = new VerificationErrors();
    scope.report(errors);
    coverage.report(partitions, errors);
    rules.forEach(rule -> rule.report(errors));
    sitesAtDrops
        .unmatched()
        .forEach(site ->
            errors.require(
                false, "the site at %s is not at a covered drop", text(plan.newSites(), site)));
    checkRows(errors);
    new QuestionConformanceCheck(plan).report(errors);
    certificate.objections(threads).forEach(objection -> errors.require(false, "%s", objection));
    var faults = new ArrayList<>(errors.lines());
    for (Verifier one : smaller) {
      one.finish(partitions, threads)
          .faults()
          .forEach(fault -> faults.add("for k = %s, %s".formatted(one.plan.k(), fault)));
    }
    return new VerificationResult(
        coverage.dropCounts().values().stream().mapToLong(drops -> drops).sum(),
        rules.getFirst().radius(),
        faults);
  }

  /// After the last drop: the statements about an earlier cut than the plan's. They are faults
  /// unless its drops [may have grown][#dropsMayHaveGrown].
  public List<String> unconfirmed() {
    var errors = new VerificationErrors();
    rules.forEach(rule -> rule.reportUnconfirmed(errors));
    return errors.lines();
  }

  /// A plan over files is published as it is issued, and a cluster's only after a commit.
  public boolean dropsMayHaveGrown() {
    return plan.publishedAt() != null && !plan.issuedAt().equals(plan.publishedAt());
  }

  /// The errors in the suspects that a plan's document lists. They follow from the plan, so it does
  /// not hold them, and checking them needs no drops.
  public static List<String> checkSuspects(Plan plan, List<SuspectSite> stated) {
    var errors = new VerificationErrors();
    new SuspectCheck(plan, stated).report(errors);
    return errors.lines();
  }

  /// A radius needs m sites if every m − 1 sites leave some drop beyond it, so that claim is
  /// checked as a lower bound for k = m − 1.
  static CertificateCheck certificateCheck(Plan plan) {
    return certificateCheck(plan, Long.MAX_VALUE);
  }

  private static CertificateCheck certificateCheck(Plan plan, long maxDiscBytes) {
    Question question = plan.question();
    return new CertificateCheck(
        claimOf(plan), sitesRuledOut(plan), question.siting(), question.fixed(), maxDiscBytes);
  }

  /// The plan's certificate, with the radius that it must show to be out of reach.
  static Certificate claimOf(Plan plan) {
    Question question = plan.question();
    Certificate stated = plan.certificate();
    return switch (question.kind()) {
      case PLAN -> stated;
      case FEWEST ->
          stated.withBound(plan.leastSites() > 0 ? question.radius() * OPEN_BALL_FACTOR : 0);
      case SCORE -> stated.withBound(0);
    };
  }

  /// The number of new sites for which it must show that.
  static int sitesRuledOut(Plan plan) {
    return plan.question().kind() == Question.Kind.FEWEST
        ? plan.leastSites() - 1
        : plan.question().k();
  }

  static String text(Points points, int point) {
    return Arrays.toString(points.at(point));
  }

  /// Whether the plan covers the partition that these places are from.
  private boolean includes(int partition, Points places) {
    if (places.space() != plan.space()) {
      throw new IllegalArgumentException(
          "partition %s is of space %s, but the plan is of space %s"
              .formatted(partition, places.space(), plan.space()));
    }
    return coverage.includes(partition);
  }

  private void checkRows(VerificationErrors errors) {
    Points rows = plan.certificate().rows();
    errors.require(
        rows.space() == plan.space(),
        "the certificate is of space %s, but the plan is of space %s",
        rows.space(),
        plan.space());
    certificateRows
        .unmatched()
        .forEach(row ->
            errors.require(
                false, "the certificate's row %s is not a covered drop", text(rows, row)));
  }
}
