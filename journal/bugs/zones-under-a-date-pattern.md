# A date pattern guessed a zone, or missed it

> FI2, FI3

**Found by.** An independent tester.

**How it showed.** Under `--time-zone`, evenings moved to the next day: with `IST` and the pattern `zzz`; with `+0000` as a literal of the pattern; and with a pattern that ends before the offset. March had 2 of its 4 drops.

**Cause.** `DateFormat.byPattern` had a reader of zones of its own. It took whichever region Java's formatter picks for an abbreviation, and outside the fields it knew only UTC at the very end.

**Fix.** `PatternZone` finds the zone's text in a field, a literal or the rest, and `TimeOfDay` reads it as it does without a pattern. The old reading remains only to recognize a batch that was saved by it. Python no longer takes `PM` for a zone, and accepts a `ZoneInfo`.

**Cost.** `CST` under a pattern is refused, also where the guess was right.

**Test.** `TimeZonesTest.aGivenZoneAppliesToEveryWayOfWritingAnOffset`, `soAreTheyUnderAPattern`.
