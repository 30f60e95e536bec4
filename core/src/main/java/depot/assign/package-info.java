/// Which of a plan's sites serves a place. Start at [depot.assign.Assigner].
package depot.assign;
