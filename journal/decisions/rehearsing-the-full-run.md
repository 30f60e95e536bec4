# Rehearsing the run on a thousand machines

> One script of steps, a record that survives its sender, and what small fleets settled first

## Questions for separate machines

1. **Does the backfill fit the run?** 56 billion dated, weighted drops in 20 minutes are 47,000 a second for each one-core machine, with TLS, three nodes and a sender on it. A 32-core machine cannot say what those cores, and their network, cost.
   Smallest fleet: nine data machines, which also show what verifying costs for each drop and plan.
2. **Where does a backfill's processor time go there, and which JVM options help?** The same nine machines. Each zone holds one replica of everything, so three zones compare three sets of options under equal work.
3. **Does the whole script work with shards, and what do several planners, the peak rate and a power cut give on real cores?** Thirty data machines, five seeds of eight cores and two senders, with the target's 57 million drops for each machine cut to a third,
   and shards cut alike. A 32-core machine cannot give five planners their own cores beside the data nodes.
4. **Do fixed relays and kept connections end the overload that 3 showed, and does such a fleet come back from a power cut?** The same machines: first with those shards, and then with as few replicas on each as the target will have.

## What they showed

The first two have [their own entry](backfill-on-one-core.md). The others had zones 40 to 60 ms apart, TLS, courier-dense dated drops in 18 partitions, and 463 drops a second beside the plans. Each ran once. All four questions cost 86 core-hours.

| | A: 667 million, 120 shards | B: the same, after [the tree's fix](fixed-relays.md) | C: 120 million, two or three groups on each machine, with [all fixes](../bugs/handshakes-on-busy-nodes.md) |
|---|---|---|---|
| Forming; splitting ahead | 39 s; 11 s | 44 s | 35 s; 9 s |
| Backfill | 380 s, or 58,000 a second for each machine | 330 to 400 s | 113 s |
| Ten seconds, straight after the backfill | Seven of eight refused; 1.119 in 12.9 s | Four refused; then 1.54 and 1.50 in 13.5 s | Not asked |
| After a quiet time | The cores never came to rest | 1.062, 1.061, 1.063 in 10.07, 8.8, 8.6 s. No other planner had rehearsed, so none helped | 1.067, 1.065, 1.064, 1.065 in 10.4, 9.4, 9.5, 9.8 s, with four helping |
| A machine killed; the planner killed | | | 1.067 in 9.6 s; 1.065 in 9.6 s |
| No seconds | | | 1.94 in 1.05 s |
| The last twelve months | | | 1.145 in 8.5 s. No helper had its summaries |
| 99% under `2x`, with no wait for that rehearsal | | | 1.68 in 12.2 s |
| Small batches beside those plans: median, p99 | | 135 ms, 0.9 s | 124 ms, 0.35 s |
| The peak | 100,000 a second: about 3,000 saved | | 10,000 a second, with a zone cut off for 30 s: all saved, but a p99 of 21 to 24 s. Plans of 1.076 and 1.077 in 15 and 14 s |
| A power cut, with two machines away | No recovery in six minutes | With the handshakes' fixes too: writes within 195 s, and no plan of ten seconds or less for five minutes. One of twenty then proved 1.48 | A complete plan at 77 s, and the longest write took 82 s. The next plan proved 1.50 in 11.1 s |
| Verified | **Its one plan was not:** the cluster was down, so batches of unknown fate could not be settled | The plan of 1.061, and the one after the cut. The other four were left out for the cost | All 13 |

No verified plan lacked an acknowledged batch, also after a power cut.

## What we learned

- **The replicas on a machine decide how it boots, not its drops.** In B a machine had about 22, and the busiest over 30, with 1,250 connections. A cold JVM with a third of a core made those so slowly that some nodes waited 100 s for an idle catalog.
  Then at least 83 requests to replace a node, many of them for live ones, and 31 rebuilds added copies, and [safe mode](safe-mode.md) went on and off three times. That is **not mended.** The target should have about four on each machine.
  We had shrunk the shards to see many splits, and so had made A and B five times harder than the target in this respect. C also had a fifth of the drops, so the two causes are not told apart by experiment.
- **A power cut cost every kept summary,** since none was synced: all failed their checksums, and making them again took an eighth of a booting node's samples. The JIT's warm-up took a sixth. Summaries are now synced; no test or run has shown the gain.
- **Questions stop rehearsals.** Five planners needed 150 s with no question before all could help. The step `ready` waits for that. Until then plans are weak or refused, so "from the very first" is missed.
- **Helpers bought the takeover, not the factor.** The successor in C collected their sites and answered in time, where 0.3.0 gave 1.113 in 12.5 s. B alone was as good as C with help, on other drops, and with seeds that lost up to 40% of a core to their hosts.
- **10,000 drops a second on 30 machines are three times the target's share,** and the pins then took 3 to 4 s. We did not trace the p99.

## Time for the full run

Starting 1,000 machines takes about 11 minutes, the backfill 16 to 19, and the rehearsals 3 to 5. Verifying took the slowest machine 1.5 µs for each drop and plan in B, and 2.7 in C: 80 to 150 s a plan at 56 million drops.
Its profile is flat. So fifty minutes verify about five plans, and the questions must be chosen for that, or the verifier made faster first.

A step that blocks costs the whole fleet's time: one plan that hung cost us eleven minutes. Start long steps in the background.
