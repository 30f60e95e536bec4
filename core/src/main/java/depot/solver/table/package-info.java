/// Choosing sites from a [depot.solver.table.TripTable], whatever measures its trips. One search
/// serves every mix of a cover, capacities, shorter trips and a limit on moves. Start at
/// [depot.solver.table.SwapAnnealer].
///
/// A *client* is some drops that are served alike, and a *column* is a place where a site may
/// stand.
package depot.solver.table;
