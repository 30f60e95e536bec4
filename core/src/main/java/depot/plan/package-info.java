/// What is asked and what is answered: a [depot.plan.Question], a [depot.plan.Plan], and the
/// [depot.plan.Certificate] that proves its lower bound.
package depot.plan;
