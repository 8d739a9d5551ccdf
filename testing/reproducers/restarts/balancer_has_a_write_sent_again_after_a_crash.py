#!/usr/bin/env python3
"""The gateway of a write without a key dies, and the shipped balancer gives a 502, which clients send again. It needs `haproxy`.

Promised (docs/api/errors.md): an unknown outcome is a 500 unless the request has an `Idempotency-Key`, since clients do not resend that.
Cause: deploy/haproxy.cfg let HAProxy give its own 502 for any request.
Control: a search, and a write with a key, still get a status that is resent.
"""
from clients_common import *


def body(c):
    def status(path, headers):
        link = http.client.HTTPSConnection("127.0.0.1", c.port + 20, timeout=60, context=c.tls)
        link.request("POST", path, "{}", {"Authorization": f"Bearer {c.admin}", "Content-Type": "application/json", **headers})
        return link.getresponse().status

    c.must("POST", "/shop/_bulk", [line for n in range(20) for line in ({"index": {}}, {"n": n})])
    slow = "/shop/_update_by_query?timeout=60s&conflicts=proceed&scroll_size=10&requests_per_second=0.01"
    requests = [("/shop/_search?min_epoch=999999999&timeout=60s", {}), (slow, {"Idempotency-Key": "once"}), (slow, {})]
    with c.balancer():
        answers = [in_background(status, *request) for request in requests]
        assert until(lambda: sum(len(node["tasks"]) for node in c.must("GET", "/_tasks")["nodes"].values()) == 2, 30)
        for name in c.nodes():
            c.kill(name)
        search, keyed, plain = (answer.result() for answer in answers)
    assert (search, keyed) == (502, 502), (search, keyed)
    return plain != 500 and f"a write without a key got a {plain}"


Balanced(26060, "--memory", "1G").attack(body)
