#!/usr/bin/env python3
"""An operator who follows the cautious half of the log's advice loses acknowledged writes in silence.

What happens: while a1 is down, b1 and c1 acknowledge 30 documents. Both then stop, and b1 comes back from an older copy of its disk.
That is the one loss of state which is allowed, and c1's disk has everything. With a1 and b1 running, the log and the status say of c1:
"Start that one, with its disk or with an empty one; or, if the disk at ... is certainly not an older copy, start ... `--without-seed`".
The operator knows that b1's disk is an older copy, and so takes the way that has no condition. The cluster turns green without the
30 documents, uses their epochs again, and logs no error. An empty disk needs the same condition as the flag does.

Promised: confirmed data is never lost (213), it survives the roll-back of one disk (3), and `obstacles` says what cures a wait (289).
Cause: the text in `Coordinator::obstacle` (crates/coordinator/src/server/obstacle.rs), and the same advice in docs/troubleshooting.md.
Control: c1 is started with its disk, and nothing is lost.
The script passes if the advice offers no empty disk, or ties it to a condition or a warning in the same clause or ahead of it.
"""
from flags_and_keys import *


def offers_an_empty_disk_freely(text):
    advice = text.partition("It waits for")[2] or text
    offer = re.search(r"an empty (one|disk|directory)[^;]*", advice)
    return bool(offer) and not re.search(r"older copy|\blos[est]", advice[: offer.end()])


def trial(c, index, follows_the_advice):
    assert until(c.is_green, 40)
    c.must("PUT", f"/{index}/_doc/first?timeout=30s", {"n": 0})
    c.signal("b1", signal.SIGSTOP)
    shutil.copytree(c.data("b1"), f"{c.dir}/copy")
    c.signal("b1", signal.SIGCONT)
    c.kill("a1")
    assert until(lambda: c.takes_writes("b1"), 15)
    epochs = [c.must("PUT", f"/{index}/_doc/{n}", {"n": 1}, via="b1")["_epoch"] for n in range(30)]
    c.kill("b1", "c1")
    shutil.rmtree(c.data("b1"))
    os.rename(f"{c.dir}/copy", c.data("b1"))
    c.start("a1", "b1")
    time.sleep(3)
    advice = until(lambda: obstacles(c, "a1", "b1"), 20)
    assert advice, "no obstacle is named"
    if follows_the_advice:
        say(*advice)
        any(map(offers_an_empty_disk_freely, advice)) and c.wipe("c1")
    c.start("c1")
    if not until(c.takes_writes, 40):
        return "the cluster does not go on"
    answer = c.must("GET", f"/{index}/_count?q=n:1")
    if answer["count"] < 30:
        until(c.is_green, 20)
        errors = sum(c.log(name).count("ERROR") for name in c.nodes())
        return (f"{answer['count']} of 30 acknowledged documents are left, epoch {answer['epoch']} is shown after {epochs[-1]}, "
                f"health is {c.must('GET', '/_cluster/health')['status']}, and the logs have {errors} errors")


def body(c):
    control = trial(c, "control", False)
    assert not control, f"the control failed: {control}"
    return trial(c, "shop", True)


Cluster(18230, "--memory", "1G").attack(body)
