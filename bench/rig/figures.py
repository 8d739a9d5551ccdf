"""Adds up what happened in the slots of a run."""
import csv
import math
import statistics
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

# What is under way when a slot begins belongs to the one before.
SETTLING_SECONDS = 0.4


@dataclass
class Slot:
    words: set[str]
    node_cores: float = 0
    merge_cores: float = 0
    # Both are for each second.
    bytes_sent: float = 0
    packets_sent: float = 0
    searches: list[float] = field(default_factory=list)
    edits: list[float] = field(default_factory=list)
    failed: int = 0
    # The microseconds that all copies of passes took, and those of them that were needless.
    spun: int = 0
    copied: int = 0


def fill(slots: list[Slot], folder: Path, began: float, first_slot: float, slot_seconds: float) -> None:
    def slot_at(time: float) -> Slot:
        number, into = divmod(time - first_slot, slot_seconds)
        return slots[int(number)] if 0 <= number < len(slots) and into > SETTLING_SECONDS else Slot(set())

    with open(folder / "requests.csv") as requests:
        for row in csv.DictReader(requests):
            slot = slot_at(began + int(row["due_us"]) / 1e6)
            if row["outcome"] != "ok":
                slot.failed += 1
            elif row["scheduled"] == "true":
                (slot.edits if row["kind"] == "edit" else slot.searches).append((int(row["done_us"]) - int(row["due_us"])) / 1e3)
    copies = defaultdict(list)
    for log in folder.glob("passes-*"):
        for line in log.read_text().splitlines()[:-1]:
            time, name, micros = line.split()
            copies[name].append((int(micros), float(time)))
    for runs in copies.values():
        slot, spun = slot_at(max(runs)[1]), sum(micros for micros, _ in runs)
        slot.spun += spun
        slot.copied += spun - max(runs)[0]


def percentile(times: list[float], share: float) -> float:
    return sorted(times)[int(len(times) * share)] if times else math.nan


def compare(variants: list[str], always: set[str], slots: list[Slot]) -> None:
    print("p50 p99 (slots' least-most) p99.6 p99.9 | edit p50 p99 | failed% | cores: nodes merges | sent: MB/s packets/ms | copies% | variant")
    for variant in variants:
        own = [slot for slot in slots if slot.words == always | set(variant.split(","))]
        searches, edits = [it for slot in own for it in slot.searches], [it for slot in own for it in slot.edits]
        p50, p99, p996, p999 = (percentile(searches, share) for share in (0.5, 0.99, 0.996, 0.999))
        by_slot, failed = [percentile(slot.searches, 0.99) for slot in own], sum(slot.failed for slot in own)
        nodes, merges = statistics.mean(it.node_cores for it in own), statistics.mean(it.merge_cores for it in own)
        megabytes, packets = statistics.mean(it.bytes_sent for it in own) / 1e6, statistics.mean(it.packets_sent for it in own) / 1e3
        copies = 100 * sum(slot.copied for slot in own) / max(1, sum(slot.spun for slot in own))
        print(
            f"{p50:.1f} {p99:.1f} ({min(by_slot):.0f}-{max(by_slot):.0f}) {p996:.0f} {p999:.0f} | "
            f"{percentile(edits, 0.5):.0f} {percentile(edits, 0.99):.0f} | "
            f"{100 * failed / (failed + len(searches) + len(edits)):.2f} | {nodes:.2f} {merges:.1f} | "
            f"{megabytes:.0f} {packets:.0f} | {copies:.1f} | {variant}"
        )


def effects(words: list[str], slots: list[Slot]) -> None:
    """Each word is in half of the slots, and independent of the others, so a difference of means is its effect alone."""
    measures = {
        "p50": [percentile(slot.searches, 0.5) for slot in slots],
        "p95": [percentile(slot.searches, 0.95) for slot in slots],
        "p99": [percentile(slot.searches, 0.99) for slot in slots],
        "p99.8": [percentile(slot.searches, 0.998) for slot in slots],
        "edit p50": [percentile(slot.edits, 0.5) for slot in slots],
        "edit p99": [percentile(slot.edits, 0.99) for slot in slots],
        "cores": [slot.node_cores for slot in slots],
    }
    changes, errors = [], []
    for values in measures.values():
        logs = [100 * math.log(value) for value in values]
        halves = [2 * statistics.mean(it if word in slot.words else -it for it, slot in zip(logs, slots)) for word in words]
        unexplained = max(0, statistics.pvariance(logs) - sum((change / 2) ** 2 for change in halves))
        changes.append(halves)
        errors.append(2 * math.sqrt(unexplained / (len(slots) - len(words) - 1)))
    print("The effects in percent, on", ", ".join(f"{name} ({statistics.geometric_mean(it):.1f})" for name, it in measures.items()))
    print(*(f"{error:5.1f}" for error in errors), f"the standard error; {sum(slot.failed for slot in slots)} requests failed")
    for place, word in enumerate(words):
        print(*(f"{change[place]:+5.1f}" for change in changes), word)
