/// What is asked and what is answered: a question, a plan, and the coverage that ties it to its
/// drops. The rooms below do the work, each knowing only those after it: `planner`, `cut`,
/// `survey`.
package depot.plan;
