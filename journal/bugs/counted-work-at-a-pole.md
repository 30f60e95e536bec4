# A reproducible plan took ninety times its seconds

> PL9

PL9.

**How it showed.** With 42,000 drops round a pole and k = 2, 0.2 s of counted work took 18 s.

**Cause.** Each step of the cover search was charged the same, though there it reads a bucket for nearly every drop.

**Fix.** A step that reads many buckets is charged for them.

**Cost.** Such a plan takes fewer steps, so a seed may give other sites than before.

**Test.** `BreakoutWorkerTest`.
