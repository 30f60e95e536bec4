/// The drops that the searches hold in memory: nets, and what audits add. Start at [WorkingSet].
package depot.search.workingset;
