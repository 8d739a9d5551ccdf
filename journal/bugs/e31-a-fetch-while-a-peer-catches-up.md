# E31: a fetch while a peer catches up

With a debug build on a busy machine, [a fetch once took 108 ms](e2-a-replica-served-what-it-alone-had-derived.md#attacked), where searches are promised to stop for at most 100 ms. **No promise is broken.**

It was measured again with release builds: three nodes on four cores, 5,000 listings, and about 650 edits a second. Two clients fetched through the two healthy gateways, and one searched, each with 2 ms between
requests. The third node, which did not lead, was frozen and thawed, killed and restarted, and wiped, three times in each run. No request failed. These are the slowest fetch and the slowest search, in ms:

| The peer was | `08f5cdd` | `08f5cdd` again | `de33e19` |
| --- | --- | --- | --- |
| Serving | 24, 21 | 25, 24 | 22, 22 |
| Frozen | 32, 39 | 29, 30 | 26, 24 |
| Catching up after that | 23, 18 | 25, 22 | 30, 27 |
| Dead | 30, 29 | 22, 25 | 24, 30 |
| Catching up after a restart | 24, 22 | 25, 28 | 22, 24 |
| Catching up from an empty disk | 29, 29 | 26, 24 | 31, 52 |

Each run had about 17,000 fetches. A client that only slept for 2 ms was up to 15 ms late. So catching up adds nothing that can be seen, and nor does the wait for a peer's digest, which `de33e19` does not have.
The debug build had taken 77 ms without any fault.
