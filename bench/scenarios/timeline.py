#!/usr/bin/env python3
"""Shows where edits spend their time, from the logs of nodes that ran with RUST_LOG=info,epochs=trace and whose clocks agree.

    timeline.py LOGS_FOLDER [FROM UNTIL]     the times are in seconds since 1970

Each figure is in ms after the leader proposed the epoch. A replica's stage ends when a majority of every set has ended it.
A gateway's stages have a figure for each batch.
"""
import math
import re
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from datetime import datetime
from pathlib import Path

LARGE_BYTES = 512 << 10
LINE = re.compile(r"(\S+) +TRACE epochs: (\w+) (.*)")
# Its numbers by name, and its replica set.
Event = tuple[dict[str, float], str]
Events = dict[str, list[Event]]


def read(folder: Path, first: float, last: float) -> dict[float, Events]:
    """Each epoch's events by their kind, and under 0 those that belong to no epoch."""
    epochs: dict[float, Events] = defaultdict(lambda: defaultdict(list))
    for path in folder.rglob("*.log"):
        for found in filter(None, map(LINE.match, path.read_text(errors="replace").splitlines())):
            fields = dict(it.split("=") for it in found[3].split())
            numbers = {name: float(value) for name, value in fields.items() if value.isdigit()}
            numbers["at"] = datetime.fromisoformat(found[1]).timestamp() * 1e6
            if first <= numbers["at"] / 1e6 <= last:
                epochs[numbers.get("epoch", 0)][found[2]].append((numbers, fields.get("set", "")))
    return epochs


def proposed(events: Events) -> float:
    visible, _ = events["visible"][0]
    return visible["at"] - visible["took"]


def stages(events: Events) -> Iterator[tuple[str, list[float]]]:
    began = proposed(events)

    def of_majorities(kind: str, sets: str, value: Callable[[dict[str, float]], float]) -> list[float]:
        by_set = defaultdict(list)
        for numbers, name in events[kind]:
            if name.startswith(sets):
                by_set[name].append(value(numbers))
        return sorted(sorted(values)[len(values) // 2] for values in by_set.values())[-1:]

    batches = [numbers for numbers, _ in events["answered"]]
    yield "batches leave", [it["at"] - it["took"] - began for it in batches]
    yield " staging takes", [it["to_stage"] for it in batches if "to_stage" in it]
    yield "sealed", [events["sealed"][0][0]["took"]]
    for sets in ("partition", "group"):
        yield f"{sets}s begin", of_majorities("applied", sets, lambda it: it["at"] - it["took"] - began)
        yield " of which for flushes", of_majorities("applied", sets, lambda it: it["room"])
        yield " applying takes", [numbers["took"] for numbers, name in events["applied"] if name.startswith(sets)]
        yield f"{sets}s have applied", of_majorities("applied", sets, lambda it: it["at"] - began)
        yield f"{sets}s have logged", of_majorities("logged", sets, lambda it: it["at"] - began)
    yield "announced", [events["visible"][0][0]["took"]]
    yield "batches are answered", [it["at"] - began for it in batches]


def percentiles(micros: list[float]) -> str:
    micros = sorted(micros)
    return "/".join(f"{micros[int(share * (len(micros) - 1))] / 1000:.0f}" for share in (0.5, 0.9, 0.99)) if micros else "-"


def main() -> None:
    if len(sys.argv) not in (2, 4):
        sys.exit(__doc__)
    epochs = read(Path(sys.argv[1]), *(map(float, sys.argv[2:]) if sys.argv[2:] else (0, math.inf)))
    whole = {epoch: events for epoch, events in epochs.items() if events["sealed"] and events["visible"]}
    rows: dict[str, tuple[list[float], list[float]]] = defaultdict(lambda: ([], []))
    for epoch, events in whole.items():
        is_large = any(name.startswith("partition") and it["bytes"] >= LARGE_BYTES for it, name in events["applied"])
        rows["the epoch before"][is_large].extend([proposed(events) - proposed(whole[epoch - 1])] if epoch - 1 in whole else [])
        for name, micros in stages(events):
            rows[name][is_large].extend(micros)
    counts = (f"{len(it)} {size}" for it, size in zip(rows["announced"], ("small", "large")))
    print(f"{'p50/p90/p99':24}", *(it.ljust(14) for it in counts))
    for name, columns in rows.items():
        print(f"{name:24}", *(percentiles(it).ljust(14) for it in columns))
    syncs = [numbers["took"] for numbers, _ in epochs[0]["staged"]]
    print(f"syncs of slices, {len(syncs) / max(1, len(whole)):.0f} an epoch:", percentiles(syncs))


if __name__ == "__main__":
    main()
