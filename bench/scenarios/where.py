"""Says where the time of a run on separate machines went, from the records of `waits.py`. `machine report --where` prints it."""

import itertools
import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from statistics import median
from typing import Any

Row = dict[str, float | str]
Event = dict[str, Any]


@dataclass
class Server:
    name: str
    role: str
    waits: list[str]
    epochs: list[str]


@dataclass
class Replica:
    """One replica's part in one epoch. The times are in ms after the leader proposed that."""

    server: str
    set: str
    bytes: int
    began: float
    applied: float
    logged: float
    sync: float

    @property
    def done(self) -> float:
        return max(self.applied, self.logged)


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[round(share * (len(ordered) - 1))]


def seconds_of(servers: list[Server], start: float, end: float) -> defaultdict[str, float]:
    """The seconds of each use, and under `wall` those that were watched. The fall of a counter at a restart is left out."""
    total: defaultdict[str, float] = defaultdict(float)
    for server in servers:
        readings = [(at, uses) for at, uses in map(json.loads, server.waits) if start - 0.5 <= at <= end + 0.5]
        for (before_at, before), (at, after) in itertools.pairwise(readings):
            total["wall"] += at - before_at
            for name, seconds in after.items():
                total[name] += max(0, seconds - before.get(name, 0))
    return total


def machines(servers: list[Server], start: float, end: float) -> Iterator[list[Row]]:
    """For each role, the shares of its cores' time. Then the cores that each kind of thread had, and waited for."""
    cores: list[Row] = []
    threads: list[Row] = []
    for role in sorted({server.role for server in servers}):
        own = [server for server in servers if server.role == role]
        it = seconds_of(own, start, end)
        if not it["wall"]:
            continue
        node = it["node user"] + it["node system"]
        shares = {"node's code": it["node user"], "its system calls": it["node system"], "interrupts": it["irq"] + it["softirq"]}
        shares |= {"other programs": it["user"] + it["nice"] + it["system"] - node}
        shares |= {"disk": it["iowait"], "stolen": it["stolen"], "idle": it["idle"]}
        row: Row = {"% of cores": role}
        row |= {name: 100 * seconds / sum(shares.values()) for name, seconds in shares.items()}
        row |= {f"% short of {name}": 100 * it[f"pressure {name}"] / it["wall"] for name in ("cpu", "io", "memory")}
        cores.append(row)
        for name in sorted(name.removeprefix("ran ") for name in it if name.startswith("ran ") and it[name] > 0.005 * it["wall"]):
            ran, queued = (len(own) * it[f"{state} {name}"] / it["wall"] for state in ("ran", "queued"))
            threads.append({"threads": f"{role} {name}", "running": ran, "waiting for a core": queued})
    yield cores
    yield threads


def read_epochs(servers: list[Server], start: float, end: float) -> list[dict[str, list[Event]]]:
    """The events of each epoch that became visible, by their kinds."""
    epochs: defaultdict[int, dict[str, list[Event]]] = defaultdict(lambda: defaultdict(list))
    for server in servers:
        for event in map(json.loads, server.epochs):
            if start <= event["at"] <= end:
                epochs[event["epoch"]][event["kind"]].append(event | {"server": server.name})
    return [events for events in epochs.values() if events["sealed"] and events["visible"]]


def replicas(events: dict[str, list[Event]], sets: str) -> list[Replica]:
    visible = events["visible"][0]
    proposed = 1000 * visible["at"] - visible["took"] / 1000
    syncs = {(it["server"], it["set"]): it for it in events["logged"]}
    found = []
    for it in events["applied"]:
        if it["set"].startswith(sets) and (sync := syncs.get((it["server"], it["set"]))):
            applied, logged = 1000 * it["at"] - proposed, 1000 * sync["at"] - proposed
            found.append(Replica(it["server"], it["set"], it["bytes"], applied - it["took"] / 1000, applied, logged, sync["took"] / 1000))
    return found


def awaited(own: list[Replica], phase: str) -> Replica:
    """The replica that gave the last set its majority, which is all that an epoch waits for."""
    by_set = defaultdict(list)
    for replica in sorted(own, key=lambda it: getattr(it, phase)):
        by_set[replica.set].append(replica)
    return max((of_set[len(of_set) // 2] for of_set in by_set.values()), key=lambda it: getattr(it, phase))


def typical_and_slow(values: list[float]) -> str:
    return f"{percentile(values, 0.5):.0f}/{percentile(values, 0.99):.0f}" if values else "-"


def phases(epochs: list[dict[str, list[Event]]]) -> Iterator[list[Row]]:
    """When half, nine tenths and all of the replicas had ended each phase: in the typical epoch, and at the 99th percentile."""
    rows: list[Row] = []
    for sets, phase in itertools.product(("partition", "group"), ("began", "applied", "logged")):
        ends = [own for events in epochs if (own := replicas(events, sets))]
        row: Row = {"ms, p50/p99": f"{sets}s {phase}"}
        for name, share in ("half", 0.5), ("90%", 0.9), ("last", 1.0):
            row[name] = typical_and_slow([percentile((getattr(it, phase) for it in own), share) for own in ends])
        rows.append(row | {"majorities": typical_and_slow([getattr(awaited(own, phase), phase) for own in ends])})
    yield rows

    def millis(kind: str, field: str) -> str:
        return typical_and_slow([it[field] / 1000 for events in epochs for it in events[kind]])

    whole: Row = {"epochs": str(len(epochs)), "pause": millis("sealed", "pause"), "sealed": millis("sealed", "took")}
    whole |= {"visible": millis("visible", "took"), "batch until sealed": millis("answered", "to_seal")}
    yield [whole | {"batch until answered": millis("answered", "took")}]


def lateness(last: Replica, own: list[Replica]) -> str:
    """The largest part of what a replica took more than the typical one."""
    usual_work = median(it.applied - it.began for it in own)
    expected_work = usual_work * last.bytes / (median(it.bytes for it in own) or 1)
    causes = {"began late": last.began - median(it.began for it in own), "more work": expected_work - usual_work}
    causes["slower"] = last.applied - last.began - expected_work
    causes["sync"] = last.done - last.applied - median(it.done - it.applied for it in own)
    return max(causes, key=causes.__getitem__)


def stragglers(epochs: list[dict[str, list[Event]]]) -> list[Row]:
    """Why the last replica was last, and the one that was waited for, in percent of the epochs."""
    rows: list[Row] = []
    for sets, which in itertools.product(("partition", "group"), ("last", "awaited")):
        causes: Counter[str] = Counter()
        servers: Counter[str] = Counter()
        for own in filter(None, (replicas(events, sets) for events in epochs)):
            last = awaited(own, "done") if which == "awaited" else max(own, key=lambda it: it.done)
            causes[lateness(last, own)] += 1
            servers[last.server] += 1
        if count := causes.total():
            row: Row = {"% of epochs": f"{which} {sets}"}
            row |= {cause: 100 * causes[cause] / count for cause in ("began late", "more work", "slower", "sync")}
            rows.append(row | {"most often": ", ".join(f"{name} {100 * n / count:.0f}" for name, n in servers.most_common(3))})
    return rows


def tables(servers: list[Server], start: float, end: float) -> list[list[Row]]:
    epochs = read_epochs(servers, start, end)
    return [table for table in (*machines(servers, start, end), *(phases(epochs) if epochs else ()), stragglers(epochs)) if table]
