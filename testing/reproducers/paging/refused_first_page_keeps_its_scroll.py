#!/usr/bin/env python3
"""A scroll whose first page is refused for others' unread answers stays open, though nobody has its id. Retries use up all points in time.

One client leaves some large answers unread. Another opens a scroll whose first page is over 1 MB, gets a 429, and tries again as it should.
Long after the first has gone, no scroll or point in time can be opened, until the `scroll` time of the refused ones has passed.

Promised (API.md, Failures): after a 429, that attempt was not applied.
Cause: `Reply::unless_backed_up` in `http/server.rs` replaces a finished answer, after all that closes the pin of a failed opening has been passed.
Control (CONTROL=1): the refused searches are no scrolls.
"""
import socket
from rig import *


def body(c):
    for n in range(10):
        c.must("PUT", f"/shop/_doc/{n}", "{%s}" % (" " * 1_000_000))
    mget, unread = json.dumps({"ids": ["1"] * 10}), []
    opening = "/shop/_search" if os.environ.get("CONTROL") else "/shop/_search?scroll=1h"
    while c.ask("GET", "/shop/_search")[0] == 200:
        link = socket.create_connection(("127.0.0.1", c.connect().port))
        link.sendall(f"POST /shop/_mget HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(mget)}\r\n\r\n{mget}".encode())
        unread.append(link)
        if not link.recv(12).endswith(b"200"):
            mget = json.dumps({"ids": json.loads(mget)["ids"][1:]})
        assert len(unread) < 200, "no read was refused"
    answers = [c.ask("GET", opening) for _ in range(300)]
    say("statuses:", {status for status, _ in answers}, str(answers[0][1])[:200])
    assert all(status == 429 for status, _ in answers)
    for link in unread:
        link.close()
    assert until(lambda: c.ask("GET", "/shop/_search")[0] == 200, 10)
    open_one = lambda: c.ask("POST", "/shop/_search/point_in_time?keep_alive=1m", via="b1")
    if not until(lambda: open_one()[0] == 200, 20):
        return f"no scroll was ever given out, and a point in time gets {str(open_one())[:300]}"


Cluster(17400, "--nodes", "3", "--memory", "768M").attack(body)
