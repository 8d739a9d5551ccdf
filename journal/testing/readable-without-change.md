# Making the code easier to read, without changing what it does

> **In short.** Names, assertions and test tools were reworked across the repository, and the simulator's exact replays showed that behaviour had not changed.

**The problem.** A review found the code hard to inherit. It used its own words where the field has one (*census*, *deaths*,
*vigil*, *life*), and one word for several things (six types were called `Tally`). About 500 lines bound two or more unrelated
values at once, as `let (a, b) = (x, y)`. The protocol asserted almost nothing. The simulator recognised 68 kinds of event by words
in log messages, so rewording a message could blind it. And the fault table and the witness each had a launcher, a proxy and an
HTTP client of their own.

Mending that touches nearly every file, and most of them are a distributed protocol. The hard part is to know that nothing changed.

## Knowing that nothing changed

| Option | Verdict |
| --- | --- |
| Run the tests | Not enough. They pass for many behaviours, and a changed timer or order of two calls is one of those. |
| Compare the compiled code | It works for renames alone. Splitting a function changes it. |
| **Compare the simulator's digests** | **Chosen.** A run ends with a hash of every byte that was written to a disk or the network, and of when. |

The rework of `consensus`, `coordinator`, `replica` and `node`, with the typed events, was run on 25 seeds of each of the four
kinds, before and after. All 100 had the same digest, the same length, and the same count of every landmark. To do that for a
change of your own, compare the last line of `epochal-sim --seeds N --log`. It says nothing of `http`, or of races between threads.

The tuples were split by a script, which left a line alone if a later value used an earlier name, or if a lock was held across the
statement. Those were done by hand. A rename can also capture a name that is already in scope, and still compile. So each file was
checked for new names that it had used before. Eight had some, and all were harmless.

## Typed events

| Option | Verdict |
| --- | --- |
| A field such as `event = "sealed"` on each log line | Still strings, and the numbers still have to be parsed. |
| A method of `Host` | The coordinator's state machine, the editor and `search` have no host, and should not get one. |
| An enum in `platform` or `model` | `platform` must not know of epochs, and `consensus` does not depend on `model`. |
| **A crate with one enum, and an observer for each thread** | **Chosen.** An event that the simulator does not list is a compile error. |

The simulator still formats every log line, into nothing. Otherwise a panic in a log line's arguments would show only on a real node.

## Assertions

An assertion stops a node, so only what holds by construction is asserted: the watermark never falls, every epoch above the horizon
is kept, a replica's log has no gaps, a node counts once towards a majority. Three that looked right were left out.

- *The terms in the Raft log never fall*, and *a partition uses no more seqs than it was allotted*. Both are true, but a peer's bytes could
  make them false, and that must not stop a node.
- *What a replica has promised only grows.* This is simply false: at a poison epoch the coordinator lowers it.

## One harness

The two proxies differed. The fault table's ran on tokio, and found a connection's owner in `/proc/net/tcp`. The witness's used
threads, and asked the kernel for the one socket, since that table had been too slow on a busy machine. The witness's was kept. It is
also the stricter: after a failed write, the other closed both directions at once, even across a cut.

The HTTP clients share the connection and the parser. Each tool keeps its own rule for using a connection again, because that
decides what it may blame on the server. The checkers share nothing.

## Not done

The fitted constants were moved to each crate's `tuning.rs`, and not measured again. So it is not known which of the special cases
behind them still pay.
