#!/usr/bin/env python3
"""A search with `now` stops whenever writes do: in an election, behind a large bulk, and while the watermark stands.

Promised: under a frozen node searches stop for at most 100 ms (68); searches go on beside a huge bulk (83, overload.md);
while the watermark stands, "searches go on if a replica of each set is left" (troubleshooting.md). `de33e19` keeps all three.
Cause: the gateway had an epoch sealed for the search, and waited for the watermark to reach it.
Control: the same search with the date written out, sent at the same moments.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *


def body(c):
    def search(date, via):
        began = time.time()
        query = {"query": {"range": {"ends": {"gt": date}}}}
        return c.ask("POST", "/offers/_search?timeout=1s", query, via=via)[0], time.time() - began

    def watch(what, via, is_over):
        with ThreadPoolExecutor(64) as pool:
            pairs = []
            while not is_over():
                pairs.append([pool.submit(search, date, via) for date in ("now", int(time.time() * 1000))])
                time.sleep(0.05)
        summaries = [(sum(it.result()[0] != 200 for it in each), max(it.result()[1] for it in each)) for each in zip(*pairs)]
        (failed, longest), (control_failed, control_longest) = summaries
        say(f"{what}: of {len(pairs)} with `now` {failed} failed, and the longest took {longest:.2f} s;",
            f"with a date {control_failed}, and {control_longest:.2f} s")
        return [what] if not control_failed and (failed or longest > control_longest + 0.2) else []

    def after(seconds):
        end = time.time() + seconds
        return lambda: time.time() > end

    def frozen(what, names, via):
        for name in names:
            c.signal(name, signal.SIGSTOP)
        stopped = watch(what, via, after(3))
        for name in names:
            c.signal(name, signal.SIGCONT)
        assert until(lambda: c.is_green() and c.takes_writes(), 60)
        return stopped

    c.must("PUT", "/offers?timeout=30s", {"mappings": {"properties": {"ends": {"type": "date"}}}})
    c.must("PUT", "/offers/_doc/1?timeout=30s", {"ends": "2100-01-01"})
    c.must("PUT", "/shop?timeout=30s", {"mappings": {"properties": {"title": {"type": "text"}}}})
    watch("no fault", "a1", after(2))
    leader = c.status()["leader"]
    stopped = frozen("the leader frozen", [leader], "b1" if leader == "a1" else "a1")
    stopped += frozen("two replicas of some sets frozen", ["b2", "c2"], "a1")
    bulk = "".join('{"index":{}}\n{"title":"oak table %d w%d x%d"}\n' % (n, n * 7, n * 13) for n in range(500_000))
    with ThreadPoolExecutor(1) as pool:
        theirs = pool.submit(c.ask, "POST", "/shop/_bulk?timeout=60s&filter_path=errors", bulk)
        stopped += watch(f"a bulk of {len(bulk) >> 20} MB", "c1", theirs.done)
    assert theirs.result()[0] == 200, theirs.result()
    return stopped and f"only searches with `now` stopped, with {', with '.join(stopped)}"


Cluster(24400, "--nodes", "6", "--memory", "4G").attack(body)
