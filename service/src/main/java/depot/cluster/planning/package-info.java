/// Gets a request to a planner and sees it through: [Requests] on any node, a [Desk] on a planner.
package depot.cluster.planning;
