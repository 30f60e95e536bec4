/// Counted cells of mixed sizes, as the searches that weigh demand see them.
package depot.search.cells;
