#!/usr/bin/env python3
"""A source comes back at new addresses, as after a restart with new pods, and its backup goes on. It is then lost. A forced promotion
leaves out every write since the move, although the repository can restore them all, and its answer says nothing of them.

Promised (docs/disaster-recovery.md): a forced promotion loses "what the source had not saved". The follower's epoch "is the last that the
continuous backup could restore. If that lies beyond a gap, it first loads the later snapshot."
Cause: a backup that is in doubt lights no beacon (`light_beacon`, snapshots/continuous.rs), so `Tail::outlook` gives `Gap`, and
`see_to_promotion` (follow/promotion.rs) promotes at a gap as if nothing beyond it could be restored. Only the lost source could end the doubt.
Control: with STAY=1, the source comes back at its old addresses. To refuse such a promotion, with a reason, also passes.
"""
from follow_common import *


def body():
    source = site()
    source.register(continuous=True)
    source.saves(source.write("shop", "before", {}))
    follower = follower_of()
    follower.reaches(source.write("shop", "just-before", {}))
    moved = copy_of(source)
    moved = source if os.environ.get("STAY") else moved
    assert moved.command("up").returncode == 0 and until(moved.takes_writes, 60)
    time.sleep(15)
    last = max(moved.write("shop", f"after-{number}", {}) for number in range(10))
    moved.saves(last)
    time.sleep(10)
    wanted = moved.ids("shop")
    moved.kill(*moved.nodes())
    say("the repository can restore up to epoch", follower.covered(), "and the last write has", last)
    status, answer = follower.ask("POST", f"{REPLICATION}/_stop?timeout=50s", {"force": True})
    if status != 200:
        return say("it is not promoted:", status, answer)
    found = follower.ids("shop")
    return found != wanted and f"it is promoted with {answer}, and has {len(found)} of {len(wanted)} documents that were saved by epoch {last}"


judge(body)
