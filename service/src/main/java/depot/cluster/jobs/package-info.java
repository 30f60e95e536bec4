/// Gets a request to a planner and sees it through: [PlanRequests] on any node, a [PlanJobServer]
/// on a planner.
package depot.cluster.jobs;
