#!/usr/bin/env python3
"""Shows where epochs spend their time, from the logs of nodes that ran with RUST_LOG=info,epochs=trace on one machine.

    timeline.py LOGS_FOLDER [FROM UNTIL]     the times are in seconds since 1970

A stage ends when a majority of every replica set has ended it. Each figure is in ms after the epoch was proposed.
"""
import glob, math, re, sys
from collections import defaultdict
from datetime import datetime

LARGE_BYTES = 512 << 10
LINE = re.compile(r"(\S+) +TRACE epochs: (\w+) (.*)")


def read(folder, first, last):
    """Each epoch's events, and under None those that belong to no epoch."""
    epochs = defaultdict(lambda: defaultdict(list))
    for path in glob.glob(f"{folder}/*.log"):
        for time, kind, fields in (found.groups() for found in map(LINE.match, open(path, errors="replace")) if found):
            event = {name: int(value) if value.isdigit() else value for name, value in (it.split("=") for it in fields.split())}
            event["at"] = datetime.fromisoformat(time).timestamp() * 1e6
            if first <= event["at"] / 1e6 <= last:
                epochs[event.get("epoch")][kind].append(event)
    return epochs


def stages(events):
    def of_majorities(kind, sets, value):
        by_set = defaultdict(list)
        for event in events[kind]:
            if event["set"].startswith(sets):
                by_set[event["set"]].append(value(event))
        return max((sorted(values)[len(values) // 2] for values in by_set.values()), default=None)

    visible = events["visible"][0]
    began = visible["at"] - visible["took"]
    yield "sealed", events["sealed"][0]["took"]
    for sets in ("partition", "group"):
        yield f"{sets}s begin", of_majorities("applied", sets, lambda it: it["at"] - it["took"] - began)
        yield " of which for flushes", of_majorities("applied", sets, lambda it: it["room"])
        yield f"{sets}s have applied", of_majorities("applied", sets, lambda it: it["at"] - began)
        yield f"{sets}s have logged", of_majorities("logged", sets, lambda it: it["at"] - began)
    yield "visible", visible["took"]


def percentiles(micros):
    micros = sorted(it for it in micros if it is not None)
    return "/".join(f"{micros[int(share * (len(micros) - 1))] / 1000:.0f}" for share in (0.5, 0.9, 1)) if micros else "-"


if len(sys.argv) not in (2, 4):
    sys.exit(__doc__)
epochs = read(sys.argv[1], *map(float, sys.argv[2:] or (0, math.inf)))
rows = defaultdict(lambda: ([], []))
for events in epochs.values():
    if events["sealed"] and events["visible"]:
        is_large = any(it["set"].startswith("partition") and it["bytes"] >= LARGE_BYTES for it in events["applied"])
        for name, micros in stages(events):
            rows[name][is_large].append(micros)
print(f"{'p50/p90/most':24}", *(f"{len(it)} {size}".ljust(14) for it, size in zip(rows["visible"], ("small", "large"))))
for name, columns in rows.items():
    print(f"{name:24}", *(percentiles(it).ljust(14) for it in columns))
print("syncs of slices", percentiles(it["took"] for it in epochs[None]["staged"]))
