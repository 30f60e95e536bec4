# `depot up` chose a port that browsers refuse

**How it showed.** `MapIT` failed once with `ERR_UNSAFE_PORT`: its cluster was on port 6667.

**Cause.** `depot up` draws a port from 3,000 to 16,000 if it is given none that is free. Browsers refuse fifteen of those.

**Fix.** They are passed over, unless they were asked for. It costs nothing.

**Test.** `FreePortsTest.aPortThatBrowsersRefuseIsNotChosen`.
