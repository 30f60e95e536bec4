/// From a question to a plan in five steps: pin, summarise, solve, audit, issue.
package depot.planner;
