#!/usr/bin/env python3
"""For ten minutes after a task with a body of over 16 KB, a gateway's drain answers no request that waits. So a write is applied twice. It needs `haproxy`.

Promised (docs/commands.md, Signals): a draining gateway "answers the requests that have begun within 10 seconds". A write that is not done gets an unknown outcome.
Trigger: a `_delete_by_query` for 2,000 ids, which ends well. Later the gateway gets a SIGTERM, while a write with `timeout=60s` waits out a stall of two data nodes.
Cause: `Lifetimes::begin` in coordinator/src/lifetime.rs raises `latest_end` to a large proposal's deadline, and nothing lowers it once that is decided.
`Drain::end` in http/src/draining.rs puts off the cut until then, but `Drain::run` exits after ten seconds all the same. The client sends the write again.
Control: the same with 200 ids.
"""
import concurrent.futures

from ops_common import *


def count_up(c, path):
    """As OpenSearch's clients do: on a connection that has been used, and again after a 502, 503, 504 or a lost connection."""
    told = []
    while not told or told[-1] in (0, 502, 503, 504) and len(told) < 4:
        link = http.client.HTTPConnection("127.0.0.1", c.port + 20, timeout=90)
        try:
            link.request("GET", "/")
            link.getresponse().read()
            link.request("POST", path, '{"script": "ctx._source.n += 1"}', {"Content-Type": "application/json"})
            told.append(link.getresponse().status)
        except (OSError, http.client.HTTPException):
            told.append(0)
    return told


@contextlib.contextmanager
def shipped_balancer(c):
    """deploy/haproxy.cfg without TLS. It prefers a1, so that the script knows where the write is."""
    with open("deploy/haproxy.cfg") as file:
        text = file.read().split("    server a1")[0].replace(" ssl verify required ca-file /etc/haproxy/ca.pem", "")
    text = text.replace(":9200 ssl crt /etc/haproxy/balancer.pem", f"127.0.0.1:{c.port + 20}")
    with open(settings := f"{c.dir}/haproxy.cfg", "w") as file:
        file.write(text + f"    server a1 127.0.0.1:{c.port}\n    server b1 127.0.0.1:{c.port + 1} backup\n")
    haproxy = subprocess.Popen(["haproxy", "-db", "-f", settings], stderr=subprocess.DEVNULL)
    try:
        time.sleep(2)
        yield
    finally:
        haproxy.kill()


def restart_after(c, index, count):
    ids = [f"listing-{n:08}" for n in range(count)]
    c.must("POST", f"/{index}/_bulk?timeout=60s", [line for it in [*ids, "counter"] for line in ({"index": {"_id": it}}, {"n": 0})])
    assert c.must("POST", f"/{index}/_delete_by_query?scroll_size=100", {"query": {"ids": {"values": ids}}})["deleted"] == count
    with shipped_balancer(c):
        # The replicas of terms stall, so a write is sealed but does not become visible.
        for name in ("b3", "c3"):
            c.signal(name, signal.SIGSTOP)
        told = concurrent.futures.ThreadPoolExecutor(1).submit(count_up, c, f"/{index}/_update/counter?timeout=60s")
        time.sleep(1)
        c.stop("a1")
        time.sleep(1)
        for name in ("b3", "c3"):
            c.signal(name, signal.SIGCONT)
        told = told.result()
    c.start("a1")
    assert until(lambda: c.is_green() and c.takes_writes(), 60)
    n = c.must("GET", f"/{index}/_doc/counter")["_source"]["n"]
    say(f"after a query of {count} ids, one increment was told {told}, and the counter is {n}")
    return told, n


def body(c):
    assert restart_after(c, "control", 200) == ([500], 1), "the control failed"
    told, n = restart_after(c, "shop", 2000)
    if told[0] == 0:
        return f"the gateway exited without an answer. The client's next try got a {told[-1]}, and one increment made the counter {n}"


Nodes({**{zone + "1": "gateway,coordinator,documents" for zone in "abc"}, **{zone + "3": "terms" for zone in "abc"}}).attack(body)
