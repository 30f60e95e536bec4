# Background work at once

> Five planners' rehearsals kept one-core data nodes too busy to answer

**Seen.** On 30 one-core machines with three nodes each, TLS and five planners, seven of eight plans were refused after the backfill. The machines stayed 80 to 95% busy with no client at all.
The loop itself was in the transport and the tree: calls timed out, closed their connections, and caused handshakes and hedges. Background work fed it. The planners logged one finished rehearsal, with a factor of 2.03.

**The planners' part.**

- The first planner of each zone rehearsed at once, and the others 30 s later, whether or not those had ended.
- A rehearsal was up to three plans, each of which tried again until ten seconds past its time. The next began a second after a failure.
- During a backfill every planner asked every leader for its version each second.
- A helper with no summaries fetched them during a question, if it was alone in its zone. None of those gave a useful result.

**Fix.** `BackgroundTurns` lets one planner work at a time, in the order in which they get questions. A background plan makes one attempt, and a rehearsal ends at its first failure. All planners then rest for 10 s, doubling to 160.
After late plans they rest for as long as those were late. Surveys in a backfill pause for twenty times their own length. A helper without summaries declines, and none is asked after a pin that took 30% of the question's time.
A search for the scheduled question can take minutes, so it waits for all other work and holds up only other searches.

**The cost.** Five planners are ready in five times the time of one, and a question before then has fewer helpers.

With that, and with changes to the transport and the tree, the same 30 machines refused four plans in the first 90 s after the backfill, and gave 1.54 and 1.50. Three minutes after it they gave 1.0622, 1.0610 and 1.0629, in 10.07, 8.83 and 8.55 s.
No helper took part: the first planner had kept the turn for all of its rehearsals, and questions then followed each other. So each planner now has two rehearsals before any has more.
Long questions with no pause between them still keep cold planners cold.

**Not built:** copying the first planner's summaries, 100 MB, to the others. It would spare the data nodes four fifths of the fetches, but not compile the other planners' code, nor that of the replicas in their zones.
