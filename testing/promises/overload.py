"""With `--overload`, far more edits than the cluster can take are sent beside each fault, by turns with a short and a long timeout.

Every other check applies meanwhile, but any request may get a 429. From 5 s after the flood none may, so `available` judges the recovery.
"""
import contextlib
import itertools
import json
import threading
import time

from client import UNKNOWN
from history import is_beyond_one_zone

CLIENTS, TIMEOUTS, SECONDS_BEFORE, SECONDS_TO_RECOVER = 600, (0.4, 5), 4, 5
LONGEST_GAP, MOST_UNKNOWN = 3, 0.001
TEXT = " ".join(f"w{number}" for number in range(60))
BULK = "".join(f'{{"index":{{"_id":"{number}"}}}}\n{json.dumps({"text": TEXT})}\n' for number in range(80)).encode()


def flood_beside_faults(director, client):
    """Has each of the director's faults strike in a flood."""
    def send(client, timeout, is_over):
        while not is_over.is_set():
            client.call("flood", "POST", "/flooded/_bulk?filter_path=errors,error", BULK, timeout=timeout, keep_body=False)

    @contextlib.contextmanager
    def flood():
        began, is_over, timeout = time.monotonic(), threading.Event(), next(timeouts)
        threads = [threading.Thread(target=send, args=(client.another(1000 + number), timeout, is_over)) for number in range(CLIENTS)]
        for thread in threads:
            thread.start()
        time.sleep(SECONDS_BEFORE)
        try:
            yield
        finally:
            is_over.set()
            ended = time.monotonic()
            for thread in threads:
                thread.join()
            time.sleep(max(0, ended + SECONDS_TO_RECOVER - time.monotonic()))
            director.note("fault", began, name="overload", during="steady", upgrading=director.upgrading, out=[], stopped=[], minority=[], beyond=False,
                          floods=True, healed_at=ended)

    timeouts = itertools.cycle(TIMEOUTS)
    client.insist("admin", "PUT", "/flooded", {"mappings": {"properties": {"text": {"type": "text"}}}}, may=[400])
    director.beside_a_fault = flood


def judge_overloads(history, verdicts):
    """The flood's own edits go on being acknowledged, and outside a fault hardly any is left with an unknown outcome."""
    calls = history.of("flood")
    for flood in (fault for fault in history.faults if fault["name"] == "overload"):
        own = [call for call in calls if flood["t0"] <= call["t0"] <= flood["t1"]]
        if not is_beyond_one_zone(history.faults_during(flood["t0"], flood["t1"])):
            times = sorted([flood["t0"], flood["healed_at"], *(call["t1"] for call in own if call["status"] == 200 and call["t1"] < flood["healed_at"])])
            gap = max(later - earlier for earlier, later in itertools.pairwise(times))
            verdicts.judge("no-stall", flood, gap > LONGEST_GAP and f"none of a flood's edits was acknowledged for {gap:.1f} s")
        calm = [call for call in own if all(fault["name"] == "overload" for fault in history.faults_during(call["t0"], call["t1"]))]
        unknown = sum(call["status"] in UNKNOWN for call in calm)
        verdicts.judge("available", flood, unknown > MOST_UNKNOWN * len(calm) and f"{unknown} of a flood's {len(calm)} edits had an unknown outcome")
