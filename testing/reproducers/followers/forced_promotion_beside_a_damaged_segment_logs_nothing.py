#!/usr/bin/env python3
"""A forced promotion that gives up saved writes, since a segment of the log is damaged or lost, logs nothing and counts nothing.

Promised (docs/disaster-recovery.md): "If the files that it needs are lost or damaged, the follower keeps the last epoch that it has had whole, and logs why."
The answer is the same as when it has all that the source had saved, so the operator has no hint that there is more to look for.
Cause: `see_to_promotion` (snapshots/src/follow/promotion.rs) drops the reason of `Outlook::Gap`. Only `fall_back` raises the alarm.
Control: a file of changes is damaged in place of the segment.
"""
from follow_common import *


def trial(name, folder):
    source = site()
    source.register(name, continuous=True)
    source.saves(epoch := source.write("shop", 0, {}), name)
    follower = follower_of(name)
    follower.reaches(epoch)
    follower.must("POST", f"{REPLICATION}/_pause", {})
    time.sleep(6)
    files = lambda: {it for it in Path(BUCKET).glob(f"{name}/{folder}/**/*") if it.is_file() and "#" not in it.name}
    before = files()
    source.saves(source.write("shop", 1, {}), name)
    spoiled = files() - before
    source.saves(source.write("shop", 2, {}), name)
    source.remove()
    [it.write_text("?") for it in spoiled]
    say(follower.surely("promote", "--force"))
    assert follower.ids("shop") == ["0"]
    told = lambda: [line for node in follower.nodes() for line in follower.log(node).splitlines() if re.search("damaged|missing|ERROR", line)]
    say(lines := until(told, 5))
    follower.remove()
    return lines


def body():
    assert trial("calm", "changes")
    return not trial("vault", "log") and "two saved writes were given up, and no node has logged why"


judge(body)
