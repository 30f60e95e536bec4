package depot.search;

/// Where a site may stand.
public sealed interface Siting {
  Siting ANYWHERE = new Anywhere();
  Siting AT_DROPS = new AtDrops();

  /// Any point of the space.
  record Anywhere() implements Siting {}

  /// The coordinates of a covered drop, bit for bit.
  record AtDrops() implements Siting {}
}
