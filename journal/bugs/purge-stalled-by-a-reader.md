# A reader could keep every purge from ending (ST4)

> ST4

**How it showed.** A purge [searches the catalog's files](refusal-names-drop.md) for the text of a refusal that names a drop, and waits until it is gone. A reader who kept asking for a request or a name with that text kept it
in the log, since reads pass through it. So did an open load with such an id, in every plan's reservation, and in checkpoints too.

**Cause.** The search took the text for a refusal wherever it stood.

**Fix.** A log that may have it is decoded, and the fields `request`, `name` and `id` are passed over, in checkpoints too. They are the only ones in which a caller can put that text, and no refusal is in one of them.

**Cost.** None but the decoding of such a file.

[A purge by area](../decisions/purge-by-area.md) has since replaced that part of the purge; see `PlanPurgeTest`.
