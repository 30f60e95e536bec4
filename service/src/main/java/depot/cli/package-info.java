/// The `depot` command. Each room below holds the commands about one thing.
package depot.cli;
