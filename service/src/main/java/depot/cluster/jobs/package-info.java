/// Sends a plan request to a planner and follows it to its end: [PlanRequests] on any node, a
/// [PlanJobServer] on a planner.
package depot.cluster.jobs;
