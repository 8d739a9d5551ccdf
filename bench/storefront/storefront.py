#!/usr/bin/env python3
"""Times what shops send on Epochal and on OpenSearch, by each one's CPU, and compares the answers. See README.md."""

import argparse
import collections
import copy
import functools
import http.client
import json
import multiprocessing
import random
import re
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "testing/differential"))
from catalogue import ALIASES, ANALYSIS, MAPPING, TEXTS, Catalogue, Shopper
from kinds import OF_TEXTS, OTHER_READS, SEARCHES, WRITES
from main import Server, compare_search, difference
from ties import untied

# A server that takes less than this share of a core has finished what writes left it to do.
IDLE_CORES = 0.1
TURN_SECONDS = 0.25


class Timed(Server):
    def __init__(self, url, pid):
        super().__init__(url)
        # The clock of another process's CPU time, as `clock_getcpuclockid` names it.
        self.clock = ~pid << 3 | 2

    def of_texts(self):
        """The same server, with the index of texts in place of `listings`."""
        other = copy.copy(self)
        other.prefix = "texts-of-"
        return other

    def cpu(self):
        return time.clock_gettime(self.clock)

    def wait_for_reissues(self) -> None:
        """Epochal moves common terms after a load, for minutes and at half a core. OpenSearch has no such status."""
        self.connection.close()
        while any(term["reissuing"] for term in self.send("GET", "/_epochal/status").get("split_terms", [])):
            time.sleep(1)

    def wait_until_idle(self, seconds):
        """Returns the CPU time that it took while it had nothing to do."""
        wasted = 0
        for _ in range(600 // seconds):
            before = self.cpu()
            time.sleep(seconds)
            if (taken := self.cpu() - before) < IDLE_CORES * seconds:
                return wasted + taken
        return wasted


def bulk_body(fields, first):
    """For the processes that `load` forks."""
    numbers = range(first, min(CATALOGUE.size, first + 1000))
    source = lambda number: {field: value for field, value in CATALOGUE.product(number).items() if field in fields}
    return "".join(f'{{"index":{{"_id":"{it}"}}}}\n{json.dumps(source(it))}\n' for it in numbers).encode()


def send_bulk(server, body):
    connection = http.client.HTTPConnection(server.connection.host, server.connection.port)
    while True:
        connection.request("POST", f"/{server.prefix}listings/_bulk?timeout=60s", body, {"Content-Type": "application/json"})
        answer = json.load(connection.getresponse())
        if not any(it.get("status") == 429 for it in [answer, *(item["index"] for item in answer.get("items", []))]):
            assert answer.get("errors") is False, str(answer)[:1000]
            return connection.close()
        time.sleep(1)


def fill(server, catalogue, settings, fields=MAPPING, aliases=ALIASES):
    """Returns the bodies that are left for a second segment."""
    server.send("DELETE", "/listings")
    definition = {"settings": {"analysis": ANALYSIS, **settings}, "mappings": {"properties": fields}, "aliases": aliases}
    answer = server.send("PUT", "/listings", definition)
    assert answer.get("acknowledged"), answer
    global CATALOGUE
    CATALOGUE, firsts = catalogue, range(0, catalogue.size, 1000)
    body_from = functools.partial(bulk_body, fields)
    # With only one segment, OpenSearch's phrase suggester would smooth by another formula.
    firsts, in_a_second_segment = (firsts[:-1], firsts[-1:]) if fields == TEXTS else (firsts, [])
    with multiprocessing.get_context("fork").Pool(4) as makers, ThreadPoolExecutor(3) as senders:
        for some in range(0, len(firsts), 48):
            list(senders.map(lambda body: send_bulk(server, body), makers.imap(body_from, firsts[some : some + 48])))
    return [body_from(first) for first in in_a_second_segment]


def load(server, catalogue, settings, fields=MAPPING, aliases=ALIASES):
    if server.send("GET", "/listings/_count").get("count") == catalogue.size:
        return
    before = server.cpu()
    in_a_second_segment = fill(server, catalogue, settings, fields, aliases)
    server.connection.timeout = None
    server.connection.close()
    if settings:
        # OpenSearch completes a phrase's prefix segment by segment. One segment is also its quickest.
        server.send("POST", "/listings/_forcemerge?max_num_segments=1")
    for body in in_a_second_segment:
        send_bulk(server, body)
    server.send("POST", "/listings/_refresh")
    server.wait_for_reissues()
    server.wait_until_idle(15)
    print(f"loaded {catalogue.size} products into {server.prefix}listings with {server.cpu() - before:.0f} s of CPU", file=sys.stderr)


def requests_of(name, catalogue, seed):
    """Endless requests of a kind. Each is a search or None, and a function that sends it to a server."""
    rng = random.Random(f"{seed} {name}")
    while True:
        made = (SEARCHES | OTHER_READS | WRITES)[name](Shopper(catalogue, rng))
        yield (made, lambda server, it=made: server.search("listings", it)) if name in SEARCHES else (None, made)


def measure(servers, requests, options, is_write):
    """Sends both the same requests, in turns. Gives those, and for each server its CPU time, latencies and answers."""
    sent, results = [], [{"cpu": 0, "latencies": [], "answers": []} for _ in servers]
    while len(sent) < options.requests and max(sum(it["latencies"]) for it in results) < options.seconds:
        slowest = max(statistics.fmean(it["latencies"] or [1]) for it in results)
        turn = [next(requests) for _ in range(max(2, min(options.requests - len(sent), int(TURN_SECONDS / slowest))))]
        sent += turn
        for server, result in zip(servers, results):
            before = server.cpu()
            for _, send in turn:
                began = time.monotonic()
                result["answers"].append(send(server))
                result["latencies"].append(time.monotonic() - began)
            result["cpu"] += server.cpu() - before
    if is_write:
        # Flushes and merges come later.
        before = [server.cpu() for server in servers]
        for server, result, before in zip(servers, results, before):
            result["cpu"] -= server.wait_until_idle(options.settle)
            result["cpu"] += server.cpu() - before
    return sent, results


def disagreements(servers, sent, results):
    for (search, _), ours, theirs in zip(sent, *(it["answers"] for it in results)):
        if search is None:
            unlike = difference(ours, theirs)
        elif "error" in ours or "error" in theirs:
            unlike = f"refused: {ours.get('error') or theirs.get('error')}"
        else:
            unlike = compare_search(*servers, untied(search, servers[1]), collections.Counter())
        if unlike:
            yield f"{unlike[:400]}\n    {json.dumps(search)[:1000]}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--epochal", required=True, nargs=2, metavar=("URL", "PID"), help="its index `listings` is replaced")
    parser.add_argument("--opensearch", required=True, nargs=2, metavar=("URL", "PID"), help="likewise")
    parser.add_argument("--products", type=int, default=100_000)
    parser.add_argument("--catalogue", type=int, default=1, help="its seed")
    parser.add_argument("--seed", type=int, default=1, help="that of the requests")
    parser.add_argument("--kinds", default="", help="a regular expression for their names")
    parser.add_argument("--requests", type=int, default=200, help="the most of each kind")
    parser.add_argument("--seconds", type=float, default=2, help="about the most for each kind and server")
    parser.add_argument("--warm-ups", type=int, default=1, help="untimed rounds of all the reads (a write has one), with other requests")
    parser.add_argument("--settle", type=int, default=10, help="writes are done after so many seconds of idleness")
    parser.add_argument("--no-writes", action="store_true", help="leave the indexes fit for another run")
    parser.add_argument("--no-comparison", action="store_true", help="of the answers")
    options = parser.parse_args()
    servers = [Timed(url, int(pid)) for url, pid in [options.epochal, options.opensearch]]
    catalogue = Catalogue(options.products, options.catalogue)
    names = [name for name in SEARCHES | OTHER_READS | ({} if options.no_writes else WRITES) if re.search(options.kinds, name)]
    servers_of = lambda name: [server.of_texts() if name in OF_TEXTS else server for server in servers]
    for server, settings in zip(servers, [{}, {"number_of_shards": 1, "number_of_replicas": 0, "requests.cache.enable": False}]):
        load(server, catalogue, settings)
        if OF_TEXTS & set(names):
            load(server.of_texts(), catalogue, settings, TEXTS, {})
    # A connection that has been idle for so long may have been closed.
    servers[0].connection.close()
    for round in range(options.warm_ups):
        for name in filter(lambda name: name not in WRITES, names):
            measure(servers_of(name), requests_of(name, catalogue, f"warm-up {options.seed} {round}"), options, False)

    # Searches may have made a term hot.
    servers[0].wait_for_reissues()
    servers[1].connection.close()
    rows, differences = [], 0
    for name in names:
        if name in WRITES:
            # Not earlier, since writes leave OpenSearch with more segments.
            measure(servers, requests_of(name, catalogue, f"warm-up {options.seed}"), options, True)
        sent, results = measure(servers_of(name), requests_of(name, catalogue, options.seed), options, name in WRITES)
        unlike = [] if options.no_comparison else list(disagreements(servers_of(name), sent, results))
        differences += len(unlike)
        if unlike:
            print(f"{name}: {unlike[0]}", file=sys.stderr)
        ours, theirs = (1000 * it["cpu"] / len(sent) for it in results)
        p50s = [f"{1000 * statistics.median(it['latencies']):.1f}" for it in results]
        rows.append((ours / theirs, name, len(sent), *p50s, f"{ours:.1f}", f"{theirs:.1f}", f"{ours / theirs:.2f}", len(unlike)))
        print(*rows[-1][1:], sep="\t", file=sys.stderr, flush=True)

    print("| Kind | Requests | Epochal p50, ms | OpenSearch p50, ms | Epochal CPU, ms | OpenSearch CPU, ms | CPU ratio | Differences |")
    print("| --- |" + " --: |" * 7)
    for _, *cells in sorted(rows, reverse=True):
        print("| " + " | ".join(map(str, cells)) + " |")
    mean, (worst, name, *_) = statistics.geometric_mean(row[0] for row in rows), max(rows)
    print(f"\n{len(rows)} kinds: geometric mean {mean:.2f}; the worst {worst:.2f} ({name}); {differences} differences")
    return 1 if differences else 0


if __name__ == "__main__":
    sys.exit(main())
