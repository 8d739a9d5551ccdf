# E32: Of 48 writers of one document, many got a 429 (partly open)

## How it showed

`tools/reproducers/writers_of_one_document_are_refused.py` has 48 clients patch one document of 60 KB. de33e19 refused none of them. With [the fix of D9](d9-tiny-patches-stop-other-writes.md),
1,148 of 1,403 patches got a 429 at `--memory 1G`. At 8G it was 740 of 4,457, though none took over 0.3 s.

## The cause

Only 32 costly writes could wait at a gateway, since more would have passed for an overload, in which everybody is refused. And turns went to whichever asked first, so some never got one.

## The fix

A write that has been put off no longer counts among the requests in hand, and 256 may wait. They stand in a line for each partition (`gateway/write/line.rs`), and only the first two ask for a turn.
One that has not come so far with a second left gets a 429.

## The test

`dozens_of_writers_of_one_large_document_get_their_turns_in_order` in `crates/sim/tests/fairness.rs`, which got a 429 without the line.
On a build whose line gave up with 2 s left, the reproducer's load had no 429 at 8G, and 76 of 332 at 1G, where a turn comes every 3.4 s. Hence the one second.
With that, a debug build had no 429 in 3,406 patches at 8G, and **3 in 265 at 1G, so the reproducer is still expected to fail.** The cure would be to give costly writes the whole rate while nobody else wants it.
That was not tried, since the throttle is what bounds the memory.

## What it cost

Nothing in format or protocol. Costly writes still have only half of the rate that memory allows, which is the cost of D9: at 1G that document takes 14 patches a second, where it took 30.
More writers than can be served at that rate within their timeout are an overload, and get 429s. Between gateways, turns still go by chance.
