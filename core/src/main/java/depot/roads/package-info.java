/// Road maps as the planner uses them: building a graph, its contraction hierarchy, snapping places
/// to its stops, and the summary of drops by stop. No input or output.
package depot.roads;
