# CSV that was cut inside its last value was saved

> KL5c

**Found by.** A reviewer, by reading; a tester then showed it.

**How it showed.** -74.09 became -74.0, the weight 1250 became 12, and partition 11 became 1.

**Cause.** Any length passed that one row in twenty had.

**Fix.** Without a final line break, a read value is refused if any above it is longer, if it is blank, if it is a whole number other than a coordinate among uneven ones, or if it begins another date. Lengths count from three rows on.

**Cost.** More whole files must end with a line break. A value that is cut to the one length of all the others still passes, with a warning.

**Tests.** `MisreadFilesTest.whatWasMisreadIsRefused`.
