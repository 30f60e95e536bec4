/// The `depot` command. Each subpackage holds the commands on one subject.
package depot.cli;
