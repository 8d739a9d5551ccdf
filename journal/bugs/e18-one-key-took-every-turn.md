# E18: One API key could take every turn of long work

**How it showed.** In the test below, one client's work had all 16 turns and all 24 places in their line, so another's was refused. Long compilations, highlighting, `_analyze` and large listings all need a turn.

**The cause.** Turns were not shared out by key, as connections and memory are.

**The fix.** One of several keys may hold at most three times what is still free, of both: 12 turns if it is alone (`platform/long_work.rs`). Clients that share a key, or have none, cannot be told apart,
and still compete. They get a 429, and neither writes nor ordinary searches need a turn.

**The test.** `one_client_leaves_turns_to_the_others`, which failed without the fix.

**What it cost.** Where there are several keys, one alone has a quarter fewer turns.
