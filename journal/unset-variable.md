# An unset variable in the configuration founded an empty cluster

TO5. A tester of the operator's tools found it.

**How it showed.** Nodes with `dir = ${env:STATE}/n0` and `secret-file = ${env:SECRET_FILE}` were restarted without those variables. They founded a second cluster in `null/n0`, with no secret, and called it healthy.

**Cause.** picocli takes an unset variable for no value, or for the word "null" within a longer one.

**Fix.** `ConfigFile` refuses a variable that is unset or empty, and names its line.

**Cost.** A setting that relied on an unset variable needs a default now, as in `${env:ZONE:-default}`, even if the command line overrides it.

**Test.** `NodeOptionsTest.aVariableThatIsNotSetIsRefused`.
