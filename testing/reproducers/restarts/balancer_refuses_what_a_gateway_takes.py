#!/usr/bin/env python3
"""The shipped balancer refuses a URL of 20 KB, and closes a connection that has been idle for 10 s. A gateway does neither. It needs `haproxy`.

Promised (docs/deploying.md): "any gateway takes any request", and so does the balancer. JavaScript's client puts a scroll's id in the URL, and a write that
crosses the close of a connection has an unknown outcome.
Cause: deploy/haproxy.cfg had HAProxy's buffers of 16 KB, and no `timeout http-keep-alive`.
Control: the same requests, straight to a gateway.
"""
from clients_common import *


def body(c):
    def statuses(port):
        link = http.client.HTTPSConnection("127.0.0.1", port, timeout=20, context=c.tls)
        for path, pause in ("/shop/_count", 12), ("/shop/_count", 0), ("/shop/_doc/1?_source_excludes=" + "x" * 60_000, 0):
            try:
                link.request("GET", path, None, {"Authorization": f"Bearer {c.admin}"})
                reply = link.getresponse()
                yield reply.read() and reply.status
            except (OSError, http.client.HTTPException):
                link.close()
                yield 0
            time.sleep(pause)

    c.must("PUT", "/shop/_doc/1", {"n": 1})
    with c.balancer():
        direct, balanced = (in_background(list, statuses(port)) for port in (c.port, c.port + 20))
        assert direct.result() == [200] * 3, direct.result()
        return balanced.result() != [200] * 3 and f"the balancer gave {balanced.result()}"


Balanced(26060, "--memory", "1G").attack(body)
