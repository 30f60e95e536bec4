/// The commands that make road maps.
package depot.cli.roads;
