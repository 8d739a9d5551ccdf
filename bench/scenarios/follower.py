#!/usr/bin/env python3
"""Measures a follower and a restore, on clusters of its own, which share the cores that it may use.

    follower.py follow LISTINGS EDIT_RATE SECONDS   the lag under edits, then a planned switch, its return, and a forced promotion
    follower.py lag LISTINGS EDIT_RATE SECONDS      only the lag
    follower.py restore LISTINGS                    a restore beside a load of the same listings, and a replay of 20 s of edits

With EPOCHAL_WEED, the repository is in that SeaweedFS, 80 ms away. Otherwise it is a folder. BIN has the programs, DIR takes the
data, NODES is the size of each cluster, and PORT the first of 100 ports. It exits with 1 if a limit was missed.
"""
import asyncio
import bisect
import functools
import http.client
import itertools
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from typing import Any

ROOT = os.path.abspath(f"{__file__}/../../..")
DIR = os.environ.get("DIR", f"{ROOT}/target/bench") + "/follower"
BIN = os.environ.get("BIN", f"{ROOT}/target/release")
PORT, NODES = int(os.environ.get("PORT", "9200")), int(os.environ.get("NODES", "3"))
WEED = os.environ.get("EPOCHAL_WEED")
CORES = sorted(os.sched_getaffinity(0))
ROUND_TRIP, MAX_LAG, MAX_PAUSE, MAX_RESTORE = 0.08, 3.0, 10.0, 1.25
# For the referee to read its state, in seconds.
HEAD_START = 10
REPLICATION = "/_plugins/_replication/_all"


class Cluster:
    def __init__(self, generation: int, cores: list[int]) -> None:
        self.dir, self.port = f"{DIR}/cluster-{generation}", PORT + 20 + 20 * generation
        store = ["--s3-clients", f"{DIR}/s3.toml"] if WEED else ["--snapshot-folder", f"{DIR}/store"]
        up = ["cluster", "up", "--dir", self.dir, "--port", self.port, "--nodes", NODES, "--after-epoch", generation * 10**12, *store]
        self.urls = run("taskset", "-c", ",".join(map(str, cores)), f"{BIN}/epochal", *up, *os.environ.get("UP", "").split())

    def destroy(self) -> None:
        if os.path.exists(self.dir):
            run(f"{BIN}/epochal", "cluster", "down", "--dir", self.dir)
            shutil.rmtree(self.dir)

    def ask(self, method: str, path: str, body: Any = None, key: str = "") -> tuple[int, Any]:
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=3600)
        headers = {"Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {})
        link.request(method, path, None if body is None else json.dumps(body), headers)
        reply = link.getresponse()
        return reply.status, json.load(reply)

    def must(self, method: str, path: str, body: Any = None) -> Any:
        status, answer = self.ask(method, path, body)
        assert status < 300, f"{method} {path}: {answer}"
        return answer

    def add_repository(self, name: str, **settings: Any) -> None:
        place = {"bucket": "backups", "base_path": name} if WEED else {"location": name}
        self.must("PUT", f"/_snapshot/{name}", {"type": "s3" if WEED else "fs", "settings": place | settings})

    def back_up(self, name: str) -> None:
        self.add_repository(name, continuous=True)
        wait_until(lambda: bool(self.must("GET", f"/_snapshot/{name}/_continuous")["covered"]), 1)

    def follow(self, name: str) -> float:
        self.add_repository(name)
        return timed(lambda: run(f"{BIN}/epochal", "follow", "--repository", name, "--url", self.urls))

    def referee(self, *words: object) -> str:
        return run(f"{BIN}/referee", *words, "--urls", self.urls, "--state", f"{DIR}/state")

    def edit(self, rate: str, seconds: object, *flags: object) -> Any:
        return json.loads(self.referee("run", "--rate", 20, "--edit-rate", rate, "--seconds", seconds, "--check", 20, "--idempotency-keys", *flags))


def run(*words: object) -> str:
    """The last line that a command prints."""
    done = subprocess.run(list(map(str, words)), check=False, capture_output=True, text=True)
    assert done.returncode == 0 or done.stdout.rstrip().endswith("}"), f"{words}: {done.stdout[-1000:]} {done.stderr[-1000:]}"
    return (done.stdout.splitlines() or [""])[-1]


def timed(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


def wait_until(condition: Callable[[], bool], pause: float) -> None:
    while not condition():
        time.sleep(pause)


def relay_slowly(port: int, to: int) -> None:
    """Holds all bytes for half a round trip, each way."""
    async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def deliver() -> None:
            while (item := await queue.get())[1]:
                await asyncio.sleep(item[0] - time.monotonic())
                writer.write(item[1])
            writer.close()

        delivery = asyncio.create_task(deliver())
        try:
            while data := await reader.read(1 << 20):
                queue.put_nowait((time.monotonic() + ROUND_TRIP / 2, data))
        finally:
            queue.put_nowait((0, b""))
            await delivery

    async def connect(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", to)
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer), return_exceptions=True)

    async def serve() -> None:
        await (await asyncio.start_server(connect, "127.0.0.1", port)).serve_forever()

    asyncio.run(serve())


@contextmanager
def store() -> Iterator[None]:
    os.makedirs(f"{DIR}/store")
    if not WEED:
        yield
        return
    identity = {"name": "bench", "credentials": [{"accessKey": "bench", "secretKey": "bench"}], "actions": ["Admin", "Read", "Write", "List"]}
    with open(f"{DIR}/store/keys.json", "w") as keys:
        json.dump({"identities": [identity]}, keys)
    with open(os.open(f"{DIR}/s3.toml", os.O_WRONLY | os.O_CREAT, 0o600), "w") as clients:
        clients.write(f'[default]\nendpoint = "http://127.0.0.1:{PORT + 8}"\naccess_key = "bench"\nsecret_key = "bench"\n')
    flags = "-dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -s3 -s3.config=keys.json -s3.ip.bind=127.0.0.1 -s3.port.iceberg=0"
    flags += " -master.volumeSizeLimitMB=1024 -volume.max=100 -volume.minFreeSpace=10MiB -filer.localSocket=filer.sock -s3.localSocket=s3.sock"
    for part, port in zip(["master", "volume", "filer", "s3"], itertools.count(PORT, 2)):
        flags += f" -{part}.port={port} -{part}.port.grpc={port + 1}"
    quietly: Any = {"cwd": f"{DIR}/store", "env": {}, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    server, relay = subprocess.Popen([WEED, "server", *flags.split()], **quietly), subprocess.Popen([sys.executable, __file__, "relay"])
    try:
        probe = ["curl", "-sf", "--noproxy", "*", f"127.0.0.1:{PORT + 6}/status"]
        wait_until(lambda: subprocess.run(probe, check=False, capture_output=True).returncode == 0, 0.5)
        master, filer = (f"127.0.0.1:{port}.{port + 1}" for port in (PORT, PORT + 4))
        subprocess.run([WEED, "shell", "-master", master, "-filer", filer], input=b"s3.bucket.create -name backups\n", check=True, **quietly)
        yield
    finally:
        server.kill()
        relay.kill()


def lags_during(work: Callable[[], Any], source: Cluster, follower: Cluster) -> tuple[Any, list[tuple[float, float]]]:
    """For ten writes a second, when they were acknowledged, and the time from then until an answer of the follower has had them."""
    written: list[tuple[int, float]] = []
    seen: list[tuple[int, float]] = []
    with ThreadPoolExecutor() as pool:
        working = pool.submit(work)

        def write() -> None:
            while not working.done():
                status, answer = source.ask("PUT", "/probe/_doc/1", {})
                written.extend([(answer["_epoch"], time.monotonic())] if status < 300 else [])
                time.sleep(0.1)

        writing = pool.submit(write)
        while not (writing.done() and seen and seen[-1][0] >= written[-1][0]):
            status, answer = follower.ask("GET", "/probe/_count?min_epoch=0")
            seen.extend([(answer["epoch"], time.monotonic())] if status < 300 else [])
            time.sleep(0.02)
    return working.result(), [(when, seen[bisect.bisect_left(seen, (epoch, 0))][1] - when) for epoch, when in written]


def percentiles(lags: list[tuple[float, float]], begin: float, end: float) -> list[float]:
    """The median, the p99 and the longest."""
    within = sorted(lag for when, lag in lags if begin <= when < end)
    return [within[int(share * len(within))] for share in (0.5, 0.99)] + within[-1:]


def switch(source: Cluster, follower: Cluster, *flags: str) -> tuple[float, bool]:
    """Promotes while a client counts with keyed retries. Gives its longest wait, and whether the count is right."""
    name, is_over, waits = f"counter-{follower.port}", threading.Event(), [0.0]

    def add(key: str) -> None:
        body = {"script": "ctx._source.n += 1", "upsert": {"n": 1}}
        for cluster in itertools.cycle([source, follower]):
            if cluster.ask("POST", f"/probe/_update/{name}", body, key)[0] in (200, 201, 409):
                return
            time.sleep(0.02)

    def count() -> None:
        while not is_over.wait(0.02):
            waits.append(timed(lambda: add(f"{name}-{len(waits)}")))

    with ThreadPoolExecutor() as pool:
        counting = pool.submit(count)
        time.sleep(3)
        try:
            run(f"{BIN}/epochal", "promote", "--url", follower.urls, *flags)
            time.sleep(1)
        finally:
            is_over.set()
        counting.result()
    for number in range(1, len(waits)):
        add(f"{name}-{number}")
    return max(waits), follower.must("GET", f"/probe/_source/{name}")["n"] == len(waits) - 1


def follow(stack: ExitStack, listings: str, rate: str, seconds: str, switches: bool = True) -> bool:
    halves = [CORES[: len(CORES) // 2], CORES[len(CORES) // 2 :]]

    def found(generation: int) -> Cluster:
        cluster = Cluster(generation, halves[generation % 2])
        stack.callback(cluster.destroy)
        return cluster

    source, follower = found(0), found(1)
    loading = timed(lambda: source.referee("load", "--listings", listings))
    source.must("PUT", "/probe/_doc/1", {})
    source.back_up("first")
    print(f"{listings} listings were loaded in {loading:.1f} s, and followed after {follower.follow('first'):.1f} s", flush=True)
    # Only the writes beside the edits count, and none from before them or from the referee's checks.
    start_at, begin, tenth = int(time.time()) + HEAD_START, time.monotonic() + HEAD_START, int(seconds) / 10
    summary, lags = lags_during(lambda: source.edit(rate, seconds, "--start-at", start_at), source, follower)
    p50, p99, longest = percentiles(lags, begin, begin + int(seconds))
    by_tenths = [percentiles(lags, begin + place * tenth, begin + (place + 1) * tenth) for place in range(10)]
    print("the lag's p50/p99 in each tenth of the time:", *(f"{it[0]:.1f}/{it[1]:.1f}" for it in by_tenths))
    edits = "{per_s} a second, p50 {p50_ms:.0f} p99 {p99_ms:.0f} ms, {failed} failed".format(**summary["edits"])
    print(f"{rate} edits a second for {seconds} s ({edits}): lag p50 {p50:.2f} s, p99 {p99:.2f} s, longest {longest:.2f} s", flush=True)
    is_kept = p99 <= MAX_LAG and not summary["edits"]["failed"]
    if not switches:
        return is_kept

    for generation, what in [(2, "the switch"), (3, "its return")]:
        pause, is_exact = switch(source, follower)
        # The referee holds the new source to all that the former ones have acknowledged.
        verdict = follower.edit("100", 2)["verdict"]
        print(f"{what} paused writes for {pause:.2f} s; the count is {'right' if is_exact else 'WRONG'}; the referee says {verdict}", flush=True)
        is_kept &= pause < MAX_PAUSE and is_exact and verdict == "ok"
        source.destroy()
        source, follower = follower, found(generation)
        source.back_up(f"generation-{generation}")
        follower.follow(f"generation-{generation}")
    source.destroy()
    print(f"a forced promotion took {timed(lambda: run(f'{BIN}/epochal', 'promote', '--force', '--url', follower.urls)):.2f} s")
    return is_kept


def restore(stack: ExitStack, listings: str) -> bool:
    first = Cluster(0, CORES)
    stack.callback(first.destroy)
    loading = timed(lambda: first.referee("load", "--listings", listings))
    saving = timed(lambda: first.back_up("first"))
    first.edit(os.environ.get("EDIT_RATE", "60000"), 20)
    epoch = first.must("GET", "/listings/_count")["epoch"]
    wait_until(lambda: first.must("GET", "/_snapshot/first/_continuous")["covered"][0]["to_epoch"] >= epoch, 1)
    first.destroy()

    second = Cluster(0, CORES)
    stack.callback(second.destroy)
    second.add_repository("first", readonly=True)
    task, began, restoring = second.must("POST", "/_snapshot/first/_restore")["task"], time.monotonic(), 0.0
    while not (state := second.must("GET", f"/_tasks/{task}"))["completed"]:
        restoring = time.monotonic() - began if state["task"]["status"]["phase"] == "loading" else restoring
        time.sleep(0.1)
    assert "error" not in state, state
    replay = state["task"]["status"]["changes"] / (time.monotonic() - began - restoring)
    print(f"{listings} listings: load {loading:.1f} s, snapshot {saving:.1f} s, restore {restoring:.1f} s, "
          f"{restoring / loading:.2f} times the load; {replay:.0f} changes replayed a second")
    return restoring <= MAX_RESTORE * loading


def main() -> int:
    measures: dict[str, Callable[..., bool]] = {"follow": follow, "lag": functools.partial(follow, switches=False), "restore": restore}
    if sys.argv[1:] == ["relay"]:
        relay_slowly(PORT + 8, PORT + 6)
    if len(sys.argv) < 3 or sys.argv[1] not in measures:
        sys.exit(__doc__)
    with ExitStack() as stack:
        os.makedirs(DIR)
        stack.callback(shutil.rmtree, DIR)
        stack.enter_context(store())
        return int(not measures[sys.argv[1]](stack, *sys.argv[2:]))


if __name__ == "__main__":
    sys.exit(main())
