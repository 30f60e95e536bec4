# An unset variable in the configuration founded an empty cluster

> TO5, XF1

TO5. A tester of the operator's tools found it.

**How it showed.** Nodes with `dir = ${env:STATE}/n0` and `secret-file = ${env:SECRET_FILE}` were restarted without those variables. They founded a second cluster in `null/n0`, with no secret, and called it healthy.

**Cause.** picocli takes an unset variable for no value, or for the word "null" within a longer one.

**Fix.** `ConfigFile` refuses a variable that is unset or empty, and names its line.

**Cost.** A setting that relied on an unset variable needs a default now, as in `${env:ZONE:-default}`, even if the command line overrides it.

**Test.** `NodeOptionsTest.aVariableThatIsNotSetIsRefused`.

## What the first fix missed

XF1. A tester of that fix found it. With `STATE` empty, `dir = data/${env:STATE:-n0}` started on `data/`, since picocli, unlike a shell, takes an empty value before a default.
And `${env:STATE:?}` or `${ENV:STATE}` still gave `null`, or no secret, because the check saw only variables that were well formed.

Both are refused now, as is a variable whose value has another in it (`norMayItsValueHaveAVariable`). Taking the default instead would have moved the directory of a node that already runs so.
The tests are `NodeOptionsTest.anEmptyVariableDoesNotHideItsDefault` and `aVariableThatIsMisspeltIsRefused`.
