# Small batches at the peak

> Detours through a few nodes, hedges kept for a zone's loss, and fewer heartbeats

**Problem.** On [500 machines](the-full-run.md), 29,000 of 50,000 drops a second were saved, at [six times the processor time that their calls explain](calls-of-a-small-batch.md).
