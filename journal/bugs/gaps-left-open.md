# Gaps left open

> A repair for late drops spent all its time on queries, so a searched plan ended near the greedy radius

**Seen.** [On 99 machines](../decisions/three-zones-run.md), one ten-second plan proved 1.454, and came 1.2 s late. Its neighbours proved 1.06.

**The likely cause.** That run's log does not say, so this is inferred. One partition's backfill had failed, and its region was empty. Every small batch for it therefore fell in new places, far more than the four spare sites.
Other sites then leave the lattice for them, and each leaves a gap about as wide as the greedy radius. The short search that closes such gaps had half a second, queries included, and was skipped if the counting audit had taken as long.
Queries took 0.1 to 0.7 s there, against 0.01 on one machine.

**Shown** on counted work: 300 sites on a square, and six new places during the search. With queries of 5 ms the factor was 1.16. With 0.1, 0.25 or 0.6 s it was 1.55 each time.

**Fix.** Once in a plan, a repair of a loss of over a tenth also gets the time of eight counting audits, as far as that exceeds half of its own, and up to 2 s and a fifth of the question's seconds. The plan is that much later.
A first version added all of that time, and a repair with quick queries then happened to end 4% worse. With it, in a ten-second plan on fewer drops, 5 ms gave 1.21, 0.1 s gave 1.29, and 0.25 s gave 1.32. With 0.6 s it still gave 1.66: on counted work no two queries overlap. `NewPlacesTest` has the case of 0.1 s.

**A wrong guess.** We first took it that the annealer's last audit had come too late. But a ten-second search has three stages, and all three audits would have had to be lost.
