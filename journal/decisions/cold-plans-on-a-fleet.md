# Cold plans on a fleet

> Where the first plans after a backfill or a power cut lose their time, and what mends that

## The question

On [thirty machines](thirty-machines-on-the-final-code.md) the first two plans after a backfill proved 1.53 and 1.61, and a query got about a tenth of its core. What takes the rest, and what does each change gain?
That depends on one slow core that holds 171 million drops under three JVMs, beside planners of eight cores in zones 40 to 60 ms apart. A 32-core machine that others load cannot show it.
The smallest fleet with the same load on each machine and a choice of machines in each zone has twelve data machines, three seeds of eight cores and a sender: 38 cores.
