package depot.planner;

import depot.plan.Coverage;
import depot.plan.Question;

/// All that two planners must agree on for the sites of one to go with the certificate of the
/// other.
///
/// @param question with no window that depends on today's date
/// @param earlierId the published plan from which moves are counted; 0 if there is none
/// @param cut pinned by the planner that was asked
public record SearchTask(Question question, long earlierId, Coverage cut) {}
