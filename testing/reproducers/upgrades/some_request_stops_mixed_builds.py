#!/usr/bin/env python3
"""Sends every endpoint to a cluster in which one zone has the new build, and then has the old build take over.

The tour goes through a gateway of each build, under a leader of each, with and without an `Idempotency-Key`. Each request is sent as it
should be, then again, then with names that do not exist, and then with a wrong body.

Promised (95, 150): no request fails for an upgrade, and until it is finished the old build can come back.
PREVIOUS is the program of the last release, b6cd905b.
"""
import collections, itertools, re
from every_endpoint import TOUR
from flags_and_keys import Keyed
from mixed_builds import *

UPGRADED, STAYING = ["a1", "a2"], ["b1", "b2", "c1"]   # The tour removes c2.
keys = itertools.count()


def tour(cluster, number, via, is_keyed, succeeded):
    known = collections.defaultdict(lambda: "unknown")

    def send(method, path, body, suffix, key):
        text = re.sub(r"\$(\w+)", lambda name: known[name[1]] if suffix == number else "unknown", json.dumps([path, body]).replace("@", str(suffix)))
        status, answer = cluster.ask(method, *json.loads(text), via=via, headers={"Idempotency-Key": f"key-{key}"} if is_keyed else {})
        if status >= 500:
            yield f"{method} {text[:150]} by way of {via}, {'with' if is_keyed else 'without'} a key, got {status}: {str(answer)[:200]}"
        return status, answer

    for method, path, body in TOUR:
        status, answer = yield from send(method, path, body, number, key := next(keys))
        if status < 300:
            succeeded.add((method, path))
            known.update({name: value for name, value in answer.items() if isinstance(value, str)} if isinstance(answer, dict) else {})
        for variant in [(body, number, key), (body, number, next(keys)), (body, 10**6 + next(keys), next(keys)), ({"nonsense": 1}, number, next(keys))]:
            yield from send(method, path, *variant)
        if method not in ("GET", "HEAD") and not until(cluster.takes_writes, 20):
            yield f"no write is taken after {method} {path}"
            return
    for made in cluster.must("GET", "/_cat/indices?format=json"):
        if re.search(r"\d{7}", made["index"]):
            cluster.ask("DELETE", f"/{made['index']}")
    cluster.ask("DELETE", "/_snapshot/*")


def contents(cluster, via):
    hits = cluster.must("POST", "/shop*,switched*/_search?timeout=30s", {"size": 1000, "version": True}, via=via)["hits"]["hits"]
    return {(hit["_index"], hit["_id"]): (hit["_version"], hit["_source"]) for hit in hits}


def faults(cluster):
    numbers, succeeded = itertools.count(1), set()
    restart(cluster, NEW, *UPGRADED)
    for wanted in (STAYING, UPGRADED):
        while (leader := until(lambda: cluster.status().get("leader"), 30)) not in wanted:
            restart(cluster, NEW if leader in UPGRADED else previous(), leader)
        for via, is_keyed in itertools.product(["a1", "b1"], [True, False]):
            yield from tour(cluster, next(numbers), via, is_keyed, succeeded)
            say(f"toured by way of {via} under {leader}; {len(succeeded)} requests have succeeded")
            assert cluster.status().get("leader") in wanted, "the other build took the lead, so this proves too little"
    say("these never succeeded:", sorted({request[:2] for request in TOUR} - succeeded))
    before = contents(cluster, "a1")
    assert len(before) > 80
    yield from (f"{name} has stopped" for name in UPGRADED + STAYING if not cluster.pid(name))
    # Until the evacuation has been undone, two copies may share a zone, which then cannot be spared.
    if not until(lambda: (status := cluster.status()).get("sets_sharing_a_zone", 0) == 0 and status["nodes"] and not status["moves"], 120):
        yield "the replicas do not move back"
    cluster.kill(*UPGRADED)
    if not until(lambda: cluster.takes_writes("b1"), 30):
        yield f"the old build does not take over: {cluster.ask('PUT', '/canary/_doc/1', {'n': 1}, via='b1')}; {cluster.status('b1')}"
    cluster.kill(*STAYING)
    cluster.binary = previous()
    cluster.start(*UPGRADED, *STAYING)
    if not until(lambda: cluster.is_green() and cluster.takes_writes(), 90) or contents(cluster, "a1") != before:
        yield f"the old build does not serve what the new one stored: {cluster.states()}"
    yield from (f"{name} logged: {line}" for name in cluster.nodes() for line in re.findall(r".*(?:is unreadable|panicked|cannot apply).*", cluster.log(name)))


def body():
    with tempfile.TemporaryDirectory() as folder:
        with cluster_of(previous(), 11200, "--nodes", "6", "--snapshot-folder", folder, kind=Keyed) as cluster:
            return next(faults(cluster), None)


judge(body)
