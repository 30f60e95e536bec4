# TLS

> The JDK alone, a handshake with itself to test a node's files, and reloading without a restart

**Problem.** Tokens, the secret and every drop crossed the network in the clear. But a cluster may be thousands of nodes on
one-core machines, and one without TLS must not pay for it. [How to use it](../../docs/operate/tls.md).

All figures are from 14 cores of a 32-core machine at a load average of 60 to 160, so processor seconds say more than waits do.

## Who makes the certificates

The JDK reads X.509 but has no API to write it. One data node, until it serves; medians of five, and ranges:

| | Processor seconds | Private MiB | Classes | Of the JDK's TLS |
|---|---|---|---|---|
| Before this work | 3.82 (3.64 to 3.94) | 102 (102 to 130) | 7,166 | 0 |
| **Now, without TLS** | 3.76 (3.64 to 4.42) | 102 (101 to 130) | 7,182 | 0 |
| ... with Bouncy Castle on the class path, unused | 3.98 (3.61 to 4.31) | 109 (104 to 127) | 7,185 | 0 |
| **Now, with TLS** | 4.68 (4.51 to 5.10) | 136 (112 to 140) | 8,354 | 457 |

We expected Bouncy Castle's signed jars to slow every start badly. They do not: the difference is within the noise. It would still add
9 MB to the release for one command, so `depot certs` runs **the JDK's `keytool`**, once for each certificate. The price is a processor
second each (100 hosts took 10.6 s), and that keys must be PKCS#8, which one line tells an operator how to convert.

## Decisions

- **The API's port stays shared.** It asks for a certificate, and `/wire` demands one. A third port would have changed every node's
  record in the catalog. The check looks at the connection, because a plain request can say `GET https://...`.
- **The secret stays.** A certificate says only that the CA signed it, and an operator's CA may sign much else.
- **A node performs a TLS handshake with itself,** in memory, before it listens and before it takes up new files. So names, dates, uses, chain and
  key are judged by the very code that its peers run, and we hold no second copy of those rules.
- **Renewal needs no restart,** since nodes restart one at a time, and there may be 3,000. Jetty, gRPC and the JDK's client each have
  their own way to reload, or none. One `SSLContext` that forwards to the latest serves all three. For that reason replication uses the JDK's
  TLS and not the BoringSSL inside Ratis, which was not timed.
- **All nodes or none.** A port that served both would be open to whoever asks in the clear. Plain HTTP is parsed only to answer that TLS is required.
- Our limit on slow headers looked for an HTTP parser, and under TLS would have found none. It now looks inside, and also cuts off
  a trickled handshake.

## What it costs

Five nodes, 20 partitions, 40 million drops of `courier-mixed` from `depot generate`; 8 s later, first plans for 2,000 sites, each on a
new connection. Four pairs of runs, each with its own seed. After every run a plan was verified.

| | Without | With TLS |
|---|---|---|
| `depot up`, seconds (with TLS it also makes the certificates) | 6.8, 8.4, 8.9, 9.4 | 8.0, 12.4, 10.1, 10.2 |
| Backfill, seconds | 10.2, 13.9, 14.4, 15.7 | 10.1, 14.9, 14.7, 16.3 |
| ... processor seconds of the nodes | 89, 93, 96, 88 | 97, 95, 103, 94 |
| ... and of the client | 9, 8, 9, 8 | 12, 11, 12, 12 |
| The very first plan, seconds | 0.81, 0.91, 1.06, 1.60 | 0.90, 0.59, 0.78, 0.91 |
| The fifth | 0.18, 0.28, 0.30, 0.25 | 0.23, 0.27, 0.28, 0.32 |

That is 6% more work on the nodes for a backfill, and no difference in a first plan that this machine can show. Two more pairs, after
data nodes had been told to optimise later, were worse: 85 and 83 processor seconds against 76 and 68, or 17%. One of those runs met a
load average of 160, and took 24.5 s against 10.9, and 3.09 s against 1.70 for its first plan.

**It costs more on small machines.** Three nodes on one shared core formed a cluster in 29 s against 20, took 3 million drops in 30 s
against 15, and gave a first plan in 4.7 s against 3.2 (one run each). On all the cores, the same small ingestion cost the nodes 13 to 14
processor seconds against 9 to 10. We guessed that the cipher was waiting for the optimising compiler, which alone uses the processor's AES
instructions. Having it compiled a hundred times sooner gave 10 to 13, but added 3 to the start, so that was dropped.

**A new connection costs a node 10 to 23 ms of processor,** against 1 to 2, over its first 500 full handshakes. Idle connections
close after 20 s, so a plan after a pause needs new handshakes: 0.31 and 1.65 s, against 0.36 and 0.51. `depot status` calls every node
from one, so on thousands of nodes it would cost that one many seconds, and may report some as unreachable. **TLS has not been run beyond five nodes.**

## Tried by hand, beside the tests

A cluster with 9 million drops was stopped, given TLS and started. While it took 18 million more, its CA was changed in the three steps, one
node was killed and wiped, started without TLS (both sides logged why), and then with it. No ingestion failed, and the plan verified with all 27 million.
Certificates that ran out under a live cluster got one line on each node and from the client; 6 s after a renewal it was healthy, with no restart.
