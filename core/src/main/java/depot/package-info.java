/// The library's entry point, [depot.KCenter].
package depot;
