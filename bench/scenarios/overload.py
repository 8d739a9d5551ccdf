#!/usr/bin/env python3
"""Founds a cluster, finds its capacity, and offers it multiples of that. Prints how each overload levels off.

The traffic is open-loop and goes to all gateways: searches, and 0.24 bulks of ten edits for each. The capacity is the highest rate at
which nothing fails and the limits hold. A case is a multiple of it, such as `5`, with `+stall` or `+hasty` or both. In a stall, two replicas
of a set are frozen for the overload's first 6 s. Hasty edits have a `timeout` of 400 ms. Exits with 1 if any case misses an aim.
"""

import argparse
import json
import multiprocessing
import os
import random
import re
import resource
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

SEARCH, EDIT = KINDS = (0, 1)
BULKS_FOR_A_SEARCH = 0.24
LISTINGS = 50_000
CALM_SHARE, BEFORE, AFTER, STALL = 0.5, 3, 9, 6
# The gateways have so long to find an overload, or to clear what a stall has left.
SETTLING = 2
LEAST_DONE, MOST_UNKNOWN, LATEST_RECOVERY = 0.8, 0.001, 5
MAPPINGS = {"mappings": {"properties": {"title": {"type": "text"}, "tags": {"type": "keyword"}, "price": {"type": "integer"}}}}
LENGTH = re.compile(rb"(?i)content-length: (\d+)")


class Answer(NamedTuple):
    kind: int
    due: float
    done: float
    # It is 0 if the connection failed, and 207 if some item did.
    status: int


class Phase(NamedTuple):
    seconds: float
    searches_a_second: float
    options: str = ""
    # The ports of gateways that are sent nothing.
    shunned: tuple[int, ...] = ()


def word(among: int) -> int:
    return int(among ** random.random())


def bulk_of(ids: range | list[int]) -> str:
    def listing() -> str:
        title = " ".join(f"w{word(20000)}" for _ in range(10))
        return json.dumps({"title": title, "tags": [f"t{word(5000)}" for _ in range(12)], "price": word(9999)})

    return "".join(f'{{"index":{{"_id":"{it}"}}}}\n{listing()}\n' for it in ids)


def new_body(kind: int) -> bytes:
    search = {"size": 24, "query": {"match": {"title": {"query": f"w{word(20000)} w{word(100)}", "operator": "and"}}}}
    return (json.dumps(search) if kind == SEARCH else bulk_of(random.sample(range(LISTINGS), 10))).encode()


BODIES = [[new_body(kind) for _ in range(2000)] for kind in KINDS]


def request(kind: int, options: str) -> bytes:
    path = "_search?filter_path=epoch,error.reason" if kind == SEARCH else f"_bulk?filter_path=errors,error.reason{options}"
    body = random.choice(BODIES[kind])
    return f"POST /shop/{path} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body


class Sender:
    """Has as many connections as it needs, and retries nothing."""

    def __init__(self, began: float) -> None:
        self.began, self.poll = began, select.epoll()
        self.idle: dict[int, list[socket.socket]] = defaultdict(list)
        self.busy: dict[int, tuple[socket.socket, int, int, float, bytes]] = {}
        self.answers: list[Answer] = []

    def now(self) -> float:
        return time.monotonic() - self.began

    def send(self, port: int, kind: int, due: float, options: str) -> None:
        try:
            link = self.idle[port].pop() if self.idle[port] else socket.create_connection(("127.0.0.1", port))
            link.sendall(request(kind, options))
        except OSError:
            return self.answers.append(Answer(kind, due, self.now(), 0))
        self.poll.register(link, select.EPOLLIN)
        self.busy[link.fileno()] = (link, port, kind, due, b"")

    def receive(self, wait: float) -> None:
        for number, _ in self.poll.poll(wait):
            link, port, kind, due, data = self.busy.pop(number)
            try:
                more = link.recv(65536)
            except OSError:
                more = b""
            head, found, body = (data + more).partition(b"\r\n\r\n")
            length = LENGTH.search(head)
            if more and not (found and length and len(body) >= int(length[1])):
                self.busy[number] = (link, port, kind, due, data + more)
                continue
            status = 0 if not more else 207 if b'"errors":true' in body else int(head[9:12])
            self.answers.append(Answer(kind, due, self.now(), status))
            self.poll.unregister(link)
            link.close() if not more or b"connection: close" in head else self.idle[port].append(link)


def send_a_part(ports: list[int], phases: list[Phase], began: float, part: float) -> list[Answer]:
    random.seed()
    sender, end = Sender(began), 0.0
    for seconds, rate, options, shunned in phases:
        due, end, in_use = end, end + seconds, [port for port in ports if port not in shunned]
        while (due := due + random.expovariate(part * rate * (1 + BULKS_FOR_A_SEARCH))) < end:
            while sender.now() < due:
                sender.receive(0.001)
            if random.random() < 0.05:
                sender.receive(0)
            sender.send(random.choice(in_use), int(random.random() * (1 + BULKS_FOR_A_SEARCH) > 1), due, options)
    while sender.busy and sender.now() < end + 15:
        sender.receive(0.1)
    return sender.answers + [Answer(kind, due, sender.now(), 0) for _, _, kind, due, _ in sender.busy.values()]


@dataclass
class Cluster:
    folder: Path
    limits: list[float]

    def nodes(self) -> list[dict[str, Any]]:
        return list(json.loads((self.folder / "cluster.json").read_text())["nodes"])

    def ports(self, of: list[str] | None = None) -> list[int]:
        return [int(it["url"].rpartition(":")[2]) for it in self.nodes() if it["url"] and (of is None or it["name"] in of)]

    def ask(self, method: str, path: str, body: str) -> None:
        url = f"http://127.0.0.1:{self.ports()[0]}/shop{path}?timeout=60s"
        urllib.request.urlopen(urllib.request.Request(url, body.encode(), {"Content-Type": "application/json"}, method=method)).read()

    def signal(self, names: list[str], number: int) -> None:
        for name in names:
            os.kill(int((self.folder / "run" / f"{name}.pid").read_text()), number)

    def offer(self, phases: list[Phase], frozen: list[str]) -> list[Answer]:
        """Some nodes are frozen as the second phase begins."""
        ports, senders, began = self.ports(), len(os.sched_getaffinity(0)), time.monotonic() + 0.2
        with multiprocessing.get_context("fork").Pool(senders) as pool:
            for after, number in ((0, signal.SIGSTOP), (STALL, signal.SIGCONT)) if frozen else ():
                threading.Timer(began + BEFORE + after - time.monotonic(), self.signal, (frozen, number)).start()
            return [it for part in pool.starmap(send_a_part, [(ports, phases, began, 1 / senders)] * senders) for it in part]

    def keeps_limits(self, answers: list[Answer]) -> bool:
        return all(it.status == 200 for it in answers) and all(percentile(answers, kind, 99) <= self.limits[kind] for kind in KINDS)


def percentile(answers: list[Answer], kind: int, percent: int) -> float:
    """In milliseconds, of those that succeeded."""
    times = sorted(it.done - it.due for it in answers if it.kind == kind and it.status == 200) or [0]
    return 1000 * times[len(times) * percent // 100]


def describe(answers: list[Answer]) -> str:
    def of(kind: int) -> str:
        statuses = dict(sorted(Counter(it.status for it in answers if it.kind == kind).items()))
        return f"{statuses} {percentile(answers, kind, 50):.0f}/{percentile(answers, kind, 99):.0f} ms".ljust(56)

    return f"searches {of(SEARCH)} edits {of(EDIT)}".rstrip()


def find_capacity(cluster: Cluster, rate: float) -> float:
    """A rate gets a second try, since one hiccup of the machine says nothing of it."""
    held, misses = 0.0, 0
    while misses < 2:
        answers = [it for it in cluster.offer([Phase(1, rate / 2), Phase(4, rate)], []) if it.due > 1]
        print(f"{rate:6.0f} a second: {describe(answers)}", file=sys.stderr)
        held, rate, misses = (rate, rate * 1.25, 0) if cluster.keeps_limits(answers) else (held, rate, misses + 1)
    return held or sys.exit("The limits do not hold at the first rate.")


def run_case(cluster: Cluster, capacity: float, case: str, seconds: int) -> bool:
    times, *troubles = case.split("+")
    stall = STALL if "stall" in troubles else 0
    # One node of each of two zones has a replica of the first partition.
    frozen = [next(it["name"] for it in cluster.nodes() if it["name"][0] == zone and "documents" in it["roles"]) for zone in "bc" if stall]
    surge = Phase(seconds, float(times) * capacity, "&timeout=400ms" * ("hasty" in troubles))
    in_stall = surge._replace(seconds=stall, shunned=tuple(cluster.ports(frozen)))
    answers = cluster.offer([Phase(BEFORE, CALM_SHARE * capacity), in_stall, surge, Phase(AFTER, CALM_SHARE * capacity)], frozen)
    began, ended = BEFORE + stall, BEFORE + stall + seconds
    for second in range(ended + AFTER):
        print(f"{second:4} s  {describe([it for it in answers if int(it.done) == second])}", file=sys.stderr)

    settled = [it for it in answers if began + SETTLING <= it.done < ended]
    due = [capacity * (seconds - SETTLING) * share for share in (1, BULKS_FOR_A_SEARCH)]
    done = [sum(it.kind == kind and it.status == 200 for it in settled) / due[kind] for kind in KINDS]
    outside = [it for it in answers if it.due >= began]
    edits = [it for it in outside if it.kind == EDIT]
    unknown = sum(it.status in (0, 500, 504) for it in edits)
    applied = unknown + sum(it.status == 200 for it in edits)
    others = sum(it.status not in (200, 429) for it in outside) - unknown
    is_back = (cluster.keeps_limits([it for it in answers if it.due >= ended + second]) for second in range(AFTER - 2))
    back = next((second for second, holds in enumerate(is_back) if holds), None)
    print(
        f"| {len(cluster.nodes())} | {capacity:.0f} | {case} | {done[SEARCH]:.0%} | {done[EDIT]:.0%} | {percentile(settled, SEARCH, 50):.0f}, "
        f"{percentile(settled, EDIT, 50):.0f} | {unknown / len(edits):.2%} | {unknown / max(applied, 1):.2%} | {others} | {'No' if back is None else back} |",
        flush=True,
    )
    return min(done) >= LEAST_DONE and unknown < MOST_UNKNOWN * len(edits) and back is not None and back <= LATEST_RECOVERY


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("cases", nargs="*", default=["2", "5", "2+stall", "5+stall", "2+hasty", "5+hasty"])
    parser.add_argument("--nodes", default="3")
    parser.add_argument("--memory", default="8G")
    parser.add_argument("--port", default="17000")
    parser.add_argument("--senders", type=int, default=2, help="so many of this process's cores send, and the nodes have the rest")
    parser.add_argument("--limits", type=float, nargs=2, default=[50, 250], help="the p99 of searches and of edits, in ms")
    parser.add_argument("--first-rate", type=float, default=1000, help="where the search for the capacity begins")
    parser.add_argument("--capacity", type=float, help="in searches a second, if it is known")
    parser.add_argument("--seconds", type=int, default=12, help="of each overload, after any stall")
    options = parser.parse_intermixed_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cores, cluster = sorted(os.sched_getaffinity(0)), Cluster(Path(tempfile.mkdtemp(prefix="overload-")), options.limits)

    def launcher(*words: str) -> None:
        subprocess.run([options.program, "cluster", *words, "--dir", cluster.folder], check=True, stdout=subprocess.DEVNULL)

    try:
        os.sched_setaffinity(0, cores[: -options.senders])
        launcher("up", "--nodes", options.nodes, "--memory", options.memory, "--port", options.port)
        os.sched_setaffinity(0, cores[-options.senders :])
        cluster.ask("PUT", "", json.dumps(MAPPINGS))
        for first in range(0, LISTINGS, 1000):
            cluster.ask("POST", "/_bulk", bulk_of(range(first, first + 1000)))
        cluster.offer([Phase(8, CALM_SHARE * (options.capacity or options.first_rate))], [])
        capacity = options.capacity or find_capacity(cluster, options.first_rate)
        print("| Nodes | Capacity | Case | Searches done | Edits done | Their medians, ms | Unknown, of those sent | Of those applied | Other failures | Limits back after, s |")
        print("| --: | --: | --- | --: | --: | --: | --: | --: | --: | --: |", flush=True)
        verdicts = [run_case(cluster, capacity, case, options.seconds) for case in options.cases]
    finally:
        launcher("down")
        shutil.rmtree(cluster.folder, ignore_errors=True)
    sys.exit(not all(verdicts))


if __name__ == "__main__":
    main()
