/// What the commands share: options, the terminal, plan summaries and exit codes.
package depot.cli.common;
