# Closed by default

> **In short.** A node listens beyond loopback only with mutual TLS and API keys, or when told to go without. TLS costs about 5% of the CPU.
>
> **Since then.** CI checks that the fuzz targets build, and web pages [are kept out](sharing-a-gateway.md#web-pages) with or without keys.

At first `--listen 0.0.0.0:9300` let anybody read, write and join. [docs/security.md](../../docs/security.md) says what
replaced that. Only the choices marked as built were built; the other options were turned down by reasoning.

## Where TLS goes

It wraps the socket inside the real host, below the seam that the simulator replaces. So calls, framing and the simulator
know nothing of it, and a plain cluster pays one call of an empty `poll_flush` each time that a connection goes to sleep.
The price is that the simulator never runs TLS; only tests on real processes do.

That flush is needed because TLS accepts bytes that the socket has no room for. Without it, the end of a large frame would
wait for the next message. This was found by reading, and has a test.

**Provider** (both built). `ring` was first, as the smaller one. But rustls 0.23.49 deprecates it, for having no
post-quantum key exchange. `aws-lc-rs` also needs only a C compiler, and adds 73 CPU seconds to a first build.

**Certificates.** One certificate shared by all nodes would be the simplest, but a client could then not check whom it
talks to without trusting every name. So each host has its own, and rustls's stock verifiers do all the checking.

## Keys

| Option | For | Against |
| --- | --- | --- |
| In the coordinator's log, with an API | Changes need no restart | A first key must come from somewhere, and a new format for the log |
| **Digests in a file on each gateway** | Works with no leader, and before a cluster is founded | A change takes a rolling restart |

A key is 256 random bits, so one SHA-256 protects it, and a slow password hash on every request would buy nothing. It goes
in Basic authentication because the official clients, curl, Prometheus and browsers have that already, and so the console
needs no login page. A browser then adds the key to requests from any page, which is why those marked cross-site are refused.

Rights are a table beside the router, not a column in it. The check must come before the body is read, and the router runs
after. If the two drift apart, a route ends up for admins alone.

## Floods

A limit on connections that refuses newcomers is itself the attack: 1,024 silent sockets would lock out every client and
every node. A time limit alone leaves memory unbounded. So strangers wait in a lobby that always admits, and turns out the
oldest connection of the address that has most. In the test, 1,500 half-finished handshakes on each of a node's ports
keep out neither a node nor a client, even from the same address.

## What it costs

`bench/scenarios/tls-cost 1000000 1000 20`: 12 nodes on one machine, 1M listings, 1,000 searches and 2,400 edits a second for
20 s. One cluster restarts for each run, and the order rotates. **The machine was very noisy**, with a load average of 160
to 1,060. Every run had the verdict `ok` and no failed request.

| Encrypted | CPU seconds of all nodes, three runs | Mean | Against plain | Search p99, ms |
| --- | --- | --: | --: | --- |
| Nothing | 57.2, 56.8, 54.7 | 56.2 | | 58, 88, 91 |
| Between nodes | 63.2, 56.4, 56.3 | 58.6 | +4% | 62, 63, 68 |
| That, and HTTPS with a key | 59.3, 57.2, 57.2 | 57.9 | +3% | 674, 618, 1,091 |

The cost is a few percent, and three runs cannot tell it from the noise: the last row does more than the second, and came
out cheaper. The rate is far below capacity, where messages are many and small; the cost at capacity was not measured.

The referee speaks plain HTTP, so for the last row a relay in Python added TLS and the key. Its CPU time is not counted,
but its delay is. That row's slow requests come at the start: in one more run, with 200,000 listings, each of the first four
seconds had a search p99 of 0.6 to 1.3 s, and every later one at most 104 ms. The likely cause is the relay making all of
the referee's connections at once, but that was not established.

**Again on a quiet machine** (32 Xeon threads, `b4e0a2e`), with `bench/scenarios/tls-cost 2000000 8000 8 3`:

| Encrypted | CPU seconds of all nodes | Search p50, ms | Search p99, ms |
| --- | --- | --: | --- |
| Nothing | 98.1, 86.3, 88.4 | 2.6 | 10, 8, 7 |
| Between nodes | 90.3, 93.1, 89.4 | 2.6 | 6, 7, 8 |
| That, and HTTPS with a key | 90.8, 93.7, 90.9 | 3.4 | 331, 359, 351 |

The very first run came straight after the load. Without it, TLS costs 4% between nodes and 5% everywhere. The last row's tail
is still there, and still has the relay in it.

## Fuzzing

`testing/fuzz/run`, with overflow checks and debug assertions and without a sanitizer. Each ran on one core for 10 minutes at
`f0cdd49`, after the rewrite for speed, and went on from the same corpus for 9½ more at `a8a02c0`. Neither run found
anything; the very first had found [one bug](../testing/bugs-found.md), in `store`.

| Target | What it feeds | Inputs at `f0cdd49` | At `a8a02c0` |
| --- | --- | --: | --: |
| `http` | Requests to a whole node, through every parser and on to the store | 703,007 | 466,996 |
| `document` | Our JSON reader: analysis, dynamic mapping, filtering and merging | 18,104,559 | 15,956,126 |
| `wire` | Frames with true checksums, and the bodies of most public messages | 47,163,424 | 40,037,290 |
| `log` | Log files, overwritten and cut | 1,295,449 | 842,395 |
| `changes` | An epoch's changes, which are then flushed and read | 3,154,307 | 2,357,059 |
| `store` | The manifest and segments, with and without forged checksums | 4,818,845 | 4,811,815 |

CI did not build the targets then, and `changes` and `store` had fallen behind the store's options; the run at `f0cdd49` had
the one-line repair of `d12d7e8`. Their store has a dozen rows, so it never holds a list of several blocks.

Two targets first failed through their own faults: one took a clear refusal of an unknown version for a failure, and the
other did not wait for its sample to be flushed.

Not fuzzed: the messages that crates keep private (Raft's, and those for feeds and copies), which go through the same
decoder; `Scan` and `ReadUsage`; the files of pins; the coordinator's snapshot; and backups. A segment is believed once its checksum matches the
manifest's, so forging both can still crash a node. Checking every offset would slow the searches.
