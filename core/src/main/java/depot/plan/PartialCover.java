package depot.plan;

import depot.geometry.Weights;
import java.math.BigDecimal;
import java.util.List;

/// Lets some of the drops' weight lie beyond the radius, which is then the least distance at which
/// the sites manage that. Every drop still belongs to its nearest site. No factor is guaranteed
/// beforehand: a plan has only the one that it proves.
///
/// @param share of the weight that must be within the radius: 0.99 for 99%
/// @param leaveOut the [weight][Weights] that may lie beyond it, in thousandths, if the share is 1
public record PartialCover(double share, long leaveOut) implements ServiceRule {
  private static final String SHARES =
      "a percentage above 0% and up to 100%, such as 99.9%, or that share, such as 0.999";
  private static final String WEIGHTS = "0, or " + Weights.RULE;

  /// What a plan says under this rule.
  ///
  /// @param factorGuaranteed whether a factor was promised beforehand
  /// @param beyond the drops that are farther than the radius from every site
  public record Outcome(boolean factorGuaranteed, Beyond beyond) implements ServiceRule.Details {}

  /// The drops beyond a plan's radius.
  ///
  /// @param drops how many they are
  /// @param weight what they weigh
  /// @param sites the sites that are nearest to some of them, the greatest weight first
  public record Beyond(long drops, BigDecimal weight, List<NearSite> sites) {
    /// Copies the sites.
    public Beyond {
      sites = List.copyOf(sites);
    }
  }

  /// The drops beyond the radius that have one nearest site.
  ///
  /// @param site its index among the plan's sites
  /// @param drops how many they are
  /// @param weight what they weigh
  public record NearSite(int site, long drops, BigDecimal weight) {}

  /// Checks that it has a share or a weight, in range.
  public PartialCover {
    Arguments.require(share > 0 && share <= 1, "cover", share, SHARES);
    Arguments.require(
        leaveOut >= 0 && leaveOut <= Weights.MAX, "leaveOut", Weights.decimal(leaveOut), WEIGHTS);
    Arguments.refuse(share < 1 && leaveOut > 0, "give only one of cover and leaveOut");
  }

  /// Covers this share of the weight, such as 0.99.
  public static PartialCover ofShare(double share) {
    return new PartialCover(share, 0);
  }

  /// Reads a percentage such as `99.9%`, or a share such as `0.999`.
  public static PartialCover parseShare(String text) {
    double share = Arguments.share(text);
    Arguments.require(share > 0 && share <= 1, "cover", text, SHARES);
    return ofShare(share);
  }

  /// Leaves out at most this weight, which for drops without weights is their number.
  public static PartialCover leavingOut(double weight) {
    long thousandths = Weights.thousandths(weight);
    Arguments.require(thousandths > 0 || weight == 0, "leaveOut", weight, WEIGHTS);
    return new PartialCover(1, thousandths);
  }

  @Override
  public String name() {
    return "cover";
  }

  @Override
  public int formatLevel() {
    return FormatLevel.RELEASE_0_2;
  }

  @Override
  public boolean definesRadius() {
    return true;
  }

  @Override
  public void requireBuiltFor(Question question) {
    Arguments.refuse(question.oneRound(), "cover and leaveOut cannot be combined with one round");
    Arguments.refuse(
        question.maxMoved() < Question.MAX_SITES,
        "cover and leaveOut cannot be combined with maxMoved");
  }
}
