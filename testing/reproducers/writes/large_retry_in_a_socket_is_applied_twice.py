#!/usr/bin/env python3
"""A keyed bulk of 500 KB that is retried in time, to a gateway that is frozen, is applied twice. It takes 12 minutes.

What happens: a bulk with an Idempotency-Key and `timeout=2m` sells one item, stores 500 orders without ids and writes a price.
A later write changes the price. After 9 min 50 s the bulk is sent again, whole, to a gateway that is frozen for 80 s.
The item is sold twice, every order is stored twice, and the later, acknowledged price is undone.

Promised (19, 20, 219; docs/api.md, Epochs): "A write with an Idempotency-Key header can be sent again, to any gateway, for 10
minutes. It is applied once", and a copy that is held up until its key could have expired gets a 503.

Cause: `Server::answer` in crates/http/src/server.rs dates a keyed request by `since_arrival` after the body has been read, which is
the age of the last byte on the socket. A frozen gateway's socket takes only about 128 KB. The rest waits in the sender's kernel, and
arrives after the thaw, so the retry looks new. The cure of `retry_lies_in_a_socket.py` holds only for requests that fit a socket.

Control: the same bulk with 5 orders, sent at the same moments, is not applied again.
"""
from plain_sockets import *
from rig import *

ORDERS = {"small": 5, "large": 500}


def bulk(index):
    items = [{"update": {"_id": "stock"}}, {"script": "ctx._source.left -= 1"}, {"index": {"_id": "price"}}, {"price": 1}]
    for number in range(ORDERS[index]):
        items += [{"index": {}}, {"order": number, "note": "word " * 200}]
    return request("POST", f"/{index}/_bulk?timeout=2m", lines(*items), Idempotency_Key=index)


def state(cluster, index):
    left, price = (cluster.must("GET", f"/{index}/_source/{id}") for id in ("stock", "price"))
    return {**left, **price, "orders": cluster.must("GET", f"/{index}/_count")["count"] - 2}


def body(cluster):
    for index in ORDERS:
        cluster.must("PUT", f"/{index}/_doc/stock", {"left": 10})
    began = time.time()
    for index in ORDERS:
        link = Link(cluster)
        link.send(bulk(index))
        status, answer = link.answer()
        assert status == 200 and not answer["errors"], answer
        cluster.must("PUT", f"/{index}/_doc/price", {"price": 2})
    before = {index: state(cluster, index) for index in ORDERS}
    time.sleep(began + 590 - time.time())
    cluster.signal("b1", signal.SIGSTOP)
    links = {index: Link(cluster, "b1", 200) for index in ORDERS}
    for index, link in links.items():
        link.send(bulk(index))
    say(f"both retries were sent whole {time.time() - began:.0f} s after the first attempts")
    assert time.time() - began < 600
    time.sleep(80)
    cluster.signal("b1", signal.SIGCONT)
    say("the retries got", {index: link.answer()[0] for index, link in links.items()})
    after = {index: state(cluster, index) for index in ORDERS}
    say("before", before, "and after", after)
    assert after["small"] == before["small"], "the control failed"
    return after != before and f"the large retry was applied again: {before['large']} became {after['large']}"


Cluster(19100, "--memory", "1G").attack(body)
