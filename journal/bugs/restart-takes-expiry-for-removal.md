# After a restart, an expiry replaced an older backup

> A4

**Found by** an independent tester.

**How it showed.** A backup lost its expired drops at the next job after a restart, though no erasure, retraction or finished purge had followed the expiry.

**Cause.** A checkpoint did not keep the version of the latest erasure or retraction, and a start derived a bound on it. Two things raise that bound past the truth: a purge that forgets places and then runs out of time, and over 250,000 vertices of erased polygons, whose rectangle counts as later than every version.

**Options.** A tighter bound would have to tell a forgotten erasure from none, which is just what a purge forgets. **The manifest now keeps the version,** from level 7, wherever the bound would differ. That also keeps a retraction that took nothing, which the bound passed over.

**A third trigger** needed no restart. A restore gives the empty erasures that a backup has gained new versions. After a take-over the schedule took those for removals that the backup lacked, and replaced it, with an expiry that had come meanwhile. It now recognises the restored versions by their digest.
