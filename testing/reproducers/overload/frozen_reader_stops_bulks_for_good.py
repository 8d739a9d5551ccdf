#!/usr/bin/env python3
"""A client that freezes while it is fetching large pages has other clients' bulks refused for as long as it stays frozen.

What happens: an exporter asks a gateway for pages of 5,000 documents of 2 KB on 24 connections, and then reads no more, as when its
process is paused. Each search had a `timeout` of 5 s. A minute later, the idle cluster still refuses every bulk of 4 MB from another
client with a 429, and the gateway says that it is ready.

Promised (83; API.md, Failures): "No request, however costly, takes a node down or stops other clients' writes."

Cause: `Unsent::hold` in crates/api/src/reply.rs keeps an answer on the accounts until it has been read, and `Server::converse` in
crates/http/src/server.rs limits only the wait for a request's head. Nothing limits the time for which an answer may stay unread.

Control: the same bulk succeeds after the same pages if they are read, and again once the frozen client's connections are closed.
"""
import select

from plain_sockets import *
from rig import *

PAGE = request("POST", "/shop/_search", {"size": 5000})
CONNECTIONS = 24
SECONDS = int(os.environ.get("SECONDS_FROZEN", 75))


def body(cluster):
    def load(index, count):
        return cluster.ask("POST", f"/{index}/_bulk?timeout=30s", [{"index": {}}, {"note": "x" * 2000}] * count)

    for index in ("shop", "orders"):
        cluster.must("PUT", f"/{index}", {"mappings": {"dynamic": False}})
    for _ in range(5):
        assert until(lambda: load("shop", 1000)[0] == 200, 30)
    links = [Link(cluster) for _ in range(CONNECTIONS)]
    for link in links:
        link.send(PAGE)
        link.answer()
        link.close()
    assert until(lambda: load("orders", 2000)[0] == 200, 10), "the control failed"

    links = [Link(cluster) for _ in range(CONNECTIONS)]
    for link in links:
        link.send(PAGE)
        select.select([link.socket], [], [], 10)
    answers = []
    is_taken = until(lambda: answers.append(load("orders", 2000)) or answers[-1][0] == 200, SECONDS, 2)
    say("the bulks got", [status for status, _ in answers], "and the last", str(answers[-1][1])[:250])
    say("the gateway's readiness is", cluster.ask("GET", "/_epochal/ready"))
    for link in links:
        link.close()
    assert until(lambda: load("orders", 2000)[0] == 200, 10), "the control failed"
    return not is_taken and f"all {len(answers)} bulks of another client were refused, for {SECONDS} s, by an idle cluster"


Cluster(19180, "--memory", "1G").attack(body)
