/// What every method of the search for sites works with. Start at [SearchState].
package depot.solver.state;
