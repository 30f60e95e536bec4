/// What the commands share: options, the terminal, wording and exit codes.
package depot.cli.common;
