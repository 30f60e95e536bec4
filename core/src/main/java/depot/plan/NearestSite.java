package depot.plan;

/// Every drop is served by the site that is nearest in a straight line, and the radius is the
/// longest of those distances. It is the rule of a question that states no other.
public record NearestSite() implements ServiceRule {
  @Override
  public String name() {
    return "nearestSite";
  }

  @Override
  public int formatLevel() {
    return FormatLevel.FIRST;
  }

  @Override
  public boolean definesRadius() {
    return true;
  }

  @Override
  public boolean combinesWith(ServiceRule other) {
    return !other.definesRadius();
  }

  /// It has been built for every question.
  @Override
  public void requireBuiltFor(Question question) {}
}
