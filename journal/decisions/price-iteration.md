# One iteration of prices, in Java

> Tried for the sites of a cover under a capacity, and not kept: annealing is as good for the same processor time

**Problem.** A prototype in C++ took a cover of 99% under `2x` from 1.41 to 1.13. Cells have prices, which rise while they are short of supply; sites are open in part, and open further while they earn over 1. Parts are then made dearer, rounded and polished.

**What was tried.** Its search for sites, in scalar Java with a list of cells for each site. It is not kept in this tree. Its proof was not ported: it prices 1.9 million cells, and a plan holds 400,000.

**Measured** on a tenth of 100 million weighted `courier` drops, with k = 200 and the same counted processor time, on a crowded machine.

| Sites | Soft radius, km | After the flow, km |
|---|--:|--:|
| The iteration, five runs | 27.2 to 28.4 | 28.2 to 29.6 |
| Annealing, with that time and less | | 27.8 to 28.4 |

The linear programme converged as in the prototype, to 26.5 km in 160 steps. But that took nearly half of the time, and left 200 to 530 of the 1,280 steps that follow. Nothing was tuned.

**The wrong guess** was that annealing caused the gap. On the whole country it reaches 27.5 km in about 18 processor seconds. Its sites were then spoilt or delayed by queries and by a serial flow of six seconds, which [fine cells](fine-cells.md) mend.

**When to try again.** With vector loops, or for the least mean, which annealing does not serve. The gap that is left is mostly in the bound: 22.3 km, where the prototype proved 23.3 on its own drops.
