/// The processes of a cluster on this one machine.
package depot.cli.local;
