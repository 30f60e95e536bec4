package depot.plan;

/// Lets the radius exceed the best that was found by a share, to lower the mean distance from a
/// drop to its nearest site. The guaranteed factor still holds, and a plan's radius and factor are
/// those of the sites that it returns.
///
/// @param share 0.05 for 5%
public record ShorterTrips(double share) implements ServiceRule {
  private static final String RANGE =
      "a percentage from 0% to under 100%, such as 5%, or that share, such as 0.05";

  /// Checks the share.
  public ShorterTrips {
    Arguments.require(share >= 0 && share < 1, "shortenTrips", share, RANGE);
  }

  /// Reads a percentage such as `5%`, or a share such as `0.05`.
  public static ShorterTrips parse(String text) {
    double share = Arguments.share(text);
    Arguments.require(share < 1, "shortenTrips", text, RANGE);
    return new ShorterTrips(share);
  }

  @Override
  public String name() {
    return "shortenTrips";
  }

  @Override
  public int formatLevel() {
    return FormatLevel.RELEASE_0_2;
  }

  @Override
  public boolean definesRadius() {
    return false;
  }

  @Override
  public void requireBuiltFor(Question question) {
    Arguments.refuse(
        question.kind() != Question.Kind.PLAN || question.oneRound(),
        "shortenTrips needs a number of sites; it cannot be combined with a radius, a score or one round");
  }
}
