package depot.search;

import depot.geometry.Points;

/// At most k sites, and a radius that an audit has confirmed for them.
public record Solution(Points sites, double radius) {}
