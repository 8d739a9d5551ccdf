# A write that was given up undid a later one

An independent test of writes under faults found this. A write got a 500, a fresh read showed no sign of it, and its client wrote a newer price, which was acknowledged.
Seconds later the first write was applied after all. In one run under overload and faults, 82 acknowledged writes were overwritten so.

## The cause

A proposal was valid for 30 s of log time, whatever its request's `timeout`, and log time stands still in a stall. So a copy could wait in a socket, at a member that passed it on, or in the leader's queue,
for long after its client had been told to give up. The manual said to read the document, which settles nothing.

## The fix

From cluster version 11, each copy has a lifetime by the leader's own clock (`coordinator/lifetime.rs`). Members put a reading of their clocks in their replies, from which a gateway knows the least that each shows later.
The leader takes no copy that does not name its clock, so a gateway whose roster is behind is held to the rule too.

| Path | What closes it |
| --- | --- |
| A batch of requests with different timeouts | Each has its own end. The leader withdraws the late ones, and the decision says which. |
| A gateway that is short of cores gives up early | It still waits for the request's end. |
| A leader is frozen between judging and logging, and is elected again | The epoch enters the log only in the term in which it was judged. |
| A new leader | It turns the first copy away with its reading, and the next is sent at once. |
| A gateway that drains | No small copy lives for over 5 s, and `Gateway::end_proposals` says when all are dead. |
| Instalments and changes of definitions | They are proposals like any other, and a bulk is answered only after all of its instalments. |
| A later change that chooses its indexes by a read, as `_settings`, `_block`, `_close` and a deletion by a pattern do | It first has an empty proposal confirmed, so it sees what is sealed. An independent test of the fix found this path. |

## The tests

`testing/spec/src/lifetimes.rs` has the model. Every simulated run is now checked for the order (`testing/sim/src/check/order.rs`), and the stories of `unknown_outcomes` lead there.
The scripts are `write_that_a_read_denied_undoes_a_later_one.py` and `change_of_unknown_outcome_overtakes_a_later_change_by_name.py`.

## What it costs

A proposal has some 50 bytes more, and up to five for each request. The first write of a gateway after an election, or after four idle minutes, can take one more round trip to the leader.
A change that chooses its indexes takes one more epoch. A request has 2% less of its time in which to be sealed. Three formats changed: the request to the leader, its reply, and `Batch`.

## What was not chosen

- **Wall clocks** need not agree, and **log time** cannot be made to run in a stall, since leases count on its running slow.
- **Calling a proposal off** cannot work from a gateway that is cut off.
- **Refusing a whole epoch** whose earliest lifetime ends before it is logged would have refused most epochs of an overload. So the check is of the term.
- **Handing a copy back the moment that it dies** turned most 500s of a stall into 503s. It took a timer for each copy, and changed answers that clients and tests know, so it was taken out again.
