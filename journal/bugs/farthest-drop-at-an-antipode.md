# A plan exceeded its `--radius` near an antipode

Found by a randomized test. It has no id.

**How it showed.** With a radius of half the Earth's circumference, a drop was 8 nm beyond it, and in another case 0.4 µm.

**Cause.** An audit chose a site's farthest drop by chords. Near an antipode the chord stops growing, so drops at different distances tie. A published radius is rounded up to cover that,
but the radius that a question asks for is compared with the audit's own figure.

**Fix.** Where two chords are within their rounding errors, `FarthestDrops` compares true distances.

**Cost.** Two true distances for each such tie.

**Test.** `FarthestDropsTest`.
