package depot.solver.state;

/// Sites, and a radius within which they cover the working set, or very nearly. No audit need have
/// confirmed it.
public record TentativeSolution(double[][] sites, double radius) {}
