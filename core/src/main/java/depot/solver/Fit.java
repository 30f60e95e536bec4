package depot.solver;

/// Sites, and a radius within which they cover the known drops, or very nearly.
record Fit(double[][] sites, double radius) {}
