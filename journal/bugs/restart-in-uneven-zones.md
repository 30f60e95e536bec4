# In zones of N, 1 and 1, a restart beside a dead node stopped everything

> CO1, UG1

**Found by.** An independent tester of the replication core.

**How it showed.** Five machines were in zones of 3, 1 and 1. A member of the catalog died, and another restarted 5 s later; or power failed, and one member stayed down. No partition took a write.

**Cause.** Such zones have a catalog of three, so that it outlives the large one. It can neither drop a member nor start without one, and every partition's start needs it.

**Fix.** On five machines or more, a catalog of three replaces a silent member after a second, and not after `--repair-after`, if that member's zone has another machine.

**What was undone (UG1).** For a silent member of a small zone, a machine of the large one joined as a fourth member, so that a start could miss one. That worked, but a tester of the fix showed its price:
the catalog then needs the large zone. It stopped if that zone was cut off in two steps, or the fourth member died, both of which 0.2.0 outlives.

**What no fix can do.** A restart of a member still waits for a small zone's dead machine, until that has been replaced after `--repair-after`; a restart before then prevents the replacement. After a power cut it waits for any of the three.
Whatever mends the first stops with the large zone, which is one fault where this is two. [Nothing does both](../decisions/two-machines-alone.md).
That argument does not cover a power cut after which the *large* zone's member stays down. Its neighbours could witness the catalog's elections and commits, which is a new protocol, and was not tried.

**Cost.** Each restart of the large zone's member copies the catalog to another machine. For the three commits of that move there are four members, and if the rest of that zone fails just then, the catalog waits for it. A repair always had that moment, but 30 s later.

**Tests.** `ZoneLayoutsTest`, for all 112 ways to deal five to seven machines to zones in order, and each silent member. The case `CO1` of the lab's known issues has the power cut. `CO1a` has a restart beside the death of the large zone's member, which holds, and `CO1b` beside that of a small zone's, which is expected to fail.
