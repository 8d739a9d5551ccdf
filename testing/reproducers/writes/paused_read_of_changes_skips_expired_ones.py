#!/usr/bin/env python3
"""A read of `_changes` that is held up while they expire leaves them out in silence, where it should give them or a 410.

Promised: every change up to `complete_epoch` has been given (promise 249), and a reader that has fallen behind gets a
410 (promise 184, docs/api.md). Pausing a node never costs a right answer (promise 211).

What happens: a gateway is paused in the middle of a page, at an epoch that some point in time has pinned. Meanwhile the
changes pass their retention, and the partitions flush. The answer is then a 200 with only some of the changes,
`has_more: false`, and a cursor beyond all of them.

Cause: `expire_volumes` (crates/coordinator/src/state/change_logs.rs) drops a volume whatever the pins, and
`commit_flush` (crates/store/src/maintain/flush.rs) leaves it out of the pinned snapshots. `Partition::read_changes`
(crates/replica/src/partition/mod.rs) takes the missing table for an empty one, and `Reader::changes`
(crates/gateway/src/read/changes.rs) looks at the floor only before it reads.

The control pauses a second gateway alike, at an epoch without a point in time.
"""
from concurrent.futures import ThreadPoolExecutor
from writes_and_tasks import *

CHANGES, READERS, PAUSE = 6000, 12, 75


def begin_reads(cluster, pool, gateway, pins):
    pid = cluster.pid(gateway)
    read = lambda: cluster.ask("GET", "/shop/_changes?after=0&size=100000&timeout=150s", via=gateway, timeout=160)
    for _ in range(20):
        cluster.must("PUT", "/other/_doc/1", {"n": 1})
        if pins:
            cluster.must("POST", "/other/_search/point_in_time?keep_alive=10m")
        reads = [pool.submit(read) for _ in range(READERS)]
        time.sleep(0.01)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.3)
        if sum(not it.done() for it in reads) > READERS // 2:
            return reads
        os.kill(pid, signal.SIGCONT)


def short_pages(reads):
    answers = [it.result() for it in reads]
    say([len(answer["changes"]) if status == 200 else status for status, answer in answers])
    return [len(it["changes"]) for status, it in answers if status == 200 and not it["has_more"] and len(it["changes"]) < CHANGES]


def body(cluster):
    old = set(cluster.nodes())
    assert cluster.command("add", "--nodes", "2", "--roles", "gateway").returncode == 0
    gateways = sorted(set(cluster.nodes()) - old)
    cluster.must("PUT", "/shop", {"settings": {"index.changes": "after", "index.changes_retention": "10s"}})
    load(cluster, "shop", [(n, {"title": "oak " * 50}) for n in range(CHANGES)])
    for gateway in gateways:
        assert len(cluster.must("GET", "/shop/_changes?size=100000", via=gateway)["changes"]) == CHANGES
    with ThreadPoolExecutor(4 * READERS) as pool:
        control, pinned = [begin_reads(cluster, pool, gateway, pins) for gateway, pins in zip(gateways, (False, True))]
        time.sleep(PAUSE)
        for gateway in gateways:
            cluster.signal(gateway, signal.SIGCONT)
        assert not short_pages(control)
        short = short_pages(pinned)
    return short and f"{len(short)} answers said that there are no more changes, after giving only {short} of {CHANGES}"


Cluster(12100, "--memory", "2G").attack(body)
