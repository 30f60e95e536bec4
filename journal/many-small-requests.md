# Thousands of strangers, each within its slice, delayed everybody

KL27. Found by an attack on the other fixes.

**Seen.** 2,000 connections with no token sent `HEAD /` with `Want-Content-Digest`, eight at a time. Probes and saves waited 8 to 10 s, and a plan was refused. With paths of 8 KiB, they waited 3 to 5 s. The machine was busy.

**Cause.** The node hashed the map's 3.9 MB for each such request. And a stranger [queued](endless-input.md) only if it sent much at once. Thousands who sent a little each could all be in line for a core, ahead of every step of every other request.

**Fix.** The map is hashed once. A request with no token queues among the strangers if it has over 2 KiB of headers and path. A shorter one that follows another on its connection within 0.9 s is held like [a refusal](overload.md): for up to 1.5 s, and only while there are over 1,000 of them a second for each core.

**Cost.** During such a flood, a prober that keeps its connection and asks more often than once a second waits up to 1.5 s. A browser with long cookies waits among the strangers for the map's page.

**Tests.** `HeldByStrangersTest.theMapIsHashedOnlyOnce`, `aReplyThatHasItsDigestIsNotHashedAgain`; `SlicedEndPointTest.onlyARequestThatSoonFollowsAnotherIsPaced`, `aLongRequestQueuesThoughItIsTheFirst`.

## Still open

A request is held only after it has been decrypted and parsed, and a connection's first short one is not held at all, since an honest probe looks the same. Nor are those with a token.
So when 4,050 connections each sent 40 KiB at the same moment, other callers of that node waited 3 s on a very busy machine, and over 10 s in runs in which its heap was also being measured. The node recovered by itself, but a stranger can repeat the wave.

A fix would keep a connection on [the threads of the handshakes](handshakes-at-the-api.md), where addresses take turns, until it has shown a token. That was not tried.
