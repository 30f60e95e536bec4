package depot.plan.survey;

import depot.plan.Coverage;

/// A survey's result, with exactly the partition versions that went into it.
public record Covered<R>(Coverage coverage, R result) {}
