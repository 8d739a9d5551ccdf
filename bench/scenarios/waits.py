#!/usr/bin/env python3
"""Records what one server computes and waits for, for `where.py`. `machine` runs this on every server.

waits.txt gets the seconds that have gone to each use since this began. epochs.txt gets the trace of a sample of the epochs, if the node
runs with RUST_LOG=info,epochs=trace. Its times are by the first server's clock, so that machines can be compared.
"""

import argparse
import contextlib
import json
import re
import socket
import struct
import threading
import time
from collections import defaultdict, deque
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import NoReturn

PERIOD_SECONDS = 2
EPOCHS_IN_A_SAMPLE = 16
TICKS_A_SECOND = 100
TRACE = re.compile(r"(\S+) +TRACE epochs: (\w+) (.*)")

Event = dict[str, float | str]


class Clock:
    """The first server's time. Of the last half minute's exchanges with it, the quickest says best how far ours is off."""

    def __init__(self, host: str, first: str, port: int) -> None:
        self.exchanges: deque[tuple[float, float]] = deque(maxlen=150)
        threading.Thread(target=self.answer, args=[(host, port)], daemon=True).start()
        threading.Thread(target=self.ask, args=[(first, port)], daemon=True).start()

    def offset(self) -> float:
        return min(list(self.exchanges), default=(0.0, 0.0))[1]

    def answer(self, address: tuple[str, int]) -> NoReturn:
        with socket.socket(type=socket.SOCK_DGRAM) as server:
            server.bind(address)
            while True:
                with contextlib.suppress(OSError):
                    asked, peer = server.recvfrom(8)
                    server.sendto(asked + struct.pack("d", time.time()), peer)

    def ask(self, address: tuple[str, int]) -> NoReturn:
        with socket.socket(type=socket.SOCK_DGRAM) as client:
            client.settimeout(1)
            while True:
                time.sleep(0.2)
                with contextlib.suppress(OSError):
                    client.sendto(struct.pack("d", time.time()), address)
                    asked, theirs = struct.unpack("dd", client.recv(16))
                    now = time.time()
                    self.exchanges.append((now - asked, theirs - (asked + now) / 2))


class Threads:
    """How long the node's threads have run, and waited for a core, by their names. Those that have exited still count."""

    def __init__(self) -> None:
        self.last: dict[str, tuple[int, int]] = {}
        self.seconds: defaultdict[str, float] = defaultdict(float)

    def read(self, process: Path) -> dict[str, float]:
        seen = {}
        for task in process.glob("task/*"):
            with contextlib.suppress(OSError):
                name = (task / "comm").read_text().strip()
                ran, queued, _ = map(int, (task / "schedstat").read_text().split())
                seen[task.name] = ran, queued
                ran_before, queued_before = self.last.get(task.name, (0, 0))
                self.seconds[f"ran {name}"] += (ran - ran_before) / 1e9
                self.seconds[f"queued {name}"] += (queued - queued_before) / 1e9
        self.last = seen
        return dict(self.seconds)


def uses(process: Path, threads: Threads) -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    seconds = dict(zip(["user", "nice", "system", "idle", "iowait", "irq", "softirq", "stolen"], ticks, strict=True))
    seconds["node user"], seconds["node system"] = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
    found = {name: int(count) / TICKS_A_SECOND for name, count in seconds.items()}
    for resource in Path("/proc/pressure").glob("*"):
        found[f"pressure {resource.name}"] = int(resource.read_text().splitlines()[0].rpartition("=")[2]) / 1e6
    return found | threads.read(process)


class Trace:
    """The events of every sixteenth epoch, as the node's log gains them."""

    def __init__(self, log: Path) -> None:
        self.log = log.open("rb")
        self.log.seek(0, 2)
        self.rest = b""
        self.logged: dict[str, int] = {}

    def read(self, offset: float) -> Iterator[Event]:
        *lines, self.rest = (self.rest + self.log.read()).split(b"\n")
        for line in lines:
            found = TRACE.match(line.decode(errors="replace"))
            fields = dict(field.split("=") for field in found[3].split()) if found else {}
            if not found or "epoch" not in fields:
                continue
            first = last = int(fields["epoch"])
            if found[2] == "logged":  # One sync covers all epochs since the last.
                first = self.logged.get(fields["set"], last - 1) + 1
                self.logged[fields["set"]] = last
            for epoch in range(first, last + 1):
                if epoch % EPOCHS_IN_A_SAMPLE == 0:
                    event: Event = {name: int(value) if value.isdigit() else value for name, value in fields.items()}
                    at = datetime.fromisoformat(found[1]).timestamp() + offset
                    yield event | {"kind": found[2], "epoch": epoch, "at": round(at, 4)}


def main() -> NoReturn:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="the folder of node.pid and node.log")
    parser.add_argument("--records", type=Path, required=True)
    parser.add_argument("--host", required=True)
    parser.add_argument("--first", required=True, metavar="HOST", help="the server whose clock counts")
    parser.add_argument("--port", type=int, required=True)
    args = parser.parse_args()
    clock, threads = Clock(args.host, args.first, args.port), Threads()
    (args.dir / "node.log").touch()
    trace = Trace(args.dir / "node.log")
    with open(args.records / "waits.txt", "a", buffering=1) as waits, open(args.records / "epochs.txt", "a", buffering=1) as epochs:
        while True:
            time.sleep(PERIOD_SECONDS - time.time() % PERIOD_SECONDS)
            epochs.write("".join(json.dumps(event, separators=(",", ":")) + "\n" for event in trace.read(clock.offset())))
            with contextlib.suppress(OSError):  # The node is down.
                seconds = uses(Path("/proc") / (args.dir / "node.pid").read_text(), threads)
                print(json.dumps([round(time.time(), 2), {name: round(value, 2) for name, value in seconds.items()}]), file=waits)


if __name__ == "__main__":
    main()
