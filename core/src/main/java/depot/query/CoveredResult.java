package depot.query;

import depot.plan.Coverage;

/// A query's result, with exactly the partition versions that went into it.
public record CoveredResult<R>(Coverage coverage, R result) {}
